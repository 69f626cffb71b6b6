package gateway

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"larkspur/internal/base/process"
)

// A thread costs a wake-up and cold caches for each of its turns, however little they bring. So fronts get only as many threads as
// their work needs, and the others are those threads' guests. While there is little work, or only one core, all are guests of the
// backend's loop, and a query wakes no second thread. journal/front-threads.md has the gain.
const (
	// Threads are given up once those that remain would have been at work for under ownShare of the last calmSpan. The last is
	// given up only if the backend's would stay under easyShare.
	ownShare, easyShare, calmSpan = 0.6, 0.4, 500 * time.Millisecond
	// One is added once any that has a front is at work for busyShare of a review. At fullShare, a thread is full.
	busyShare, fullShare = 0.7, 0.85
	// Any but the first needs lastingReviews such reviews in a row. The burst after a short stall fills a thread for two or three,
	// and where hosts often stall, the fronts would keep threads whose CPU only makes more stalls.
	lastingReviews = 4
)

// threads decides which threads take the fronts' turns. But for strained, it belongs to the backend's loop.
type threads struct {
	backend  process.Thread
	fronts   []process.Loop
	count    int         // of the fronts' own, which are those of the first fronts
	strained atomic.Bool // some thread was at work for over fullShare of the last review
	most     int
	busyFor  int   // reviews in a row at which a thread that has fronts was busy
	recent   usage // at the last review
	settled  usage // at the start of this calmSpan
}

// threadsToSpare returns how many threads the fronts may have beside the backend's. A loop keeps its place in the runtime while it
// naps, so if loops had all the places, one that has waited for a lock would wait up to 10 ms more for a place.
func threadsToSpare(cores int) int { return max(cores-2, min(cores-1, 1)) }

// usage is each loop's time in turns, at some time. Loop 0 is the backend's, and the fronts' follow.
type usage struct {
	at      time.Duration
	inTurns [1 + maxFronts]time.Duration
}

// sharesSince returns the share of the time for which each loop has been at work.
func (u *usage) sharesSince(before *usage) (shares [1 + maxFronts]float64) {
	for i := range shares {
		shares[i] = float64(u.inTurns[i]-before.inTurns[i]) / float64(u.at-before.at)
	}
	return shares
}

// threadOf returns the loop whose thread takes that loop's turns.
func (t *threads) threadOf(loop int) int {
	if t.count == 0 || loop == 0 {
		return 0
	}
	return 1 + (loop-1)%t.count
}

// review follows each of the backend's turns.
func (t *threads) review() {
	now := usage{at: t.backend.Now()}
	if now.at-t.recent.at < reviewEvery {
		return
	}
	now.inTurns[0] = t.backend.InTurns()
	for i, l := range t.fronts {
		now.inTurns[1+i] = l.InTurns()
	}
	if needed := t.needed(&now); needed != t.count {
		t.set(needed)
	}
}

// needed takes the latest usage, and returns how many threads the fronts should have.
func (t *threads) needed(now *usage) int {
	var byThread [1 + maxFronts]float64
	for loop, share := range now.sharesSince(&t.recent) {
		byThread[t.threadOf(loop)] += share
	}
	t.recent = *now
	t.strained.Store(slices.Max(byThread[:]) > fullShare)
	count, busiest := t.count, slices.Max(byThread[t.threadOf(1):]) // of those that have fronts
	t.busyFor++
	if busiest <= busyShare {
		t.busyFor = 0
	}
	switch {
	case t.busyFor >= lastingReviews, t.busyFor > 0 && count == 0:
		count = min(count+1, t.most)
	case now.at-t.settled.at >= calmSpan:
		count = min(count, enoughFor(now.sharesSince(&t.settled)))
	default:
		return count
	}
	t.settled = *now
	return count
}

func enoughFor(shares [1 + maxFronts]float64) (threads int) {
	backend, fronts := shares[0], 0.0
	for _, share := range shares[1:] {
		fronts += share
	}
	if backend+fronts < easyShare {
		return 0
	}
	return int(math.Ceil(fronts / ownShare))
}

func (t *threads) set(count int) {
	t.count = count
	for i, l := range t.fronts {
		switch host := t.threadOf(1 + i); host {
		case 0:
			l.RunOn(t.backend)
		case 1 + i:
			l.RunOn(nil)
		default:
			l.RunOn(t.fronts[host-1])
		}
	}
}
