package gateway

import (
	"time"

	"larkspur/internal/base/wire"
)

// A stock request carries no time, but its caller's clock has run since it was sent, and runs until the answer is read.
// So the gateway times each connection's round trip, and answers that much sooner. HTTP/2's pings pass through the
// client's process, and so include its delays. HTTP/1.1 has only TCP's quickest round trip, since its mean counts
// delayed acknowledgements. See journal/stock-path.md.
const (
	// timeEvery is how often a busy HTTP/2 connection is pinged: seldom enough to add about 1% to a full cell's writes for
	// each 16 connections.
	timeEvery = 100 * time.Millisecond
	// askTCPEvery is how often a busy HTTP/1.1 connection's round trip is read.
	askTCPEvery = time.Second
	// Queues on the path raise the margin to 1/queuedDivisor of the deadline at most. Past that, shorter batches add the packets
	// that make trips longer still. A path that is long when it is empty may take it to 1/pathDivisor.
	queuedDivisor, pathDivisor = 4, 2
	// At most 1/spreadDivisor is for uneven trips, as for the Go client.
	spreadDivisor = 10
	// The spread covers four trips of five, and 99 answers of 100 must be in time. So it counts spreadGain times, as the Go client's does.
	spreadGain = 2
)

// RoundTrip implements httploop.Handler.
func (c *conn) RoundTrip(d time.Duration) { c.trips.Observe(d) }

// trip is what a connection's latest round trips took.
type trip struct{ baseline, median, spread time.Duration }

// trip is asked for with each query.
func (c *conn) trip(now time.Time) trip {
	if c.http1 && now.After(c.nextTiming) {
		c.nextTiming = now.Add(askTCPEvery)
		if quickest, ok := c.served.Socket().QuickestTrip(); ok {
			c.RoundTrip(quickest)
		}
	}
	return trip{c.trips.Baseline(), c.trips.Median(), c.trips.Spread()}
}

// longerBy adds a time that the query has certainly spent on its way here.
func (t trip) longerBy(d time.Duration) trip { return trip{t.baseline + d, t.median + d, t.spread} }

// wayBack adds the trip to the gateway's own margin for a deadline.
func (t trip) wayBack(own, deadline time.Duration) wire.WayBack {
	besides := own + min(spreadGain*t.spread, deadline/spreadDivisor)
	most := min(max(besides+t.baseline, deadline/queuedDivisor), deadline/pathDivisor)
	margin := max(own, min(besides+t.median, most))
	return wire.WayBack{Usual: min(t.median, margin), Margin: margin}
}
