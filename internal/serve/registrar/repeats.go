package registrar

import "time"

const (
	// repeatsGain is one verdict's weight in the moving average.
	repeatsGain = 1.0 / 512
	// A wait for the verdict leaves less time for the batch. That costs a pool about waitCost times the wait's share of the
	// deadline. It also takes more writes, which under minRepeats don't repay at any deadline.
	waitCost, minRepeats = 0.25, 0.01
)

// Repeats follows the share of reservations that turn out to be duplicates, or are refused for another reason that waiting would have shown.
type Repeats struct{ share float64 }

// Note takes one verdict.
func (r *Repeats) Note(v Verdict) {
	r.share -= repeatsGain * r.share
	if v != Won && v != Unknown {
		r.share += repeatsGain
	}
}

// Common reports whether a query should wait for its verdict before it is scored. Otherwise clients that retry would
// spend the machines' time on repeats, and have first attempts refused. It waits only if the repeats cost more than that.
func (r *Repeats) Common(c *Reserver, deadline time.Duration) bool {
	return r.share > minRepeats && r.share*float64(deadline) > waitCost*float64(c.trip+hurryEvery)
}
