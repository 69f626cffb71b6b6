package dispatch

import (
	"cmp"
	"slices"
	"time"

	"larkspur/internal/catalog"
	"larkspur/internal/delay"
	"larkspur/internal/match"
	"larkspur/internal/wire"
)

// Each worker and each client has a delay.Path. A call or a reply is timed to allow for the usual delays of its own path,
// and for no more: the rare long ones are left to the policy's margin, and to hedging.
const (
	// wakeUp is the least allowance, for the receiver to wake and read a frame.
	wakeUp = 500 * time.Microsecond
	// maxAllowance is the most, as a share of the deadline. More leaves calls so short that a cell refuses more queries
	// than it saves from being late; journal/ordinary-hosts.md has the runs. At the limit on calls it is limitedAllowance.
	maxAllowance, limitedAllowance = 0.1, 0.05
	// A host's delays don't shrink with the deadline, so a short one may have shortAllowance, up to a quarter of it.
	shortAllowance = 6 * time.Millisecond
	// tailMemory is how long a stall counts toward the jitter that the controllers plan for.
	tailMemory = 10 * time.Second
)

// path is the way to one machine and back.
type path struct {
	trips delay.Path // the time that a call and its result spend on the way
	link  match.Link // what the policy allows for them
	// offset turns the worker's clock into ours. It is taken from the quickest trips, which are the most even.
	offset  time.Duration
	timedAt time.Duration // when the last result came
}

// share scales the workload's shortest deadline, which every threshold of delay is measured against.
func (d *Dispatcher) share(of float64) time.Duration { return match.Scale(d.shortest, of) }

func longestAllowance(deadline time.Duration) time.Duration {
	return max(match.Scale(deadline, maxAllowance), min(shortAllowance, deadline/4))
}

// allowance limits the time that is set aside for a path's spread. While the cell is at its limit on calls, the spread
// is of its own making, and shorter calls would only add to it.
func (d *Dispatcher) allowance(spread, deadline time.Duration) time.Duration {
	if d.limit.engaged() {
		return max(wakeUp, min(spread, match.Scale(deadline, limitedAllowance)))
	}
	return max(wakeUp, min(spread, longestAllowance(deadline)))
}

func (w *worker) observeTrip(trip time.Duration) {
	d, p := w.d, &w.path
	p.trips.Observe(trip)
	// The spread is of both ways together. A late call only idles the machine, so the result gets more of it.
	spread := d.allowance(p.trips.Spread(), d.shortest)
	p.link = match.Link{Hop: p.trips.Quickest() / 2, Out: spread / 2, Back: max(wakeUp, spread*3/4), Turn: d.pace.turn}
	d.usualLink.Hop = min(p.trips.Baseline()/2, d.shortest/4)
}

// timeTrip learns from a result. It returns by how much the trip was slower than the path's baseline, and whether that
// is news. Results that come together, from a gang or after a stall, met the same delay, and are one sample.
func (w *worker) timeTrip(now, sent time.Duration, r *wire.Result) (excess time.Duration, news bool) {
	p, left := &w.path, r.Finished+r.Lingered
	trip := max(0, now-sent-(left-r.Arrived))
	if news = now-p.timedAt > wakeUp/2 || !p.trips.Known(); news {
		w.observeTrip(trip)
	}
	if p.timedAt = now; p.offset == 0 || trip <= p.trips.Quickest()+time.Microsecond {
		p.offset = sent + trip/2 - r.Arrived
	}
	p.offset = max(sent-r.Arrived, min(p.offset, now-left)) // no frame arrives before it is sent
	w.d.jitter.Observe(p.trips.Spike())
	return trip - p.trips.Baseline(), news
}

// timePing learns from how much later than the quickest a client's ping came. Replies are taken to fare the same.
func (c *client) timePing(now, late time.Duration) {
	c.d.host.notePing(c.gateway, late > c.d.share(stalledPing))
	// The pings that a stall held up come together, and say no more than the first of them.
	if now-c.pinged > wire.PingEvery/2 || !c.pings.Known() {
		c.pings.Observe(late)
	}
	c.pinged = now
}

// margin is how long before its deadline a reply must leave. It is generous, since nothing can hedge a late reply.
func (c *client) margin(deadline time.Duration) time.Duration {
	return c.hop + max(wakeUp, min(2*c.pings.Spread(), longestAllowance(deadline)))
}

// measuredDelay sums up the paths for the controllers. On uneven paths it gives the time that is set aside for them, less
// what a rating assumes on any network, since that is what the calls lose.
//
// Each machine loses its own path's time, so theirs is a mean. The clients' is a median, so that one far client can't set it.
func (d *Dispatcher) measuredDelay(span time.Duration) catalog.Delay {
	const assumedAllowance = 1500 * time.Microsecond // on each side
	var toWorkers, capacity float64
	for _, w := range d.workers {
		if p := &w.path; w.serving && p.trips.Known() {
			toWorkers += w.weight * float64(min(max(p.trips.Median(), p.link.Transit()-assumedAllowance), d.shortest/2))
			capacity += w.weight
		}
	}
	var clients []weighted
	for _, c := range d.clients {
		clients = append(clients, weighted{c.hop + max(c.hop, c.margin(d.shortest)-assumedAllowance), float64(c.open)})
	}
	jitter := d.jitter.Quantile(0.99)
	d.jitter.Fade(float64(tailMemory) / float64(tailMemory+span))
	if toClients := median(clients); capacity > 0 && toClients > 0 {
		return catalog.Delay{Path: time.Duration(toWorkers/capacity) + toClients, Jitter: jitter}
	}
	return catalog.Delay{}
}

type weighted struct {
	delay  time.Duration
	weight float64
}

// median returns 0 if nothing has any weight.
func median(all []weighted) time.Duration {
	slices.SortFunc(all, func(a, b weighted) int { return cmp.Compare(a.delay, b.delay) })
	total, seen := 0.0, 0.0
	for _, x := range all {
		total += x.weight
	}
	for _, x := range all {
		if seen += x.weight; x.weight > 0 && seen >= total/2 {
			return x.delay
		}
	}
	return 0
}
