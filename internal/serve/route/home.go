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
	// It goes by the whole cell for each version too, or chance alone would send half of a quiet version's queries away.
	homeBurst = 3 * time.Millisecond
	// Queries that have waited for this host reach the router together, however evenly they came. So the bucket is deeper by a
	// query's wait, up to 1/homeWaitDivisor of its deadline. Otherwise a loop with long turns would pass on most of what it reads,
	// and that takes the CPU of two dispatchers just as it is short (journal/stock-cpu.md).
	homeWaitDivisor = 4
	// homeSlack is the share of its capacity that the home cell takes beyond its fair rate. It is less than a rating
	// leaves spare, and keeps a light load at home altogether.
	homeSlack = 0.01
	// minLack is what a cell that lacks nothing counts as lacking, as a share of its fair rate. If none lacks anything,
	// the overflow therefore follows the weights.
	minLack = 0.01
	// A step in one gateway's intake may be a step in all of them, which it hears of within stepReviews of its reviews. Until then
	// it keeps the old fair rates, and spreads the rise by weight. Otherwise all would send theirs to the cell that reported last.
	stepReviews = 3
	// A step to at most evenStep of the cell's capacity is most likely one that callers have spread evenly. The cell then keeps what
	// it can score, since passing every query on would double the loop's work just as the load begins.
	evenStep = 1.25
)

// home is a router's own cell, and its bucket.
type home struct {
	outlet *outlet // nil if the router has none

	intake intakeMeter
	// The fair rates were worked out for that intake, and give every cell that share of its capacity.
	fairFor  wire.Intake
	load     float64
	waitsFor int // reviews for which they are still kept, after a step

	rate, tokens float64 // products a second, and products
	filled       time.Duration
}

// Intake is the products a second that a router with a home has lately been given.
func (r *Router) Intake() wire.Intake { return r.spread.home.intake.rate }

// keeps reports whether the query stays at home.
func (h *home) keeps(q *Query, now time.Duration) bool {
	h.intake.add(q.Rows.Count)
	if h.outlet == nil || h.outlet.share == 0 || h.outlet.weight == 0 {
		return false
	}
	depth := h.outlet.link.weight * (homeBurst + min(max(now-q.Due, 0), q.Deadline/homeWaitDivisor)).Seconds()
	h.tokens, h.filled = max(h.tokens, min(h.tokens+h.rate*(now-h.filled).Seconds(), depth)), now
	if h.tokens <= 0 {
		return false
	}
	h.tokens -= float64(q.Rows.Count)
	return true
}

// rebalance measures the intake, and works out the fair rates of the zone's cells again. Own is the home cell. If that is
// nil, no other gateway hears of this one's intake, which is therefore spread by weight.
func (s *spreader) rebalance(own *outlet) {
	h := &s.home
	stepped := h.intake.review(s.router.env.Now())
	if h.waitsFor > 0 {
		h.waitsFor--
	} else if stepped {
		h.waitsFor = stepReviews
	}
	h.outlet = own
	foreseen := 0.0
	if own != nil {
		own.intake = h.intake.rate
		if h.waitsFor == 0 {
			s.findFairRates()
		}
		h.rate = (h.load + homeSlack) * own.weight
		foreseen = h.foreseenShare()
		if h.waitsFor > 0 && float64(h.intake.rate) <= evenStep*own.weight {
			h.rate = max(h.rate, own.weight)
		}
	}
	for _, o := range s.outlets {
		o.filled = foreseen * o.covered
	}
}

// foreseenShare is the share of the overflow that the fair rates have allowed for.
func (h *home) foreseenShare() float64 {
	overflow, rise := max(float64(h.fairFor)-h.rate, 0), float64(h.intake.rate-h.fairFor)
	if rise <= 0 {
		return 1
	}
	return overflow / (overflow + rise)
}

func (s *spreader) findFairRates() {
	var intake, weight float64
	for _, o := range s.outlets {
		l := o.link
		if l.far {
			continue
		}
		if l.live {
			intake += float64(o.intake)
		}
		if o.share > 0 || (l.spare && l.usable()) {
			weight += o.weight
		}
	}
	h := &s.home
	h.fairFor, h.load = h.intake.rate, intake/max(weight, 1)
	for _, o := range s.outlets {
		o.covered = 0
		if !o.link.far {
			o.covered = min(float64(o.intake)/max(h.load*o.weight, 1), 1-minLack)
		}
	}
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
			intakes.List = append(intakes.List, wire.Share{Target: s.target, Intake: s.home.intake.rate})
		}
	}
	if r.versions.split && home.greeted {
		intakes.Send(home.conn)
	}
}
