package dispatch

import (
	"cmp"
	"math"
	"slices"
	"time"

	"larkspur/internal/delay"
	"larkspur/internal/limit"
	"larkspur/internal/match"
)

const (
	// toleratedQueueing is the share of the deadline by which trips may exceed their paths' baselines.
	toleratedQueueing = 0.1
	// Short calls are made only where they pay and do no harm: while the jitter is over stallingJitter of the deadline, and
	// no host has been busy for busyMemory. A stall delays a few of a machine's trips, and a busy host most of them. So hosts
	// count as busy if busyShare of the results come from machines whose median trip queues for busyQueueing of the deadline.
	stallingJitter, busyShare, busyQueueing, busyMemory = 0.07, 0.05, 0.0125, 10 * time.Second
	// They must be so for busyFor, since one long stall lifts the medians too, until the samples after it replace its own.
	busyFor = 500 * time.Millisecond
	// minTurns is how many turns with results a review needs to tell anything.
	minTurns = 3
	// minWorking machines always stay at work. Fewer can't be what congests a host, and may not finish a large query in time.
	minWorking = 24
)

// callLimit holds the cell to a limit.Limit.
//
// A busy machine costs its hosts about one write each way for each deadline, whatever it scores. So the limit is on the
// number of machines at work, and the weakest are parked first. The policy then has less to spare, and so makes longer
// calls. Past that it refuses the excess at once, and the cell's lower weight sends load to the others.
type callLimit struct {
	limit.Limit
	aim       match.Aim
	busy      float64 // the share of recent results
	calmAt    time.Duration
	busyUntil time.Duration
	skipped   bool // the last review had too few turns
	// One stall delays hundreds of results, but only one turn. So each turn is one sample: the mean of its results' excess.
	excess          time.Duration
	results         int
	turns           []time.Duration // since the last review, like the rest
	queries, missed int
}

func (l *callLimit) engaged() bool { return l.Share() < 1 }

func (d *Dispatcher) noteTrip(path *delay.Path, excess time.Duration) {
	const results = 256 // that the busy share is taken over
	l := &d.limit
	l.excess, l.results, l.busy = l.excess+min(excess, d.shortest/2), l.results+1, l.busy-l.busy/results
	if path.Median()-path.Baseline()-d.pace.turn > d.share(busyQueueing) {
		l.busy += 1.0 / results
	}
}

func (l *callLimit) endTurn() {
	if l.results > 0 {
		l.turns, l.excess, l.results = append(l.turns, l.excess/time.Duration(l.results)), 0, 0
	}
}

func (l *callLimit) noteQuery(missed bool) {
	if l.queries++; missed {
		l.missed++
	}
}

func (d *Dispatcher) reviewLimit(now time.Duration) {
	l, queueing := &d.limit, time.Duration(0)
	if l.endTurn(); len(l.turns) >= minTurns {
		latest := l.turns[min(len(l.turns)/2, len(l.turns)-minTurns):] // the earlier ones show the limit as it was before
		slices.Sort(latest)
		queueing = latest[(len(latest)-1)/2] - d.pace.turn/2 // less the wait that it chose itself
	} else if len(l.turns) > 0 && !l.skipped {
		l.skipped = true // a starved dispatcher takes few turns, which mustn't pass for calm
		return
	}
	was := l.Share()
	if l.Review(float64(queueing)/float64(d.share(toleratedQueueing)), float64(l.missed)/float64(max(l.queries, 1)), min(1, minWorking/float64(len(d.workers)))) {
		for _, w := range d.workers {
			w.path.trips.Rebase()
		}
	}
	l.turns, l.queries, l.missed, l.skipped = l.turns[:0], 0, 0, false
	if l.busy <= busyShare {
		l.calmAt = now
	} else if now-l.calmAt >= busyFor {
		l.busyUntil = now + busyMemory
	}
	switch {
	case l.engaged():
		l.aim = match.FewestCalls
	case now >= l.busyUntil && d.jitter.Quantile(0.99) > d.share(stallingJitter):
		l.aim = match.WideMargin
	default:
		l.aim = match.FewerCalls
	}
	d.policy.adapt(func(p match.Adaptive) { p.Favour(l.aim) })
	if l.Share() != was {
		d.park()
	}
	if was == 1 && l.engaged() {
		d.env.Log().Warn("results come late and answers are lost, so this dispatcher makes fewer calls", "queueing", queueing)
	}
}

func (d *Dispatcher) park() {
	cell := d.cell()
	slices.SortStableFunc(cell, func(a, b *worker) int { return cmp.Compare(b.profiled, a.profiled) })
	working := int(math.Round(d.limit.Share() * float64(len(cell))))
	for i, w := range cell {
		if parked := i >= working; parked != w.parked {
			w.parked = parked
			w.reconsider()
		}
	}
}

// cell returns the machines that are attached here.
func (d *Dispatcher) cell() []*worker {
	return slices.DeleteFunc(slices.Clone(d.workers), func(w *worker) bool { return w.machine == nil || w.left })
}
