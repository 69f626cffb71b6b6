package route

import (
	"slices"
	"time"

	"larkspur/internal/base/wire"
)

// A gateway's router has a home: the cell of the dispatcher in its own process, which it reaches without a socket.
// It keeps queries there as far as balance allows. Dispatchers tell gateways their intake, the rate at which stock
// clients reach them. A cell's fair rate is all the intake of its zone, times its share of that zone's weights. What a
// gateway spills to other zones is no part of its intake.
//
// A token bucket keeps up to the fair rate at home. The overflow is spread as any client's queries are, but in
// proportion to what each cell lacks of its own fair rate. So evenly spread stock clients cause next to no second hops,
// and a burst at one gateway is shared by the whole pool at once. journal/stock-path.md has the measurements.
const (
	// homeBurst is the bucket's depth, in time that the cell needs to score it. A cell absorbs that without refusing.
	homeBurst = 3 * time.Millisecond
	// homeSlack is the share of its capacity that the home cell takes beyond its fair rate. It is less than a rating
	// leaves spare, and keeps a light load at home altogether.
	homeSlack = 0.01
	// minLack is what a cell that lacks nothing counts as lacking, as a share of its fair rate. If none lacks anything,
	// the overflow therefore follows the weights.
	minLack = 0.01
	// intakeMemory is the time over which intake is averaged. At a cell's usual load that leaves about 1% of noise.
	intakeMemory = 400 * time.Millisecond
)

// home is a router's own cell, and its bucket.
type home struct {
	outlet *outlet // nil if the router has none

	intake   wire.Intake
	products int // since measured
	measured time.Duration

	rate, tokens float64 // products a second, and products
	filled       time.Duration
}

// Intake is the products a second that a router with a home has lately been given.
func (r *Router) Intake() wire.Intake { return r.spread.home.intake }

// keeps reports whether the query stays at home.
func (h *home) keeps(q *Query, now time.Duration) bool {
	h.products += q.Rows.Count
	if h.outlet == nil || h.outlet.share == 0 || h.outlet.weight == 0 {
		return false
	}
	h.tokens, h.filled = min(h.tokens+h.rate*(now-h.filled).Seconds(), h.outlet.weight*homeBurst.Seconds()), now
	if h.tokens <= 0 {
		return false
	}
	h.tokens -= float64(q.Rows.Count)
	return true
}

// rebalance measures the intake, and works out the fair rates of the zone's cells again. Own is the home cell. If that is
// nil, no other gateway hears of this one's intake, which is therefore spread by weight.
func (s *spreader) rebalance(own *outlet) {
	h, now := &s.home, s.router.env.Now()
	h.intake = wire.Intake((float64(h.intake)*intakeMemory.Seconds() + float64(h.products)) / (intakeMemory + now - h.measured).Seconds())
	h.outlet, h.products, h.measured = own, 0, now
	for _, o := range s.outlets {
		o.filled = 0
	}
	if own == nil {
		return
	}
	own.intake = h.intake
	var intake, weight float64
	for _, o := range s.outlets {
		l := o.link
		if l.live && !l.far {
			intake += float64(o.intake)
		}
		if !l.far && (o.share > 0 || (l.spare && l.usable())) {
			weight += o.weight
		}
	}
	load := intake / max(weight, 1) // of every cell, as a share of its capacity
	for _, o := range s.outlets {
		if !o.link.far {
			o.filled = min(float64(o.intake)/max(load*o.weight, 1), 1-minLack)
		}
	}
	h.rate = (load + homeSlack) * own.weight
}

// rebalance has every spreader in use measure its intake, and has the home dispatcher tell the other gateways that of each
// version which it has machines for.
func (r *Router) rebalance() {
	i := slices.IndexFunc(r.links, func(l *link) bool { return l.addr == r.opts.Home })
	if i < 0 {
		r.spread.rebalance(nil)
		for _, s := range r.versions.inUse {
			s.rebalance(nil)
		}
		return
	}
	home, intakes := r.links[i], wire.Shares{Whole: true}
	r.spread.rebalance(home.outlet)
	for _, s := range r.versions.inUse {
		own := home.outlets[s.target]
		s.rebalance(own)
		if own != nil {
			intakes.List = append(intakes.List, wire.Share{Target: s.target, Intake: s.home.intake})
		}
	}
	if r.versions.split && home.greeted {
		intakes.Send(home.conn)
	}
}
