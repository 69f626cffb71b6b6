package match

import "time"

// A few batches in a row that meet stalls look just like a machine that has turned very slow. Only the next batches tell the two
// apart. So a query is not refused for such a slowdown while it can afford to wait for them: until the slowdown has lasted for
// a quarter of the query's deadline.
//
// For example, two calls of 1 ms are each held up for 300 ms, and then 100 queries with 20 s come. At the new pace they would take
// 30 s, and at the old one 0.1 s. They are admitted. See journal/bugs/stalled-calls-passed-for-a-slow-machine.md.
const doubtDivisor = 4

// stall is the latest slowdown by over maxStep. The zero value is none.
type stall struct {
	before float64       // the pace before it
	since  time.Duration // when its first batch started
}

// note takes a slowdown. Further steps of the same one leave its start as it is.
func (s *stall) note(before float64, since time.Duration) {
	if s.before == 0 || before < maxStep*s.before {
		*s = stall{before, since}
	}
}

// Doubt returns for how long a query with that deadline gives a slowed machine the benefit of the doubt. It is 0 for one that has
// no time for a hiccup.
func Doubt(deadline time.Duration) time.Duration {
	if doubt := deadline / doubtDivisor; doubt > longestHiccup {
		return doubt
	}
	return 0
}

// Rebound returns the share by which the machine's capacity would rise if what has slowed it since then was only stalls.
// It is 0 if nothing has.
func (m *Machine) Rebound(since time.Duration) float64 {
	if m.stall.before == 0 || m.stall.since < since {
		return 0
	}
	return max(0, m.lastingPace()/m.stall.before-1)
}
