package controller

import "time"

// bootGrace is how long past its boot time a machine may take to reach a dispatcher.
const bootGrace = time.Minute

// booting waits for a dispatcher to report the machine. The wait stands still while the cloud or the dispatchers are out of reach.
func (l *leader) booting(d *draft, m Machine, e *entry) {
	if l.account.answers {
		e.waited += l.health.watched(e.asOf)
	}
	e.asOf = max(e.asOf, l.health.heard)
	switch t := d.settings().Catalog.Type(m.Type); {
	case l.account.ended(m):
		l.reclaimed(d, m)
	case l.health.attached(m.Name):
		d.move(m, Serving, "up")
	case l.account.warned(m):
		d.move(m, Draining, "warned while booting")
	case e.waited > t.Boot+bootGrace:
		d.move(m, Draining, "never came up")
	}
}
