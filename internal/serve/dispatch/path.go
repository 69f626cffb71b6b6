package dispatch

import (
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/serve/dispatch/health"
	"larkspur/internal/serve/feed"
	"larkspur/internal/serve/match"
)

// path is the way to one machine and back.
type path struct {
	health.Path
	feed     feed.Gauge // how fast batches can go
	unspared bool       // it is ejected as an outlier, although the load needs it
}

// share returns that share of any model's shortest deadline, which the thresholds for the whole cell are measured against.
func (d *Dispatcher) share(of float64) time.Duration { return match.Scale(d.shortest, of) }

func (w *worker) duty() health.Duty {
	return health.Duty{Deadline: w.deadlines().shortest, Parked: w.parked && w.pulse.ToldParked(), Ejected: w.ejectedOutlier}
}

// timePing learns from how much later than the quickest a client's ping came.
func (c *client) timePing(now, late time.Duration) {
	d := c.d
	// A starved dispatcher's gateway sends its pings late. So one of those shows a stall of this host only as far as this loop was away.
	if !c.gateway {
		d.host.clients.note(late > d.share(health.LongTrip))
	} else if c.conn.Peer().Name != d.env.Self().Name {
		d.host.gateways.note(min(late, now-d.network.LastTurn) > d.share(health.LongTrip))
	}
	c.path.Observe(now, late)
}

// margin is how long before its deadline a reply must leave.
func (c *client) margin(deadline time.Duration) time.Duration {
	return c.link.Hop() + c.path.Allowance(deadline)
}

// measuredDelay sums up the network's delay for the controllers.
func (d *Dispatcher) measuredDelay() catalog.Delay {
	var clients []health.Weighted
	machines := d.scratch.delays[:0]
	for _, w := range d.workers {
		if w.serving && w.path.Trips().Known() {
			machines = append(machines, health.Weighted{Delay: w.path.RatedTrip(), Weight: w.weight})
		}
	}
	for _, c := range d.clients {
		clients = append(clients, c.urgency.Take(c.link.Hop(), c.path.Allowance(d.shortest)))
	}
	d.scratch.delays = machines
	return d.network.Delay(machines, clients)
}
