package control

import "time"

const (
	// deadAfter is how long a machine is at no dispatcher before it is given up. A shorter freeze costs less than a boot.
	deadAfter = 8 * time.Second
	// allDeadAfter takes its place while no machine at all is attached, when the fault is likelier to be the network's.
	// It is as long as it can be, since replacements must be booting 20 s after a fault.
	allDeadAfter = 13 * time.Second
)

// serving watches for the end of a machine, announced or not.
func (l *leader) serving(d *draft, m Machine) {
	switch _, warned := l.reclaimAt(m.Name); {
	case l.account.ended(m.Name):
		d.remove(m, "reclaimed")
	case warned:
		d.move(m, Warned, "warned")
	case l.dead(m):
		d.move(m, Draining, "dead")
	default:
		discard(&l.account.news, m.Name)
		discard(&l.entered, m.Name)
	}
}

// dead reports whether a machine has been of no use to any dispatcher for so long that it should be replaced.
// While the cloud doesn't answer it can't be, so it keeps its chance to come back.
func (l *leader) dead(m Machine) bool {
	patience := deadAfter
	if len(l.health.claims) == 0 && l.state.Version.Machines > 1 {
		patience = allDeadAfter
	}
	since, lost := l.health.lost[m.Name]
	return lost && l.account.settled && l.health.watched(since) > patience
}
