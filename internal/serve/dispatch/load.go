package dispatch

import (
	"math"
	"slices"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/match"
	"larkspur/internal/serve/route"
)

const (
	// A cell is refusing while it has refused over refusingShare of the last second's queries. One burst stays under that.
	refusingShare = 0.05
	// Nothing levels cells that a partition has loaded unevenly, or left with too few machines for a large query.
	// So a cell that has no room for over spillShare of its queries, which is half of what promise 2 allows,
	// passes the excess to those that aren't refusing. A query is passed on for that only once.
	spillShare = 0.005
	// busyCell is the part of a cell's capacity that only dozens of clients, or one that uses every cell, would fill.
	busyCell = 0.5
	// Demand is averaged over demandQueries queries, which leaves about 2% of noise, and for no less than wire.DemandMemory and
	// no more than longestDemandMemory. Noise makes a zone that is nearly full spill for nothing.
	demandQueries       = 2000
	longestDemandMemory = 2 * time.Second
	// A review that is off by stepNoises times the noise of counting its queries shows a step in the load, which is followed at once.
	// Uneven sizes make that three standard deviations or more.
	stepNoises = 5
)

// offered measures the load that reaches some machines: the whole cell's, or those of one model version.
type offered struct {
	products int           // not yet in work
	work     time.Duration // as in wire.Load

	queries int     // since the last review
	wanted  float64 // the products that those stand for
	demand  float64 // as in wire.Share

	averagedOver time.Duration // the memory of the latest review
}

func (o *offered) add(q *wire.Query) {
	o.products += q.Rows.Count
	o.queries++
	o.wanted += q.Spill.Demand(q.Rows.Count)
}

// workAt returns the work so far. It takes the weight that the machines have lately asked for.
func (o *offered) workAt(weight float64) time.Duration {
	if weight > route.LastResort {
		o.work += time.Duration(float64(o.products) / weight * float64(time.Second))
	}
	o.products = 0
	return o.work
}

// review updates the demand. Where there are no machines, queries are passed on, and count at the cell that gets them.
func (o *offered) review(span time.Duration, hasMachines bool) {
	memory := o.memory(span)
	if !hasMachines {
		o.wanted, o.products, memory = 0, 0, wire.DemandMemory
	}
	o.demand = (o.demand*memory.Seconds() + o.wanted) / (memory + span).Seconds()
	o.queries, o.wanted, o.averagedOver = 0, 0, memory
}

// memory returns the time over which to average the demand, after a review that spans that long.
func (o *offered) memory(span time.Duration) time.Duration {
	expected := o.demand * span.Seconds()
	noise := max(o.wanted, expected) / math.Sqrt(float64(max(o.queries, 1)))
	if math.Abs(o.wanted-expected) > stepNoises*noise {
		return span
	}
	return min(max(span*demandQueries/time.Duration(max(o.queries, 1)), wire.DemandMemory), longestDemandMemory)
}

// noteOffered measures a query that has just arrived.
func (d *Dispatcher) noteOffered(c *client, q *wire.Query, t *track) {
	d.readiness.offered.add(q)
	if t != nil {
		t.offered.add(q)
	}
	if !c.gateway {
		d.readiness.direct += q.Rows.Count
	}
}

// sendLoad goes with the answer to a ping. It takes the weight that the cell asks for.
func (d *Dispatcher) sendLoad(c *client, echo time.Duration, weight float64) {
	s := &d.readiness
	load := wire.Load{Echo: echo, Work: s.offered.workAt(weight)}
	leveled := echo != -1 && d.snapshot != nil && d.snapshot.Membership.Subsetted()
	if !leveled && !c.relay {
		return
	}
	full := c.relay && (s.excess > refusingShare || d.congestion.strained())
	load.Refusing = full || s.refused > refusingShare
	for _, t := range d.shares.held {
		if t.leveled {
			load.Versions = append(load.Versions, wire.VersionWork{Target: t.target, Work: t.offered.workAt(d.weightOf(t))})
		}
	}
	load.Send(c.conn)
}

// reviewSpill decides whether the cell passes on what it has no room for. That would only add to a shortage of CPU.
func (d *Dispatcher) reviewSpill(now time.Duration) {
	s, adaptive := &d.readiness, false
	d.policy.adapt(func(match.Adaptive) { adaptive = true }) // the baselines are left as they were published
	s.excess += fastGain * (float64(d.recent.excess)/float64(max(d.recent.queries, 1)) - s.excess)
	mayNeedTo := s.excess > spillShare || d.amongZones() || d.policy.shared != nil
	wantsTo := adaptive && mayNeedTo
	s.spills = wantsTo && !d.congestion.strained() && d.peers() > 0
	// Many cells have an excess at once when one is lost, and would then all dial each other just as they are busiest.
	if s.spills || d.snapshot.Membership.Subsetted() {
		d.relayReady(now)
	}
}

// amongZones reports whether some other dispatcher is in another zone. All of a zone's load can then fall on one cell at once,
// as when that gets its first machines back after a restart, so the cell stays ready to pass it on.
func (d *Dispatcher) amongZones() bool {
	return slices.ContainsFunc(d.snapshot.Membership.Dispatchers, func(peer config.Dispatcher) bool { return peer.Zone != d.opts.Zone })
}

// strained reports whether the hosts are wholly busy.
func (c *congestion) strained() bool { return c.hosts.Load >= 1 }

// spill passes a query that this cell has no room for to one that has, or else refuses it.
func (q *query) spill(now time.Duration, rows *wire.Rows, why cause) {
	if !q.passToRoom(now, rows, why, refusal) {
		q.refuse(now, why)
	}
}

// fallback is what a query gets if it stays in a cell that has no room for it.
type fallback bool

const refusal, shortAnswer fallback = false, true

// passToRoom counts a query that this cell has no room for, and reports whether it has passed it to a cell that has. One that
// has come from another zone stays in this one if it can.
func (q *query) passToRoom(now time.Duration, rows *wire.Rows, why cause, fallback fallback) bool {
	d, target := q.d, uint64(0)
	d.recent.excess++
	maySpill := d.readiness.spills && now < q.placeBy()
	if !maySpill || q.suspected() || q.client.relay {
		return false
	}
	if d.listing.split && q.track != nil {
		target = q.track.target
	}
	excess := route.Excess{Version: target, Wanted: q.wanted, Crossed: q.client.foreign, HasShortAnswer: fallback == shortAnswer}
	if target != 0 && q.track.sharesMachines() {
		excess.Weight, excess.GoesFirst = d.weightOf(q.track), why == backlog && q.Standing != match.Borrowing
	}
	to := d.relay.router.CellWithRoom(excess)
	if to == "" && why == overShare && d.relay.abroad.mayTry(q.party) {
		to = d.relay.router.CellAbroad(target, q.wanted)
	}
	if to == "" {
		return false
	}
	q.refusal = why
	q.passTo(to, rows)
	return true
}

// clientsToReport returns how many of the clients that it hears the dispatcher tells the others of, at a review. Any that
// hears none then takes itself to be cut off, and gives up its machines. But among subsets a few small clients leave
// most dispatchers unused. So there they count only if they keep the cell busy, and idle machines would be missed.
func (d *Dispatcher) clientsToReport(heard int, span time.Duration) int {
	s := &d.readiness
	busy := float64(s.direct) > busyCell*s.capacity*span.Seconds() && s.serving > 0
	s.direct = 0
	if d.snapshot.Membership.Subsetted() && !busy {
		return 0
	}
	return heard
}
