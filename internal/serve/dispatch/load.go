package dispatch

import (
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
)

const (
	// A cell is refusing while it has refused over refusingShare of the last second's queries. One burst stays under that.
	refusingShare = 0.05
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
	if o.products += products; !c.gateway {
		o.direct += products
	}
}

// sendLoad goes with the answer to a ping. It takes the weight that the cell asks for.
func (d *Dispatcher) sendLoad(c *client, echo time.Duration, weight float64) {
	o := &d.readiness.offered
	if weight > route.LastResort {
		o.work += time.Duration(float64(o.products) / weight * float64(time.Second))
	}
	if o.products = 0; echo != -1 && d.snapshot != nil && d.snapshot.Membership.Subsetted() {
		(&wire.Load{Echo: echo, Work: o.work, Refusing: d.readiness.refused > refusingShare}).Send(c.conn)
	}
}

// clientsToReport returns how many of the clients that it hears the dispatcher tells the others of, at a review. Any that
// hears none then takes itself to be cut off, and gives up its machines. But among subsets a few small clients leave
// most dispatchers unused. So there they count only if they keep the cell busy, and idle machines would be missed.
func (d *Dispatcher) clientsToReport(heard int, span time.Duration) int {
	s := &d.readiness
	busy := float64(s.offered.direct) > busyCell*s.capacity*span.Seconds() && s.serving > 0
	if s.offered.direct = 0; d.snapshot.Membership.Subsetted() && !busy {
		return 0
	}
	return heard
}
