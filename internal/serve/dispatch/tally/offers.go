package tally

import (
	"math/bits"
	"slices"
	"time"

	"larkspur/internal/base/config"
)

const (
	sizeGroups = 15 // queries are grouped by the bit length of their size, which is 14 at most
	// maxDeadlines bounds a summary's size. Past that many distinct deadlines, one is counted with the nearest already
	// there.
	maxDeadlines = 12
)

// Offers counts one model's queries, by deadline and size.
type Offers struct {
	deadlines []time.Duration
	counts    [maxDeadlines][sizeGroups]struct{ queries, products, missed uint64 }
}

// Take appends the counts to a list, and starts them again.
func (t *Offers) Take(list []config.Offered, model string) []config.Offered {
	for i, deadline := range t.deadlines {
		for _, o := range t.counts[i] {
			if o.queries > 0 {
				list = append(list, config.Offered{Model: model, Deadline: deadline, Queries: o.queries, Products: o.products, Missed: o.missed})
			}
		}
	}
	*t = Offers{deadlines: t.deadlines[:0]}
	return list
}

// Add counts a query.
func (t *Offers) Add(deadline time.Duration, size int, missed bool) {
	i := slices.Index(t.deadlines, deadline)
	if i < 0 {
		i = t.placeDeadline(deadline)
	}
	o := &t.counts[i][bits.Len(uint(size))]
	o.queries++
	o.products += uint64(size)
	if missed {
		o.missed++
	}
}

// placeDeadline keeps deadlines that differ by a few percent together, as they do when callers pass on what is left.
func (t *Offers) placeDeadline(deadline time.Duration) int {
	nearest := -1
	for i, d := range t.deadlines {
		if nearest < 0 || (d-deadline).Abs() < (t.deadlines[nearest]-deadline).Abs() {
			nearest = i
		}
	}
	if len(t.deadlines) == maxDeadlines || (nearest >= 0 && (t.deadlines[nearest]-deadline).Abs() < deadline/16) {
		return nearest
	}
	t.deadlines = append(t.deadlines, deadline)
	return len(t.deadlines) - 1
}
