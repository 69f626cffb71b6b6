package dispatch

import (
	"cmp"
	"math"
	"slices"

	"larkspur/internal/limit"
)

const (
	// A result is late if its trip took lateTrip of the deadline more than its path's baseline.
	lateTrip = 0.1
	// minResults is how many results a review needs to tell anything.
	minResults = 8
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
	results, late, queries, missed int // since the last review
}

func (l *callLimit) engaged() bool { return l.Share() < 1 }

func (l *callLimit) noteResult(late bool) {
	if l.results++; late {
		l.late++
	}
}

func (l *callLimit) noteQuery(missed bool) {
	if l.queries++; missed {
		l.missed++
	}
}

func (d *Dispatcher) reviewLimit() {
	l, late := &d.limit, 0.0
	if l.results >= minResults {
		late = float64(l.late) / float64(l.results)
	}
	was := l.Share()
	if l.Review(late, float64(l.missed)/float64(max(l.queries, 1)), min(1, minWorking/float64(len(d.workers)))) {
		for _, w := range d.workers {
			w.path.trips.Rebase()
		}
	}
	*l = callLimit{Limit: l.Limit}
	if l.Share() != was {
		d.park()
	}
	if was == 1 && l.engaged() {
		d.env.Log().Warn("results come late and queries are missed, so this dispatcher makes fewer calls", "late_share", late)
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
