package controller

import "time"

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
