package flow

import (
	"sort"
	"time"

	"larkspur/internal/base/catalog"
)

// tableSteps is how finely a table divides its curve's longest batch.
const tableSteps = 1024

// fit is a batch size, with its rate in products a second on one slot.
type fit struct {
	size int
	rate float64
}

// table lists a curve's batches by the time that is available, so that matching never searches the curve.
type table struct {
	step          time.Duration
	quickest      time.Duration // of all its batches
	dips          bool          // some batch takes longer than a larger one
	best, largest [tableSteps + 1]fit
}

// tables has the table of each type that has been met. All the versions of a cell have one set.
type tables map[*catalog.Type]*table

// of returns the table of a version's group on a type. If the curve is the version's own, by its profile or by the size of its
// queries, the table isn't kept, since it would outlive the version.
func (known tables) of(g *group, t *catalog.Type) *table {
	if g.Type != t || t.QueryTime > 0 {
		return newTable(g.Curve)
	}
	if known[t] == nil {
		known[t] = newTable(t.Curve)
	}
	return known[t]
}

func newTable(c catalog.Curve) *table {
	t, longest := &table{quickest: c.Quickest().Time}, time.Duration(0)
	for _, p := range c {
		longest, t.dips = max(longest, p.Time), t.dips || p.Time < longest
	}
	t.step = longest/tableSteps + 1
	for i := range t.best {
		available := time.Duration(i) * t.step
		if best, largest := c.Best(available), c.Largest(available); best > 0 {
			t.best[i], t.largest[i] = fit{best, c.Rate(best)}, fit{largest, c.Rate(largest)}
		}
	}
	return t
}

// within returns the batch with the best rate in that time, or the largest if its rate is within a share tie of that.
// Its size is 0 if none fits.
func (t *table) within(available time.Duration, tie float64) fit {
	i := max(0, min(available/t.step, tableSteps))
	if t.largest[i].rate >= (1-tie)*t.best[i].rate {
		return t.largest[i]
	}
	return t.best[i]
}

// timeFor returns the least time that allows a rate.
func (t *table) timeFor(rate float64) time.Duration {
	return t.step * time.Duration(sort.Search(tableSteps, func(i int) bool { return t.best[i].rate >= rate && t.best[i].size > 0 }))
}
