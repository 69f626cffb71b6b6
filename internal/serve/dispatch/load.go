package dispatch

import (
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/match"
	"larkspur/internal/serve/route"
)

const (
	// A cell is refusing while it has refused over refusingShare of the last second's queries. One burst stays under that.
	refusingShare = 0.05
	// Without subsets, nothing levels cells that a partition has loaded unevenly, or left with too few machines for a large
	// query. So a cell that refuses over spillShare, which is half of what promise 2 allows, passes the excess to those that aren't
	// refusing. A query is passed on for that only once.
	spillShare = 0.005
	// busyCell is the part of a cell's capacity that only dozens of clients, or one that uses every cell, would fill.
	busyCell = 0.5
)

// offered measures the load that reaches the cell, for clients that use a subset of the dispatchers.
type offered struct {
	products int           // not yet in work
	work     time.Duration // as in wire.Load
	direct   int           // products from the client library since the last review
}

func (o *offered) add(c *client, products int) {
	o.products += products
	if !c.gateway {
		o.direct += products
	}
}

// sendLoad goes with the answer to a ping. It takes the weight that the cell asks for.
func (d *Dispatcher) sendLoad(c *client, echo time.Duration, weight float64) {
	o := &d.readiness.offered
	if weight > route.LastResort {
		o.work += time.Duration(float64(o.products) / weight * float64(time.Second))
	}
	o.products = 0
	if c.relay || (echo != -1 && d.snapshot != nil && d.snapshot.Membership.Subsetted()) {
		full := c.relay && (d.readiness.excess > refusingShare || d.congestion.strained())
		(&wire.Load{Echo: echo, Work: o.work, Refusing: full || d.readiness.refused > refusingShare}).Send(c.conn)
	}
}

// reviewSpill decides whether the cell passes on what it has no room for. That would only add to a shortage of CPU.
func (d *Dispatcher) reviewSpill(now time.Duration) {
	s, adaptive := &d.readiness, false
	d.policy.adapt(func(match.Adaptive) { adaptive = true }) // the baselines are left as they were published
	s.excess += fastGain * (float64(d.recent.excess)/float64(max(d.recent.queries, 1)) - s.excess)
	s.spills = adaptive && s.excess > spillShare && !d.congestion.strained() && !d.snapshot.Membership.Subsetted() && d.peers() > 0
	if s.spills {
		d.relayReady(now)
	}
}

// strained reports whether the hosts are wholly busy.
func (c *congestion) strained() bool { return c.hosts.Load >= 1 }

// spill passes a query that this cell has no room for to one that has, or else refuses it.
func (q *query) spill(now time.Duration, rows *wire.Rows, why cause) {
	d, to, target := q.d, "", uint64(0)
	d.recent.excess++
	if d.readiness.spills && now < q.placeBy() && !q.suspected() && !q.client.relay {
		if d.listing.split && q.track != nil {
			target = q.track.target
		}
		to = d.relay.router.CellWithRoom(target, q.wanted)
	}
	if to == "" {
		q.end(now, why)
	} else {
		q.refusal = why
		q.passTo(to, rows)
	}
}

// clientsToReport returns how many of the clients that it hears the dispatcher tells the others of, at a review. Any that
// hears none then takes itself to be cut off, and gives up its machines. But among subsets a few small clients leave
// most dispatchers unused. So there they count only if they keep the cell busy, and idle machines would be missed.
func (d *Dispatcher) clientsToReport(heard int, span time.Duration) int {
	s := &d.readiness
	busy := float64(s.offered.direct) > busyCell*s.capacity*span.Seconds() && s.serving > 0
	s.offered.direct = 0
	if d.snapshot.Membership.Subsetted() && !busy {
		return 0
	}
	return heard
}
