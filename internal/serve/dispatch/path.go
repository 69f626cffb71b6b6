package dispatch

import (
	"cmp"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/delay"
	"larkspur/internal/serve/feed"
	"larkspur/internal/serve/match"
	"larkspur/internal/serve/outlier"
)

// Each worker and each client has a delay.Path. A batch or a reply is sent early enough to cover the usual spread of
// delays on its own path. That extra time is its allowance. The rare long delays are left to the policy's margin, and to
// hedging.
const (
	// wakeUp is the smallest allowance: the time for the receiver to wake and read a frame.
	wakeUp = 500 * time.Microsecond
	// maxAllowance is the largest allowance, as a share of the deadline. More leaves batches so short that a cell refuses
	// more queries than it saves from being late; journal/ordinary-hosts.md has the runs.
	maxAllowance = 0.1
	// shortAllowance is the largest allowance for a short deadline, up to a quarter of that deadline, because a host's
	// delays don't shrink with it. It is what maxAllowance gives a deadline of 60 ms.
	shortAllowance = 6 * time.Millisecond
)

// path is the way to one machine and back.
type path struct {
	trips delay.Path      // the time that a batch and its result spend on the way
	long  outlier.History // which of them took long
	link  match.Link      // what the policy allows for them
	feed  feed.Gauge      // how fast batches can go
	// offset turns the worker's clock into ours. It is taken from the quickest trips, which are the most even.
	offset    time.Duration
	sampledAt time.Duration // when long last got a sample
	timedAt   time.Duration // when the last result came
	unspared  bool          // it is ejected as an outlier, although the load needs it
	parkedFor int           // samples since it was parked
}

// share returns that share of any model's shortest deadline, which the thresholds for the whole cell are measured against.
func (d *Dispatcher) share(of float64) time.Duration { return match.Scale(d.shortest, of) }

// allowance returns the time that is set aside for a path's spread.
func allowance(spread, deadline time.Duration) time.Duration {
	return max(wakeUp, min(spread, max(match.Scale(deadline, maxAllowance), min(shortAllowance, deadline/4))))
}

// observeTrip learns from one round trip to the machine, of a batch or a heartbeat.
func (w *worker) observeTrip(now, trip time.Duration) {
	d, p := w.d, &w.path
	p.trips.Observe(trip)
	if w.parked && w.toldParked {
		p.parkedFor++
	}
	// With short batches or many slots, one stall spoils many trips in a row. So they are sampled as seldom as pings,
	// unless most of them are long.
	if now-p.sampledAt >= wire.PingEvery || p.trips.Median()-p.trips.Baseline() > w.share(longTrip) {
		// The answer may have waited for this dispatcher ever since its last turn, which is no fault of the machine.
		p.long.Note(trip-(now-d.lastTurn)-p.trips.Baseline() > w.share(longTrip), d.usualLong)
		// An ejected machine's trips are heartbeats, which come half as often. One that met no queue at all counts for two,
		// so a host that is cured is cleared as soon as a busy one, and one that is only relieved of its load is not.
		if w.ejectedOutlier && trip-p.trips.Baseline() < wakeUp {
			p.long.ExtendCleanRun(d.usualLong)
		}
		p.sampledAt = now
	}
	w.setLink()
}

// freshTrips is how many of a parked machine's trips are as recent as all of an idle one's.
const freshTrips = 2

// unpark forgets old trips. A parked machine's come so seldom that they would hide a delay that began many seconds ago.
func (w *worker) unpark() {
	if w.path.parkedFor > freshTrips {
		w.path.trips.Keep(freshTrips)
		w.setLink()
	}
	w.path.parkedFor = 0
}

// setLink tells the policy how much delay to allow for on the machine's path.
func (w *worker) setLink() {
	d, p := w.d, &w.path
	// The spread is of both ways together. A late batch only idles the machine, so the result gets more of it.
	spread := allowance(p.trips.Spread(), w.deadlines().shortest)
	p.link.Hop, p.link.Turn = p.trips.Quickest()/2, d.turnGap
	p.link.Out, p.link.Back = spread/2, max(wakeUp, spread*3/4)
	d.usualLink.Hop = min(p.trips.Baseline()/2, d.shortest/4)
}

