package rollout

import (
	"fmt"
	"time"
)

// A version may lose machines without a warning on fewer than maxLosses occasions, or on more while that comes to fewer machines than
// it has. Those that it loses within lossSpan count as one occasion.
const maxLosses, lossSpan = 3, 5 * time.Second

// Losses are what has become of the machines of a version that is on trial.
type Losses struct {
	// Missing names those that are at no dispatcher, though they may be back. Excused says that other versions' machines are
	// unwell too, as in a fault of the network's.
	Missing map[string]bool
	Excused bool
	// Ended counts those that this round gives up, because they ended unwarned or never came up.
	Ended int
}

// OnTrial reports whether losses of machines count against the version that is being rolled out. They do while it is a canary, or
// else until it has its first weight. A version whose server can't start would otherwise be rented for without end.
func (m *Model) OnTrial() bool {
	if m.Rollout.Phase != Shifting {
		return m.Rollout.Phase == Canary
	}
	v := m.Version(m.Rollout.Version)
	return v != nil && v.Weight == 0 && v.Before == 0 && v.Goal > 0
}

// toll counts the machines that a version on trial has lost.
type toll struct {
	machines, occasions int
	latest              time.Duration   // when the last occasion began
	missing             map[string]bool // those that are counted, and aren't back
}

// add counts the machines that have ended, or have just gone missing.
func (t *toll) add(l *Losses, now time.Duration) {
	n := l.Ended
	for name := range l.Missing {
		n += count(!t.missing[name] && !l.Excused)
	}
	t.missing = l.Missing
	t.machines += n
	if n > 0 && (t.occasions == 0 || now-t.latest > lossSpan) {
		t.occasions, t.latest = t.occasions+1, now
	}
}

// condemns reports whether one ordinary fault can't explain the toll of a version with that many machines.
func (t *toll) condemns(rented int) bool { return t.occasions >= maxLosses && t.machines >= rented }

// judgeStart rolls a version that is no canary back, if its machines keep being lost before it has any weight.
func (s *step) judgeStart(lost *toll) {
	machines := s.capacityOfRolled()
	lost.add(&s.Losses, s.Now)
	serves := len(machines.Rating.Healthy) > 0
	if !serves && lost.condemns(machines.Rented) && s.hasWayBack() {
		s.giveUp(fmt.Sprintf("%d of its machines died or never came up", lost.machines))
	}
}
