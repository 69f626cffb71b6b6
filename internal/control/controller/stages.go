package controller

import (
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
	timeout := drainTimeout(d.settings())
	for _, name := range l.unsettled() {
		m, ok := d.machine(name)
		if !ok {
			discard(&l.entered, name)
			discard(&l.news, name)
			l.health.forget(name, now)
			if _, known := l.health.declared[name]; !known {
				l.holdings.Forget(name)
			}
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
			l.draining(d, m, now-e.at, timeout)
		}
	}
}

// unsettled returns the names of the machines that may need a move, in order.
func (l *leader) unsettled() []string {
	names := maps.Clone(l.state.passing)
	include(names, maps.Keys(l.entered), maps.Keys(l.health.lost), maps.Keys(l.news), maps.Keys(l.health.notices))
	return sortedKeys(names)
}

// bootGrace is how long past its boot time a machine may take to reach a dispatcher.
const bootGrace = time.Minute

// booting waits for a dispatcher to report the machine. The wait stands still while the cloud or the dispatchers are out of reach.
func (l *leader) booting(d *draft, m Machine, e *entry) {
	if l.cloudAnswers() {
		e.waited += l.health.watched(e.asOf)
	}
	e.asOf = max(e.asOf, l.health.heard)
	_, warned := l.ledger.ReclaimAt(m.id())
	switch t := d.settings().Catalog.Find(m.Type); {
	case l.ended(m):
		l.reclaimed(d, m)
	case l.health.attached(m.Name) && l.holdings.Empty(m.Name): // it can take no other machine's place yet
	case l.health.attached(m.Name):
		d.move(m, Serving, "up")
		l.outages.CameUp(m.Type, l.env.Now())
	case warned:
		d.move(m, Draining, "warned while booting")
	case !sharesAddress(e.dispatchers, d.base.Membership.Dispatchers):
		d.move(m, Draining, "booting with no address that a dispatcher still has")
	case t != nil && l.outages.LaunchedInTheDark(t.Zone, e.at):
		d.move(m, Draining, "launched while their zone was lost")
	case t == nil || e.waited > t.Boot+bootGrace:
		d.move(m, Draining, "never came up")
		l.outages.NeverUp(m.Type, e.at, l.env.Now())
	}
}

// sharesAddress reports whether a machine that was given one list of dispatchers, if any, can find one of another.
func sharesAddress(given, present []config.Dispatcher) bool {
	return len(given) == 0 || slices.ContainsFunc(given, func(g config.Dispatcher) bool {
		return slices.ContainsFunc(present, func(p config.Dispatcher) bool { return p.Addr == g.Addr })
	})
}

// deadAfter is how long a machine is at no dispatcher before it is given up. A shorter freeze costs less than a boot.
const deadAfter = 8 * time.Second

// serving watches for the end of a machine, announced or not.
func (l *leader) serving(d *draft, m Machine) {
	if l.health.unseen(m.Name) > deadAfter {
		l.outages.Died(m.Type, l.env.Now()-l.health.unseen(m.Name))
	}
	switch _, warned := l.reclaimAt(m.Name); {
	case l.ended(m):
		l.reclaimed(d, m)
	case warned:
		d.move(m, Warned, "warned")
	case l.dead(m):
		d.move(m, Draining, "dead")
	default:
		discard(&l.news, m.Name)
		discard(&l.entered, m.Name)
	}
}

// dead reports whether a machine has answered no dispatcher for so long that it should be released at once. While the cloud
// doesn't answer it can't be replaced, so it keeps its chance to come back. So it does while most machines are unwell, when
// the fault is likelier to be the network's: see troubles.go.
func (l *leader) dead(m Machine) bool {
	return l.cloudAnswers() && !l.troubles.shared && l.health.unseen(m.Name) > deadAfter
}

// reclaimMargin is how long before its reclaim a machine leaves the rating: time to rehearse the smaller pool, and to save.
const reclaimMargin = 3 * time.Second

// warned lets a machine serve until the cloud takes it. Moves may drain it sooner, once its replacement is up.
func (l *leader) warned(d *draft, m Machine) {
	switch at, known := l.reclaimAt(m.Name); {
	case l.ended(m):
		l.reclaimed(d, m)
	case known && l.env.Now() >= at && !l.health.attached(m.Name):
		d.move(m, Draining, "reclaimed") // a release confirms the end sooner than a listing that lags
	case l.dead(m):
		d.move(m, Draining, "dead")
	}
}

// reclaimed deals with a machine that the cloud has ended. It keeps its place in the budget until its minimum bill is over.
func (l *leader) reclaimed(d *draft, m Machine) {
	if l.ledger.Billed(m.id()) {
		d.move(m, Draining, "reclaimed")
	} else {
		d.remove(m, "reclaimed")
	}
}

// reclaimAt returns when a machine's notice ends, if the cloud or the machine's own dispatcher has told this leader of one.
func (l *leader) reclaimAt(name string) (at time.Duration, known bool) {
	if m, ok := l.state.machines[name]; ok {
		if at, warned := l.ledger.ReclaimAt(m.id()); warned {
			return at, true
		}
	}
	at, known = l.health.notices[name]
	return at, known
}

// noticeLeft returns how much longer a warned machine may be counted on.
func (l *leader) noticeLeft(name string, now time.Duration) time.Duration {
	if at, known := l.reclaimAt(name); known {
		return at - reclaimMargin - now
	}
	// A new leader doesn't know yet. It waits a moment to be told, and then assumes the worst.
	return l.health.began + reclaimMargin - now
}
