package tally

import "time"

// withdrawnFor is how long withdrawn predictions wait for others to be taken off.
const withdrawnFor = 10 * time.Second

// withdrawn counts predictions that were never given. A summary has most likely told of them, so they are taken off later ones.
type withdrawn struct {
	queries uint64
	until   time.Duration
}

func (w *withdrawn) add(now time.Duration, queries uint64) {
	if now >= w.until {
		w.queries = 0
	}
	w.queries, w.until = w.queries+queries, now+withdrawnFor
}

// take returns how many of that many predictions in time are to be left out.
func (w *withdrawn) take(now time.Duration, inTime uint64) uint64 {
	if now >= w.until {
		return 0
	}
	n := min(w.queries, inTime)
	w.queries -= n
	return n
}
