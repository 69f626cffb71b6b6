package match

import "time"

// Two slow batches in a row change the predictions, since a deadline can't wait for more. But a light model's batches take a
// millisecond, so any hiccup of the host slows several. What outlasts the next few batches, which is the machine's rating and the
// knee that it is held to, must therefore rest on time and not on a count of batches. See journal/hiccups.md.
const (
	// A slowdown is a hiccup until the machine has worked for longestHiccup at the slow pace.
	longestHiccup = 250 * time.Millisecond
	// That could take a nearly idle machine longer than a rating may, so it is enough that it is still slow after hiccupOver.
	hiccupOver = 2 * time.Second
	// A server that has been idle for coldAfter may take up to coldCost longer, while its core wakes and its caches fill.
	coldAfter, coldCost = 20 * time.Millisecond, 20 * time.Millisecond
)

// hiccup is a slowdown that hasn't lasted yet. The zero value is none.
type hiccup struct {
	before     float64       // the pace before it
	since      time.Duration // when the predictions changed
	workedFrom time.Duration // knee.worked before its first batch, plus the time of its cold ones
	cold       bool          // the latest batch may have been slow only for that
}

// lastingPace is the machine's pace, leaving out any hiccup.
func (m *Machine) lastingPace() float64 {
	if m.hiccup.before == 0 {
		return m.pace.mean
	}
	return min(m.hiccup.before, m.pace.mean)
}

// followPace learns the pace from a batch, and tests for a knee if the machine has turned slow.
func (m *Machine) followPace(multiple float64, started, finished time.Duration) {
	before, took := m.pace.mean, finished-started
	m.hiccup.cold = false
	if multiple > maxStep*before {
		if started < m.stalledUntil { // one stall holds up the batch in every slot
			return
		}
		m.stalledUntil = finished
	}
	slowed := m.pace.observe(multiple, 2*took >= longestHiccup)
	if slowed && multiple > maxStep*before {
		m.stall.note(before, started-took)
	}
	if slowed && m.hiccup.before == 0 {
		m.hiccup = hiccup{before: before, since: finished, workedFrom: m.knee.worked - 2*took}
		m.noteSlowdown(finished, before)
	}
	if stillSlow := m.pace.outlier == 0 || m.pace.outlier > m.pace.mean; stillSlow {
		m.judgeHiccup(multiple, took, finished)
	}
}

// judgeHiccup ends a hiccup that has passed, or that has lasted and so is none. It takes the latest batch.
func (m *Machine) judgeHiccup(multiple float64, took, now time.Duration) {
	h := &m.hiccup
	if h.before == 0 {
		return
	}
	lost := took - Scale(took, h.before/multiple)
	h.cold = m.knee.idled > coldAfter+m.Link.Transit() && lost < coldCost
	lasted := m.knee.worked-h.workedFrom >= Scale(longestHiccup, m.credit.slots) || now >= h.since+hiccupOver
	switch {
	case m.pace.mean < (1+outlierShare)*h.before:
		m.hiccup = hiccup{}
	case h.cold:
		h.workedFrom += took
	case lasted || (m.expectsKnee() && m.mayBeThrottled(now)):
		m.hiccup = hiccup{}
		m.suspectKnee(now)
	}
}

// MayBeCold reports whether the latest batch may have been slow only because the machine was idle. A probe that follows at once tells.
func (m *Machine) MayBeCold() bool { return m.hiccup.cold && len(m.open) == 0 }
