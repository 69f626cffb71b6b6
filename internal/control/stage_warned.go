package control

import "time"

// lastCall is how long before its reclaim a machine leaves the rating: time to rehearse the smaller pool, and to save.
const lastCall = 3 * time.Second

// warned lets a machine serve until the cloud takes it. Moves may drain it sooner, once its replacement is up.
func (l *leader) warned(d *draft, m Machine, now time.Duration) {
	switch {
	case l.account.ended(m.Name):
		d.remove(m, "reclaimed")
	case l.dead(m, now):
		d.move(m, Draining, "dead")
	}
}

// noticeLeft returns how much longer a warned machine may be counted on.
func (l *leader) noticeLeft(name string, now time.Duration) time.Duration {
	if !l.account.listed {
		// A new leader doesn't know yet. It gives the cloud a moment to answer, and then assumes the worst.
		return l.health.began + lastCall - now
	}
	return l.account.leases[name].end - lastCall - now
}

// knowsOfNotice reports whether the leader has heard of a reclaim that is still to come.
func (l *leader) knowsOfNotice() bool {
	for name := range l.state.passing {
		if lease := l.account.leases[name]; lease.warned && lease.end > l.env.Now() {
			return true
		}
	}
	return false
}
