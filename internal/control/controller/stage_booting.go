package controller

import (
	"slices"
	"time"

	"larkspur/internal/base/config"
)

// bootGrace is how long past its boot time a machine may take to reach a dispatcher.
const bootGrace = time.Minute

// booting waits for a dispatcher to report the machine. The wait stands still while the cloud or the dispatchers are out of reach.
func (l *leader) booting(d *draft, m Machine, e *entry) {
	if l.cloudAnswers() {
		e.waited += l.health.watched(e.asOf)
	}
	e.asOf = max(e.asOf, l.health.heard)
	_, warned := l.ledger.ReclaimAt(m.id())
	switch t := d.settings().Catalog.Type(m.Type); {
	case l.ended(m):
		l.reclaimed(d, m)
	case l.health.attached(m.Name):
		d.move(m, Serving, "up")
	case warned:
		d.move(m, Draining, "warned while booting")
	case !sharesAddress(e.dispatchers, d.base.Membership.Dispatchers):
		d.move(m, Draining, "booting with no address that a dispatcher still has")
	case t == nil || e.waited > t.Boot+bootGrace:
		d.move(m, Draining, "never came up")
	}
}

// sharesAddress reports whether a machine that was given one list of dispatchers, if any, can find one of another.
func sharesAddress(given, present []config.Dispatcher) bool {
	return len(given) == 0 || slices.ContainsFunc(given, func(g config.Dispatcher) bool {
		return slices.ContainsFunc(present, func(p config.Dispatcher) bool { return p.Addr == g.Addr })
	})
}
