package controller

import "time"

// deadAfter is how long a machine is at no dispatcher before it is given up. A shorter freeze costs less than a boot.
const deadAfter = 8 * time.Second

// serving watches for the end of a machine, announced or not.
func (l *leader) serving(d *draft, m Machine) {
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
