package dispatch

import (
	"cmp"
	"math"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/dispatch/health"
	"larkspur/internal/serve/hostgate"
	"larkspur/internal/serve/limit"
	"larkspur/internal/serve/match"
)

// When the hosts are short of CPU, frames queue, and every trip takes longer than its path's baseline. A stall delays only
// some trips, so queueing is read from the quickest ones, as in CoDel. The cell responds in two stages:
//
//   - It tells the policy (see match.Hosts), which sends fewer, longer batches.
//   - If that isn't enough, the concurrency limit (see package limit) parks machines: they stay attached, and get no
//     batches. The weakest go first, because a working machine costs its hosts about one write each way for each
//     deadline, whatever it scores. The policy then refuses the excess at once, and the cell's lower weight sends load
//     to the other cells.
//
// journal/protections.md has the measurements.
const (
	// The hosts count as busy if, for over busyShare of the machines, trips queue for over busyQueueing of the deadline.
	// At a deadline of 60 ms that is 0.75 ms, or a little over health.WakeUp.
	busyShare, busyQueueing = 0.1, 0.0125
	// They also count as busier for each review in which this dispatcher's own loop is at work for over busyLoop of the time,
	// and as wholly busy after one at fullLoop. Half of its work is the batches' writes. A starved host makes them dearer, and
	// the shorter batches that would give a margin against its stalls would then fill the loop (journal/margin-and-cpu.md).
	busyLoop, fullLoop = 0.4, 0.65
	// Its match.Hosts.Fullness goes from 0 at fillingLoop to 1 at filledLoop.
	fillingLoop, filledLoop = 0.55, 0.8
	// Those two signs come long before the CPU runs out. So a cell whose load is under sparePool of its capacity counts its hosts as
	// no more than spareBusy for them, and spends its spare machines on shorter batches and hedges. That fades out by fullPool.
	spareBusy, sparePool, fullPool = 0.4, 0.8, 0.9
	// quickShare is the quantile of the trips at which queueing is read. A standing queue delays even those, while a host
	// that stalls half of the time seldom does. The median took stalls for a queue, and the minimum missed real ones.
	quickShare = 0.125
	// minWorking machines always stay at work. Fewer can't be what congests a host, and may not finish a large query in time.
	minWorking = 24
	// thriftyFor is long, since sparing the heartbeats may itself take the loop under busyLoop.
	thriftyFor = 10 * time.Second
)

// congestion is the cell's response to hosts that are short of CPU.
type congestion struct {
	limit.Limit
	hosts     match.Hosts
	busy      float64         // from 0 to 1: rises within a second while the hosts are busy, and falls in ten
	own       float64         // how busy this dispatcher has been for the last half second or so; see node.BusyMeter
	latestOwn float64         // the same, since the last review
	queued    bool            // at the last review, trips queued for longer than is tolerated
	excess    []time.Duration // of each trip since the last review, over its path's baseline
	path      time.Duration   // the machines' median baseline: follows a rise within two seconds, and a fall at once

	// thriftyUntil is until when this dispatcher counts as short of CPU, and so spares itself the heartbeats of idle machines.
	thriftyUntil time.Duration
	senders      uint64 // the connections that have been given a gateID
	carry        carry
	wariness     wariness
}

// sheds reports whether to refuse a query that has already queued for so long. While a queue stands, such a query would
// most likely be missed after all, with a reply so late that its client hangs up, which costs the hosts more again.
func (c *congestion) sheds(queued, deadline time.Duration) bool {
	return (c.queued || c.Engaged()) && hostgate.Overdue(queued, deadline)
}

// isDormant reports whether the machine gets a heartbeat only every wire.ParkedHeartbeatEvery: it is parked, or it is idle while this
// dispatcher is short of CPU. At the usual rate, the heartbeats of 2,500 idle machines take half of a core.
func (w *worker) isDormant() bool {
	return w.parked || (len(w.batches) == 0 && w.d.env.Now() < w.d.congestion.thriftyUntil)
}

// hostsBusy reads each machine's own trips, since only some of the hosts may be.
func (d *Dispatcher) hostsBusy() bool {
	busy := 0
	for _, w := range d.workers {
		if trips := w.path.Trips(); w.serving && trips.Rank(quickShare)-trips.Baseline() > match.Scale(d.network.TurnGap, quickShare)+d.share(busyQueueing) {
			busy++
		}
	}
	return float64(busy) > busyShare*float64(d.readiness.serving)
}

// pathsLengthened reports whether most machines' paths have just turned out to be longer than they were. Until a path has
// the samples to show that, its extra delay looks like a queue.
func (d *Dispatcher) pathsLengthened() bool {
	baselines := d.scratch.delays[:0]
	for _, w := range d.workers {
		if w.serving && w.path.Trips().Known() {
			baselines = append(baselines, health.Weighted{Delay: w.path.Trips().Baseline(), Weight: 1})
		}
	}
	d.scratch.delays = baselines
	c, now := &d.congestion, health.Median(baselines)
	c.path = min(now, cmp.Or(c.path, now))
	c.path += match.Scale(now-c.path, fastGain)
	return now-c.path > d.share(busyQueueing)
}

