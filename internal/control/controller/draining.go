package controller

import (
	"cmp"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/pool"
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
func (l *leader) draining(d *draft, m Machine, age, timeout time.Duration) {
	switch {
	case m.Own:
		// It isn't ours to stop. It stays listed while it runs, and for long enough that a restart doesn't put it back.
		if e := l.entry(m, l.env.Now()); l.health.holdsDrained(m.Name, l.env.Now()) {
			e.at = l.env.Now()
		} else if age > ownDrainFor {
			d.remove(m, "of the operator's no longer held back")
		}
	case d.base.isAsked(m.Name): // its request has to be settled first
	case !l.ledger.Billed(m.id()):
		d.remove(m, "released")
	case l.ended(m): // and its minimum bill is still running
	case m.Stage == Draining && (!l.health.attached(m.Name) || age > timeout):
		l.ledger.Release(m.id(), m.Type, m.Price)
	}
}

// releaseEvicted has the machines of a budget cut released. It needs no round, so nothing that holds one up can delay it.
func (l *leader) releaseEvicted(now time.Duration) {
	if l.state.inStage(Evicted) == 0 {
		return
	}
	timeout := min(drainTimeout(&l.state.Settings), evictWithin)
	for name := range l.state.passing {
		m := l.state.machines[name]
		if m.Stage != Evicted || l.state.isAsked(name) {
			continue
		}
		if e := l.entry(m, now); !l.health.attached(name) || now-e.at > timeout || (e.inherited && now-e.at > inheritedDrain) {
			l.ledger.Release(m.id(), m.Type, m.Price)
		}
	}
}

// ownDrainFor is how long an operator's own machine stays drained after it has stopped.
const ownDrainFor = time.Hour

// drainTimeout is long enough for a batch of any model.
func drainTimeout(s *Settings) time.Duration {
	var longest time.Duration
	cover := func(t *Traffic) {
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

// victimsIn returns a pool's machines that match, as victims orders them.
func (l *leader) victimsIn(d *draft, p *poolRound, match func(Machine) bool) []Machine {
	return l.victims(d.findIn(p.tag(), match), d.cellCount(layoutOf(d.membership(), p.model, p.version)))
}

// victims puts machines in the order in which to give them up: those that do no work, then the
// slow, then the dearer, and otherwise the highest seat of whichever cell has most.
func (l *leader) victims(found []Machine, cells int) []Machine {
	cells = max(1, cells)
	slices.SortStableFunc(found, func(a, b Machine) int { return cmp.Compare(a.Seat, b.Seat) })
	depth, inCell := make(map[string]int, len(found)), make([]int, cells)
	for _, m := range found {
		inCell[m.Seat%cells]++
		depth[m.Name] = inCell[m.Seat%cells]
	}
	use := func(m Machine) int {
		switch a := l.health.ailing[m.Name]; {
		case m.Stage == Requested: // it is in no rating, even if it serves
			return count(l.health.attached(m.Name))
		case !l.health.attached(m.Name) && (m.coming() || !l.health.present(m.Name, l.env.Now())):
			return 1
		case !l.health.attached(m.Name) || a.Degraded: // one that has only just fallen silent may be slow, or moving
			return 2
		case a.Slow || a.Outlier:
			return 3
		}
		return 4
	}
	slices.SortStableFunc(found, func(a, b Machine) int {
		return cmp.Or(use(a)-use(b), cmp.Compare(b.Price, a.Price), depth[b.Name]-depth[a.Name], b.Seat-a.Seat)
	})
	return found
}

// evict gives up a pool's part of a budget cut. It takes what is going anyway, then what the target has no place
// for, dear types first, and then whatever it must.
func (l *leader) evict(d *draft, p *poolRound, choice pool.Choice) {
	over := -p.free(d)
	if over <= 0 {
		return
	}
	s, target := choice.Situation, choice.Kept()
	take := func(most int, match func(Machine) bool) {
		if over <= 0 || most <= 0 {
			return
		}
		for i, m := range l.victimsIn(d, p, match) {
			if over <= 0 || i == most {
				return
			}
			d.move(m, Evicted, "evicted")
			over -= m.Price
		}
	}
	all := d.base.Version.Machines
	take(all, func(m Machine) bool { return m.inPool() && m.Stage == Draining })
	take(all, func(m Machine) bool { return m.Stage == Warned })
	take(all, l.troubles.replacing)
	for _, i := range s.DearFirst() {
		name := s.Settings.Catalog.Types[i].Name
		take(s.Stock[i].Held()-target[name], func(m Machine) bool { return m.Type == name && m.lasting() })
	}
	take(all, Machine.inPool)
}
