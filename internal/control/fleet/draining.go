package fleet

import (
	"cmp"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/store"
)

const (
	// drainSlack is the time for a version to reach the dispatchers, and for their summaries to come back.
	drainSlack = 3 * time.Second
	// evictWithin bounds a drain after a budget cut, because the ledger must be under the budget within 10 s.
	evictWithin = 5 * time.Second
	// inheritedDrain bounds it for a new leader, which can't know how much of that time has gone.
	inheritedDrain = time.Second
)

// draining has a machine released once it has no batches left, and removes it once the cloud has stopped billing it.
func (f *Fleet) draining(d *store.Draft, m store.Machine, age, timeout time.Duration) {
	switch {
	case m.Own:
		// It isn't ours to stop. It stays listed while it runs, and for long enough that a restart doesn't put it back.
		if e := f.entry(m, f.env.Now()); f.presence.HoldsDrained(m.Name, f.env.Now()) {
			e.at = f.env.Now()
		} else if age > OwnDrainFor {
			d.Remove(m, "of the operator's no longer held back")
		}
	case d.Base.IsAsked(m.Name): // its request has to be settled first
	case !f.ledger.Billed(m.CloudID()):
		d.Remove(m, "released")
	case f.ended(m): // and its minimum bill is still running
	case m.Stage == store.Draining && (!f.presence.Attached(m.Name) || age > timeout):
		f.ledger.Release(m.CloudID(), m.Type, m.Price)
	}
}

// ReleaseEvicted has the machines of a budget cut released. It needs no round, so nothing that holds one up can delay it.
func (f *Fleet) ReleaseEvicted(now time.Duration) {
	if f.state.InStage(store.Evicted) == 0 {
		return
	}
	timeout := min(drainTimeout(&f.state.Settings), evictWithin)
	for name := range f.state.Passing() {
		m := f.state.Machine(name)
		if m.Stage != store.Evicted || f.state.IsAsked(name) {
			continue
		}
		e := f.entry(m, now)
		overdue := now-e.at > timeout || (e.inherited && now-e.at > inheritedDrain)
		if !f.presence.Attached(name) || overdue {
			f.ledger.Release(m.CloudID(), m.Type, m.Price)
		}
	}
}

// OwnDrainFor is how long an operator's own machine stays drained after it has stopped.
const OwnDrainFor = time.Hour

// drainTimeout is long enough for a batch of any model.
func drainTimeout(s *store.Settings) time.Duration {
	var longest time.Duration
	cover := func(t *store.Traffic) {
		for _, w := range []*catalog.Workload{&t.Workload, cmp.Or(t.Declared, &t.Workload)} {
			for _, class := range w.Classes {
				longest = max(longest, class.Deadline)
			}
		}
	}
	cover(&s.Traffic)
	for i := range s.Models {
		cover(s.TrafficOf(&s.Models[i]))
	}
	return drainSlack + 2*longest
}

// Victims puts machines in the order in which to give them up: those that do no work, then the
// slow, then the dearer, and otherwise the highest seat of whichever cell has most.
// Taking from the fullest cell keeps the cells even, so no machine has to move after a release.
func (f *Fleet) Victims(found []store.Machine, cells int) []store.Machine {
	cells = max(1, cells)
	slices.SortStableFunc(found, func(a, b store.Machine) int { return cmp.Compare(a.Seat, b.Seat) })
	depth, inCell := make(map[string]int, len(found)), make([]int, cells)
	for _, m := range found {
		inCell[m.Seat%cells]++
		depth[m.Name] = inCell[m.Seat%cells]
	}
	use := func(m store.Machine) int {
		switch a := f.presence.Ailment(m.Name); {
		case m.Stage == store.Requested: // it is in no rating, even if it serves
			return sets.OneIf(f.presence.Attached(m.Name))
		case !f.presence.Attached(m.Name) && (m.Coming() || !f.presence.Present(m.Name, f.env.Now())):
			return 1
		case !f.presence.Attached(m.Name) || a.Degraded: // one that has only just fallen silent may be slow, or moving
			return 2
		case a.Slow || a.Outlier:
			return 3
		}
		return 4
	}
	slices.SortStableFunc(found, func(a, b store.Machine) int {
		return cmp.Or(use(a)-use(b), cmp.Compare(b.Price, a.Price), depth[b.Name]-depth[a.Name], b.Seat-a.Seat)
	})
	return found
}