// reviewCongestion measures the hosts, and sets the limit. It tolerates as much queueing as a path's allowance can cover.
func (d *Dispatcher) reviewCongestion() {
	c, r, queueing := &d.congestion, &d.recent, time.Duration(0)
	if len(c.excess) > 0 {
		// An engaged limit reads a higher quantile, to keep clear of a queue. It reads only the later half of the trips,
		// since the earlier half show the limit as it was before the last review.
		trips, quick := c.excess, quickShare
		if c.Engaged() {
			trips, quick = trips[len(trips)/2:], 2*quickShare
		}
		slices.Sort(trips)
		queueing = trips[int(quick*float64(len(trips)))] - match.Scale(d.network.TurnGap, quick) // less the wait that its own turn gap causes
	}
	c.excess = c.excess[:0]
	sample := limit.Sample{
		Delay:   float64(queueing) / float64(d.share(health.MaxAllowance)),
		Missed:  float64(r.missed) / float64(max(r.answered, 1)),
		Goodput: float64(r.answered-r.missed) / float64(max(r.answered+r.refused, 1)),
	}
	if sample.Delay > 1 {
		// A policy refuses what a standing queue would make late, and that is harm too.
		sample.Missed = max(sample.Missed, float64(r.missed+r.refused)/float64(max(r.answered+r.refused, 1)))
	}
	was := c.Share()
	floor := 1.0 // park nothing until the longest batches have been tried
	if c.queued || c.Engaged() {
		floor = min(1, was*minWorking/float64(max(1, d.readiness.serving)))
	}
	c.Review(sample, floor)
	hostsBusy := c.Engaged() || d.hostsBusy()
	if d.pathsLengthened() {
		d.host.notBefore = max(d.host.notBefore, d.env.Now()+time.Second) // the limit may have counted as this host's stalling
		if !hostsBusy && sample.Delay <= 1 {
			c.busy = 0 // it was no shortage of CPU, and long batches would only leave no margin on the longer path
		}
	}
	span := max(d.env.Now()-d.readiness.reviewed, reviewEvery)
	most := mostBusy(max(d.readiness.load, float64(r.products)/span.Seconds()), d.readiness.capacity)
	if meter, ok := d.env.(node.BusyMeter); ok {
		own := meter.Busy()
		c.carry.review(span, own, d.gate.Totals(), r)
		c.carry.bind(d.readiness.capacity)
		if c.own > busyLoop {
			c.thriftyUntil = d.env.Now() + thriftyFor
		}
		c.own, c.latestOwn = c.own+2*fastGain*(own-c.own), own
		if own >= fullLoop {
			most = 1
		}
		c.busy = max(c.busy, min(c.busy+max(0, own-busyLoop)/(fullLoop-busyLoop), most))
	}
	switch {
	case c.Engaged():
		c.busy = 1
	case hostsBusy && sample.Delay > 1:
		c.busy = min(c.busy+fastGain, 1)
	case hostsBusy && c.busy <= most:
		c.busy = min(c.busy+fastGain, most)
	default:
		c.busy = max(c.busy-slowGain, 0)
	}
	c.hosts = match.Hosts{Load: c.busy, Jitter: d.network.Jitter(), Stall: d.network.Stall(), Wariness: c.wariness.level}
	c.hosts.Fullness = min(max(c.own-fillingLoop, 0)/(filledLoop-fillingLoop), 1)
	c.queued = sample.Delay > 1
	if c.queued {
		c.hosts.Load = 1 // for one review, since a stall can look the same
	}
	d.policy.adapt(func(p match.Adaptive) { p.Observe(c.hosts) })
	if c.Share() != was {
		d.applyConcurrencyLimit()
	}
	if was == 1 && c.Engaged() {
		d.env.Log().Warn("results come late and answers are lost, so this dispatcher parks machines", "queueing", queueing)
	}
}

// mostBusy returns how busy the early signs of a shortage may make the hosts count, at a load on a cell of that capacity.
func mostBusy(load, capacity float64) float64 {
	fullness := (load/max(capacity, 1) - sparePool) / (fullPool - sparePool)
	return spareBusy + (1-spareBusy)*min(max(fullness, 0), 1)
}

// applyConcurrencyLimit keeps the limit's share of each crew at work, the strongest first, and parks the rest. A crew with few machines
// at work isn't what congests the hosts, so it parks none of those unless it is flooded itself.
func (d *Dispatcher) applyConcurrencyLimit() {
	crews := d.crews()
	for _, c := range crews {
		attached := slices.DeleteFunc(slices.Clone(c.workers), func(w *worker) bool { return w.machine == nil || w.left })
		sortStrongestFirst(attached)
		working, capacity := int(math.Round(d.congestion.Share()*float64(len(attached)))), 0.0
		for i := 0; len(crews) > 1 && i < len(attached); i++ {
			capacity += attached[i].capacity()
		}
		for i, w := range attached {
			needed := len(crews) > 1 && i < minWorking && c.load < capacity
			if parked := i >= working && !needed; parked != w.parked {
				w.parked = parked
				w.reconsider()
			}
		}
	}
}

// sortStrongestFirst works out a strength only once for all machines that are alike. It runs at every review of a loop that is already full,
// and a stall there would keep the limit engaged.
func sortStrongestFirst(machines []*worker) {
	type ranked struct {
		*worker
		strength float64
	}
	type kind struct {
		profile   *catalog.Type
		deadline  time.Duration
		querySize float64
	}
	ranks, strengths := make([]ranked, len(machines)), map[kind]float64{}
	for i, w := range machines {
		k := kind{w.machine.Type, w.deadlines().longest, w.querySize()}
		if strengths[k] == 0 {
			strengths[k] = w.profiled()
		}
		ranks[i] = ranked{w, strengths[k]}
	}
	slices.SortStableFunc(ranks, func(a, b ranked) int { return cmp.Compare(b.strength, a.strength) })
	for i, r := range ranks {
		machines[i] = r.worker
	}
}
