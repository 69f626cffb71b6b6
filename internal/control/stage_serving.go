package control

import "time"

const (
	// deadAfter is how long a machine is at no dispatcher before it is given up. A shorter freeze costs less than a boot.
	deadAfter = 8 * time.Second
	// doubtFor is added when the fault may well be a dispatcher's.
	doubtFor = 2 * time.Minute
)

// serving watches for the end of a machine, announced or not.
func (l *leader) serving(d *draft, m Machine, now time.Duration) {
	switch {
	case l.account.ended(m.Name):
		d.remove(m, "reclaimed")
	case l.account.leases[m.Name].warned:
		d.move(m, Warned, "warned")
	case l.dead(m, now):
		d.move(m, Draining, "dead")
	default:
		discard(&l.account.news, m.Name)
		discard(&l.entered, m.Name)
	}
}

func (l *leader) dead(m Machine, now time.Duration) bool {
	return l.health.absence(m.Name, now) > deadAfter+l.doubt()
}

// doubt is the extra time that an absent machine gets. It may be serving at a dispatcher that we can't hear. And if
// no machine at all is attached, it is likelier that the dispatchers are cut off than that every machine has died.
func (l *leader) doubt() time.Duration {
	if l.health.blind || (len(l.health.claims) == 0 && l.state.Version.Machines > 1) {
		return doubtFor
	}
	return 0
}
