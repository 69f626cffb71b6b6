package match

import "time"

// A machine's estimates learn only from the batches that it gets, and a bad estimate may get it none. So that no
// estimate stops work for good, whoever runs the policy sends a probe, a small batch that no query waits for, to each
// idle machine that is Suspect.

// Suspect reports whether the machine is expected to be over 5% slower than any that matches its profile.
func (m *Machine) Suspect() bool { return m.pace.caution > 1.05*newPace(m.Type).caution }

// Quickest returns the time that all but a few of its shortest batches stay within.
func (m *Machine) Quickest() time.Duration {
	return Scale(m.Type.Quickest(), m.pace.caution)
}

// FinishProbe is Finish for a probe. One that is quicker than expected replaces what was learned. One that is slow changes
// nothing, since a small batch on an idle machine often is.
func (m *Machine) FinishProbe(t Ticket, started, finished time.Duration) {
	if m.knee.cooldowns > 0 {
		m.Finish(t, started, finished) // it tells whether the cooldown has cured a knee
		return
	}
	b, ok := m.close(t, finished)
	if !ok {
		return
	}
	m.noteWork(&b, started, finished)
	fresh := newPace(m.Type)
	multiple := float64(max(finished-started, 1)) / float64(b.profile)
	fresh.mean = max(multiple, min(1, m.pace.mean))
	fresh.refresh()
	if fresh.caution < m.pace.caution {
		m.pace = fresh
	}
	m.judgeHiccup(multiple, finished-started, finished)
	m.replan()
}