// boundTimes puts a result's times in order, and within the time that its batch has been open. They are only the worker's
// word, and what the policy learns from them holds for other machines too.
func boundTimes(r *wire.Result, open time.Duration) {
	atWorker := min(max(r.Finished-r.Arrived, 0), open)
	r.Started = r.Arrived + min(max(r.Started-r.Arrived, 0), atWorker)
	r.Finished = r.Arrived + atWorker
	r.FlushWait = min(max(r.FlushWait, 0), open-atWorker)
}

// timeTrip learns from a result. It returns by how much the trip was slower than the path's baseline.
// Results that come together, from coalesced batches or after a stall, met the same delay, and are one sample.
func (w *worker) timeTrip(now, sent time.Duration, r *wire.Result) (excess time.Duration) {
	p, left := &w.path, r.Finished+r.FlushWait
	trip := max(0, now-sent-(left-r.Arrived))
	if now-p.timedAt > wakeUp/2 || !p.trips.Known() {
		w.observeTrip(now, trip)
	}
	p.timedAt = now
	if p.offset == 0 || trip <= p.trips.Quickest()+time.Microsecond {
		p.offset = sent + trip/2 - r.Arrived
	}
	p.offset = max(sent-r.Arrived, min(p.offset, now-left)) // no frame arrives before it is sent
	spike := p.trips.Spike()
	w.d.jitter.Observe(spike)
	if p.long.Typical(w.d.usualLong) {
		w.d.stalls.Observe(spike)
	}
	excess = trip - p.trips.Baseline()
	w.d.congestion.excess = append(w.d.congestion.excess, excess)
	return excess
}

// timePing learns from how much later than the quickest a client's ping came. Replies are taken to fare the same.
func (c *client) timePing(now, late time.Duration) {
	c.d.host.notePing(c.gateway, late > c.d.share(longTrip))
	// The pings that a stall held up come together, and say no more than the first of them.
	if now-c.pinged > wire.PingEvery/2 || !c.pings.Known() {
		c.pings.Observe(late)
	}
	c.pinged = now
}

// margin is how long before its deadline a reply must leave. It is generous, since nothing can hedge a late reply.
func (c *client) margin(deadline time.Duration) time.Duration {
	return c.link.Hop() + allowance(2*c.pings.Spread(), deadline)
}

// measuredDelay sums up the network's delay for the controllers, which rate the pool for it. A path counts for its median
// round trip. An uneven one counts for more: its allowance, less what a rating assumes on any network, since that is the
// time which batches lose.
//
// Each machine loses its own path's time, so the machines' paths are averaged, by capacity. The clients' paths give their
// median by urgency, so that one far client can't set the figure.
func (d *Dispatcher) measuredDelay() catalog.Delay {
	const assumedAllowance = 1500 * time.Microsecond // on each side
	var machines, clients []weighted
	for _, w := range d.workers {
		if p := &w.path; w.serving && p.trips.Known() {
			machines = append(machines, weighted{max(p.trips.Median(), p.link.Transit()-assumedAllowance), w.weight})
		}
	}
	var toWorkers, capacity float64
	longest := max(d.shortest/2, median(machines)) // so that a few far machines can't set it, but a delay that all share does
	for _, m := range machines {
		toWorkers, capacity = toWorkers+m.weight*float64(min(m.delay, longest)), capacity+m.weight
	}
	for _, c := range d.clients {
		clients = append(clients, c.urgency.take(c.link.Hop()+max(c.link.Hop(), c.margin(d.shortest)-assumedAllowance)))
	}
	if toClients := median(clients); capacity > 0 && toClients > 0 {
		return catalog.Delay{Path: time.Duration(toWorkers/capacity) + toClients, Jitter: d.jitter.Quantile(0.99)}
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
		seen += x.weight
		if x.weight > 0 && seen >= total/2 {
			return x.delay
		}
	}
	return 0
}
