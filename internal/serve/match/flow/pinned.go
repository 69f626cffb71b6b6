package flow

import (
	"slices"
	"time"

	"larkspur/internal/serve/match"
)

// No query may run on all of a real model's servers at once, since it might crash them. So in a cell of two, a query is pinned to
// the machine that it starts on, and the rest of a split one would follow there as a small batch that nothing has planned. Such a
// cell gives a query only to a machine that can finish it, and ends its batches where queries end.
// See journal/small-pools-of-real-models.md.

// alone returns the profile's time in which one of the group's machines scores that much work, on all its slots.
func (g *group) alone(work int) time.Duration {
	each, most := (work+g.Slots-1)/g.Slots, g.Curve.Max()
	return time.Duration((each-1)/most)*g.Curve.Time(most) + g.Curve.Time((each-1)%most+1)
}

// mayStart reports whether an entry may start in a slot. One that neither machine could ever finish is split as in any cell, since
// other cells' servers may allow that.
func (p *Policy) mayStart(s *slot, e *entry) bool {
	if !p.pins || s.group.alone(e.work) <= s.left(e.deadline) {
		return true
	}
	return !slices.ContainsFunc(p.groups, func(g *group) bool {
		return match.Scale(g.alone(e.work), g.slowness*s.caution/s.Slowness()) <= e.allowed-p.transit()
	})
}

// firstBatch returns the first of the entries that has time for a batch in the slot, and that batch's size.
func (p *Policy) firstBatch(s *slot, entries []entry, backlog int) (index, size int) {
	for index = s.firstFitting(entries); index < len(entries); index++ {
		size = p.batchFor(s, &entries[index], backlog).size
		if size > 0 && p.mayStart(s, &entries[index]) {
			return index, p.endOnQuery(s, entries[index:], size)
		}
	}
	return index, 0
}

// endOnQuery returns the size of a batch that was planned with that many of the entries' products, so that it splits no pinned query.
// If the first alone is larger, the batch takes as much of it as there is time for.
func (p *Policy) endOnQuery(s *slot, entries []entry, size int) int {
	if !p.pins {
		return size
	}
	if first := &entries[0]; first.work > size {
		return max(size, min(first.work, s.group.Curve.Largest(min(s.left(first.deadline), s.longest, s.group.hold))))
	}
	taken := 0
	for i := range entries {
		if taken+entries[i].work > size {
			return taken
		}
		taken += entries[i].work
	}
	return size
}
