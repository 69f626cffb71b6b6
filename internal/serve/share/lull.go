package share

import "time"

// lullMemory is the time over which an account's rate is averaged. It outlasts the time for which an account still seems to borrow.
const lullMemory = time.Second

// lull shows the end of a flood within a few queries. A flood leaves its account's backlog full, so that any burst would be refused until
// the excess had faded. The account may borrow its lull on top. That is still charged to it, so a flood in pulses gains nothing.
type lull struct {
	// work is by how much the latest queries fall short of half of the account's recent rate, less its share: a CUSUM test.
	work float64
	rate float64
}

// advance takes the time that has passed, the account's share of the rate, and the most that it may borrow at once.
func (l *lull) advance(passed time.Duration, share, depth float64) {
	l.rate /= 1 + float64(passed)/float64(lullMemory)
	l.work = min(depth, l.work+max(0, l.rate/2-share)*passed.Seconds())
}

func (l *lull) add(work float64) {
	l.work, l.rate = max(0, l.work-work), l.rate+work/lullMemory.Seconds()
}
