package controller

import (
	"iter"
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/config"
)

// entry is when this leader first saw a machine in its present stage.
type entry struct {
	stage Stage
	at    time.Duration
	// inherited says that it was in that stage before this term.
	inherited bool
	// For a booting machine: how long it could have been seen to come up, as of a time.
	waited, asOf time.Duration
	// dispatchers is the membership at that time, which is about what a booting machine was given.
	dispatchers []config.Dispatcher
}

func (l *leader) entry(m Machine, now time.Duration) *entry {
	if e := l.entered[m.Name]; e == nil || e.stage != m.Stage {
		l.entered[m.Name] = &entry{stage: m.Stage, at: now, asOf: now, inherited: l.state.Version.Number == l.firstVersion}
		l.entered[m.Name].dispatchers = l.state.Membership.Dispatchers
	}
	return l.entered[m.Name]
}

// advance moves machines on in their lives. It visits only those that aren't simply serving.
func (l *leader) advance(d *draft, now time.Duration) {
	for _, name := range l.unsettled() {
		m, ok := d.machine(name)
		if !ok {
			discard(&l.entered, name)
			discard(&l.news, name)
			l.health.forget(name, now)
			continue
		}
		e := l.entry(m, now)
		switch m.Stage {
		case Requested: // see settleRequests
		case Booting:
			l.booting(d, m, e)
		case Serving:
			l.serving(d, m)
		case Warned:
			l.warned(d, m)
		case Draining, Evicted:
			l.draining(d, m, now-e.at)
		}
	}
}

// unsettled returns the names of the machines that may need a move, in order.
func (l *leader) unsettled() []string {
	names := slices.Collect(maps.Keys(l.state.passing))
	for _, others := range []iter.Seq[string]{maps.Keys(l.entered), maps.Keys(l.health.lost), maps.Keys(l.news), maps.Keys(l.health.notices)} {
		for name := range others {
			if _, listed := l.state.passing[name]; !listed { // a warned machine is in four of them, and sorting is most of the cost
				names = append(names, name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
