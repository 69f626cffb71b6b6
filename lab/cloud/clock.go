package cloud

import "time"

// Steady returns a clock for the ledger that follows wall forwards, and never runs slower than elapsed, a monotonic clock.
// One that was set back would bring expired launches to life.
func Steady(wall, elapsed func() time.Duration) func() time.Duration {
	ahead := wall() - elapsed()
	return func() time.Duration {
		was, now := wall(), elapsed()
		ahead = max(ahead, was-now)
		return now + ahead
	}
}
