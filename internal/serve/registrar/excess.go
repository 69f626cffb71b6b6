package registrar

import (
	"slices"
	"time"

	"larkspur/internal/base/node"
)

// Every registrar sees every key, so a flood fills them all together. Left to queue, every vote would come too late, and giving
// the grants back would double the work. So a registrar that is short of CPU names a share of the reservations as excess, and
// reservers end those Unknown at once, without sending them.
//
// It takes both a standing lag and a full loop. A stall or a long path causes lag too, which refusing would not cure.
const (
	// reviewEvery is the least time between two changes of the share.
	reviewEvery = 20 * time.Millisecond
	// A mean lag of targetLag leaves the slowest vote in time for a deadline of 60 ms.
	targetLag = batchEvery
	// Refusals spare a registrar keys and not frames, so they help only where a frame would have minKeys of them.
	minKeys = 16
	// A loop is full if it is at work for fullShare of its time.
	fullShare = 0.9
	// A cut waits for minLaggingReviews in a row, so the backlog of a stall is served.
	minLaggingReviews = 3
	// A cut of the share that is taken stops the lag's growth, and drains it in drainIn. The next waits until the effect shows.
	drainIn, deepestCut, leastTaken = 250 * time.Millisecond, 0.2, 0.02
	// Without lag the share grows at each review: by regainBy, and by 1/regainDivisor of the CPU that is spare.
	regainBy, regainDivisor = 0.002, 4
	// wholeShare is 1 in a frame.
	wholeShare = 1<<16 - 1
)

// Pace is the least time between a registrar's turns while frames come thick and fast, as when every dispatcher hurries a flood's
// refusals. A wake-up costs it as much as a few hundred keys.
const Pace = time.Millisecond

// strain is a registrar's measure of its load.
type strain struct {
	// excess is the share of the reservations that reservers are asked not to send, from 0 to 1.
	excess float64

	lag     time.Duration // the sum since the last review
	meanLag time.Duration // as of then
	// frames and keys are counted since the last review. lagging counts the reviews in a row that found a standing lag.
	frames, keys, lagging int
	// reviewed is when the last review was, and worked the loop's busy time as of then.
	reviewed, worked time.Duration
	// cutAt is when the share that is taken was last cut.
	cutAt         time.Duration
	from, fromLag time.Duration // the review from which the lag's growth is measured
}

// noteLag takes the time for which a frame with so many keys has waited.
func (s *Server) noteLag(now, lag time.Duration, keys int) {
	t := &s.strain
	t.lag, t.frames, t.keys = t.lag+lag, t.frames+1, t.keys+keys
	loop, metered := s.env.(node.BusyMeter)
	if !metered || now-t.reviewed < reviewEvery {
		return
	}
	lag, worked, taken := t.lag/time.Duration(t.frames), loop.Worked(), 1-t.excess
	busy := float64(worked-t.worked) / float64(now-t.reviewed)
	t.lagging++
	if lag < targetLag || busy < fullShare || float64(t.keys) < minKeys*taken*float64(t.frames) {
		t.lagging, t.from, t.fromLag = 0, now, lag
		taken = min(taken*(1+regainBy+max(1-busy, 0)/regainDivisor), 1)
	} else if now-lag < t.cutAt+batchEvery { // these frames were sent before the last cut was known
		t.lagging, t.from, t.fromLag = 0, now, lag
	} else if t.lagging >= minLaggingReviews {
		growth := float64(lag-t.fromLag) / float64(now-t.from)
		taken = max(taken*min(max(1-growth-float64(lag)/float64(drainIn), deepestCut), 1), leastTaken)
		t.cutAt = now
	}
	if t.excess == 0 && taken < 1 {
		s.warn(now, "this registrar is short of CPU")
	}
	t.excess, t.meanLag, t.lag, t.frames, t.keys, t.reviewed, t.worked = 1-taken, lag, 0, 0, 0, now, worked
}

// restAfter returns how long a copy waits after a piece that took so long. It gives way to votes that lag, until it takes a third of the
// time. Otherwise it would keep the loop full however many reservations were refused, and so nearly all would be.
func (t *strain) restAfter(took time.Duration) time.Duration {
	const longestRest = 2 // times the piece
	rest := min(took, downAfter) * longestRest * min(t.meanLag, targetLag) / targetLag
	return min(max(rest, pieceGap), downAfter)
}

// reviewExcess finds the least share that must be refused for a majority to take the rest.
func (c *Reserver) reviewExcess() {
	var all [MaxRegistrars]uint16
	shares := all[:0]
	for _, l := range c.links {
		if c.voting()&l.bit != 0 {
			shares = append(shares, l.standing.excess)
		}
	}
	c.excess = 0
	if len(shares) >= c.voters.majority {
		slices.Sort(shares)
		c.excess = shares[c.voters.majority-1]
	}
}

// refuse ends a reservation in this turn if it is untimely or excess, and reports whether it has. One for a client is never excess: its query
// was accepted.
func (c *Reserver) refuse(cl reservation, now time.Duration) bool {
	if c.isUntimely(&cl) {
		cl.cause = Untimely
	} else if c.excess == 0 || cl.holder&byClient != 0 || c.env.Rand().IntN(wholeShare) >= int(c.excess) {
		return false
	}
	if c.refused == nil {
		c.refused = c.newBatch()
		c.refusals.Set(now)
	}
	c.refused.add(cl)
	return true
}

// endRefused gives the refused reservations their verdicts. It runs from a timer, since no verdict may come inside
// Reserve.
func (c *Reserver) endRefused() {
	b := c.refused
	c.refused = nil
	c.sent = append(c.sent, b)
	c.settle(b)
	c.recycle(b)
}
