package dispatch

import (
	"cmp"
	"slices"

	"larkspur/internal/catalog"
)

// Shares are of the cell's capacity, and each step is one review.
const (
	// A step parks parkShare of what is at work, or takes up unparkShare again: a tenth of that while frames are still late.
	parkShare, unparkShare = 0.25, 0.1
	// If it must park again within waryReviews, it goes back only to edgeMargin short of where that happened.
	waryReviews, edgeMargin = 30, 0.1
	// That edge gives way by edgeStep, and by edgeHaste more for each review since. It is gone in under 4 s.
	edgeStep, edgeHaste = 0.002, 0.001
	// It keeps leastCell machines and leastShare at work. Fewer can't be what strains a host, and may not finish a large
	// query in time.
	leastCell, leastShare = 24, 0.3
)

// parking is how much of its cell a dispatcher sets aside. A host that is past its limit answers next to nothing in time,
// and one just under it nearly everything. So parking is quick, and after a single hiccup so is its end.
type parking struct {
	share, edge float64
	wary, since int // reviews
}

func (p *parking) full() bool { return p.share >= 1-leastShare }

// more parks another step. anew is whether the hosts had caught up since the last.
func (p *parking) more(anew bool) {
	if anew && (p.share > 0 || p.wary > 0) {
		p.edge = min(1-leastShare, p.share+edgeMargin)
	}
	p.share, p.wary, p.since = min(1-leastShare, p.share+parkShare*(1-p.share)), waryReviews, 0
}

func (p *parking) less(busy bool) {
	step := unparkShare
	if busy {
		step /= 10
	}
	p.wary, p.since = max(0, p.wary-1), p.since+1
	p.edge = max(0, p.edge-edgeStep-edgeHaste*float64(p.since))
	p.share = max(p.edge, p.share-step)
}

// park sets aside the weakest machines, since a machine costs about as many packets whatever it scores.
func (d *Dispatcher) park() {
	cell := slices.DeleteFunc(slices.Clone(d.workers), func(w *worker) bool { return w.machine == nil || w.left })
	limits, owed := map[*catalog.Type]float64{}, 0.0
	for _, w := range cell {
		if _, ok := limits[w.machine.Type]; !ok {
			limits[w.machine.Type] = w.machine.Type.Limit(d.deadline)
		}
		owed += d.strain.parked.share * limits[w.machine.Type]
	}
	slices.SortStableFunc(cell, func(a, b *worker) int { return cmp.Compare(limits[a.machine.Type], limits[b.machine.Type]) })
	for i, w := range cell {
		owed -= limits[w.machine.Type]
		w.parked = owed > 0 && i < len(cell)-leastCell
		w.reconsider()
	}
}
