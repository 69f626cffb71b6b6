package dispatch

import (
	"cmp"
	"math"
	"slices"
	"time"

	"larkspur/internal/limit"
	"larkspur/internal/match"
)

const (
	// toleratedQueueing is the share of the deadline by which trips may exceed their paths' baselines.
	toleratedQueueing = 0.1
	// Long before that, at busyQueueing, the policy is told to save calls. It does so until savingFor has passed without.
	busyQueueing, savingFor = 0.01, 10 * time.Second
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
	saveUntil time.Duration
	// One stall delays hundreds of results, but only one turn. So each turn is one sample: the mean of its results' excess.
	excess          time.Duration
	results         int
	turns           []time.Duration // since the last review, like the rest
	queries, missed int
}

func (l *callLimit) engaged() bool { return l.Share() < 1 }

func (l *callLimit) noteResult(excess time.Duration) {
	l.excess, l.results = l.excess+excess, l.results+1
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
		slices.Sort(l.turns)
		queueing = l.turns[(len(l.turns)-1)/2] - d.pace.turn/2 // less the wait that it chose itself
	} else if len(l.turns) > 0 {
		return // a starved dispatcher takes few turns, which mustn't pass for calm
	}
	was := l.Share()
	if l.Review(float64(queueing)/float64(d.share(toleratedQueueing)), float64(l.missed)/float64(max(l.queries, 1)), min(1, minWorking/float64(len(d.workers)))) {
		for _, w := range d.workers {
			w.path.trips.Rebase()
		}
	}
	*l = callLimit{Limit: l.Limit, saveUntil: l.saveUntil, turns: l.turns[:0]}
	if l.engaged() || queueing > d.share(busyQueueing) {
		l.saveUntil = now + savingFor
	}
	d.policy.adapt(func(p match.Adaptive) { p.SaveCalls(now < l.saveUntil) })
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
