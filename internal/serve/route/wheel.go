package route

import (
	"math"
	"slices"
	"time"
)

// A run is the queries that go to one dispatcher in one write. Longer runs save it system calls, but reach its cell
// as a burst.
const (
	runQueries = 16
	// RunProducts is about the most that a client sends to one dispatcher at once, however small its weight.
	RunProducts = 4096
	// maxHold is the longest that a query waits for the rest of its run. It waits at most 1/holdDivisor of its deadline.
	maxHold     = time.Millisecond
	holdDivisor = 50
	// A slower client stays with a dispatcher for several writes, so that its replies can share writes too. It stays
	// for a run's products, or for as many as the cell scores in stayWork if those are fewer, since a small cell can't
	// absorb a run. After longestStay the replies would be too far apart.
	stayWork    = 450 * time.Microsecond
	longestStay = 15 * time.Millisecond
)

// wheel shares products among some dispatchers by weighted deficit round robin, a run at a time.
type wheel struct {
	members []*outlet // those with a share

	// run is the member that gets the present run, or nil.
	run *outlet
	// queries counts those in the run, and products those of its products that haven't been charged yet.
	queries, products int
	// runEnds is when the run's frames are written. stayEnds is the latest that a slow client may stay with this member.
	runEnds, stayEnds time.Duration

	// lastSent is when the latest query came, and meanGap a moving average of the time between queries.
	lastSent, meanGap time.Duration
	serial            int // queries in a row that found no other open
}

// clear settles the run so far, and removes every member. An outlet that is added again keeps what it is owed.
func (w *wheel) clear() {
	w.credit()
	w.members = w.members[:0]
}

// add makes an outlet a member, with a share in proportion to wants. The shares are valid once balance has been called.
func (w *wheel) add(o *outlet, wants float64) {
	o.wheel, o.share = w, wants
	w.members = append(w.members, o)
}

// balance makes the members' shares sum to 1, and what they are owed to 0.
func (w *wheel) balance() {
	var total, owed float64
	for _, o := range w.members {
		total += o.share
		owed += o.owed
	}
	for _, o := range w.members {
		o.share /= total
		o.owed -= owed * o.share
	}
	if !slices.Contains(w.members, w.run) {
		w.run = nil
	}
}

// credit charges the run's products so far to its dispatcher, and credits each one with its share of them.
func (w *wheel) credit() {
	if w.products == 0 {
		return
	}
	for _, o := range w.members {
		o.owed += float64(w.products) * o.share
	}
	w.run.owed -= float64(w.products)
	w.products = 0
}

// next returns the query's dispatcher, or nil, and how long its frame may wait.
func (w *wheel) next(q *Query, now time.Duration) (*link, time.Duration) {
	hold := w.hold(q, now)
	if w.run != nil && now > w.runEnds && w.mayStay(now) {
		w.runEnds = now + hold
	}
	if w.run == nil || now > w.runEnds || w.full() {
		w.credit()
		w.run, w.queries, w.runEnds, w.stayEnds = nil, 0, now+hold, now+longestStay
		for _, o := range w.members {
			if (w.run == nil || o.owed > w.run.owed) && !o.link.backedUp() {
				w.run = o
			}
		}
		if w.run == nil {
			return nil, 0
		}
	}
	w.queries++
	w.products += q.Rows.Count
	if w.full() {
		return w.run.link, 0
	}
	w.runEnds = min(w.runEnds, now+hold)
	return w.run.link, w.runEnds - now
}

func (w *wheel) mayStay(now time.Duration) bool {
	return now < w.stayEnds && float64(w.products) < w.run.weight*stayWork.Seconds() && !w.run.link.backedUp()
}

func (w *wheel) full() bool { return w.queries >= runQueries || w.products >= RunProducts }

// hold is how long the query may wait for company: not at all, if none is likely to come.
func (w *wheel) hold(q *Query, now time.Duration) time.Duration {
	w.meanGap += (min(max(now-w.lastSent, 0), 8*maxHold) - w.meanGap) / 8
	w.lastSent = now
	// A caller that waits for each answer can be quick, and yet never has a second query to add.
	if hold := min(maxHold, q.Deadline/holdDivisor); w.meanGap < hold && w.serial < 2 {
		return hold
	}
	return 0
}

// byKey returns the dispatcher that is nearest to the query's key.
func (w *wheel) byKey(q *Query, now time.Duration, distance func(key, salt uint64, share float64) float64) (home *link, hold time.Duration) {
	best := math.Inf(1)
	for _, o := range w.members {
		if d := distance(q.Key, o.link.salt, o.share); d < best && !o.link.backedUp() {
			home, best = o.link, d
		}
	}
	return home, w.hold(q, now)
}
