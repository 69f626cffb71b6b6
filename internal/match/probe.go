package match

import "time"

// A machine learns only from the calls that it gets, and a bad estimate may get it none. So whoever runs the policy
// sends a probe, a small call that no query waits for, to each idle machine that is Suspect.

// maxKnee is the most that a knee is taken to slow a machine, unless its profile says more. One that is slower is sick.
const maxKnee = 4

// Suspect reports whether the machine is expected to be slower than any that matches its profile.
func (m *Machine) Suspect() bool { return m.pace.caution > 1.05*newPace(m.Type).caution }

// Sick reports whether the machine is slower than a knee can explain.
func (m *Machine) Sick() bool { return m.pace.expected() > m.worstKnee() }

func (m *Machine) worstKnee() float64 {
	if b := m.Type.Burst; b != nil && b.ThrottledSpeed > 0 {
		return max(maxKnee, 2/b.ThrottledSpeed)
	}
	return maxKnee
}

// Quickest returns the time that all but a few of its shortest calls stay within.
func (m *Machine) Quickest() time.Duration {
	return Scale(m.Type.Curve.Quickest().Time, m.pace.caution)
}

// FinishProbe is Finish for a probe. One that is quicker than expected replaces what was learned. One that is slow changes
// nothing, since a small call on an idle machine often is.
func (m *Machine) FinishProbe(t Ticket, started, finished time.Duration) {
	if m.pace.before != 0 {
		m.Finish(t, started, finished) // it tells whether the rest has cured a knee
		return
	}
	b, ok := m.close(t, finished)
	if !ok {
		return
	}
	m.credit.settle(finished-started-b.takes, started, finished)
	fresh := newPace(m.Type)
	fresh.speed = max(float64(finished-started)/float64(b.profile), min(1, m.pace.speed))
	if fresh.refresh(); fresh.caution < m.pace.caution {
		m.pace = fresh
	}
	m.replan()
}
