package match

import (
	"time"

	"larkspur/internal/catalog"
)

const (
	// assumedCredit stands in, for each slot, on a type that turns out to have a knee which its profile lacks.
	assumedCredit = 200 * time.Millisecond
	dutyMemory    = 2 * time.Second
	// A lowered share climbs back by climbRate a second to just under the duty at which the knee was met. That ceiling
	// itself rises, quickly at first, because a passing slowdown that ends during the rest looks just like a knee. Each
	// further knee slows the rise by retryBackoff, until a real one is met about once a minute.
	climbRate                              = 0.01
	firstRetry, retryBackoff, slowestRetry = 0.1, 12, 0.0005
	forgiveAfter                           = time.Minute
)

// credit mirrors a machine's credit balance from the call times that it reports, and learns where its knee really is.
type credit struct {
	slots          float64
	share, profile float64 // the sustained share: as learned, and as profiled
	ceiling, retry float64
	lowered        time.Duration // when it last had a lowered share
	full           time.Duration
	balance, at    time.Duration // with every booked call paid for, as of the latest one's start
	lastCall       time.Duration // the length of the latest call
	benched        time.Duration // no call may start before this
	// busy and span measure its recent duty, and fade together.
	busy, span, seen time.Duration
	kneeBusy         time.Duration // busy and span when it was last benched
	kneeSpan         time.Duration
}

func newCredit(t *catalog.Type, now time.Duration) credit {
	c := credit{slots: float64(t.Slots), share: t.SustainedShare(), full: assumedCredit, at: now, seen: now, benched: now}
	if t.Burst != nil {
		c.full = t.Burst.Credit
	}
	c.full *= time.Duration(t.Slots)
	c.profile, c.ceiling, c.balance = c.share, c.share, c.full
	return c
}

func (c *credit) refill() float64 { return c.share * c.slots }

func (c *credit) spend(start, takes time.Duration) {
	if start > c.at {
		c.balance, c.at = min(c.full, c.balance+scale(start-c.at, c.refill())), start
	}
	c.balance -= takes
	c.lastCall = takes
}

// restUntil keeps a guard above zero, for error in the calls still running and for a call that arrives early.
// The guard costs no throughput, since credit comes at the same rate whatever the balance.
func (c *credit) restUntil(noise float64) time.Duration {
	if c.share >= 1 {
		return c.benched
	}
	guard := min(c.full/2, c.full/10+scale(c.lastCall, 3*noise*c.slots))
	return max(c.benched, c.at+scale(guard-c.balance, 1/c.refill()))
}

// level is the balance as a share of the most that it can be.
func (c *credit) level() float64 {
	if c.share >= 1 {
		return 1
	}
	return float64(c.balance) / float64(c.full)
}

// settle corrects the balance by how much longer a call took than was paid for it.
func (c *credit) settle(extra, started, finished time.Duration) {
	c.balance = max(-c.full-c.lastCall, c.balance-extra)
	elapsed := max(0, finished-c.seen)
	c.seen += elapsed
	c.busy += finished - started
	if c.span += elapsed; c.span > dutyMemory {
		c.busy, c.span = scale(c.busy, float64(dutyMemory)/float64(c.span)), dutyMemory
	}
	if c.share < c.profile {
		c.ceiling = min(c.profile, c.ceiling+c.retry*elapsed.Seconds())
		c.share = max(c.share, min(c.ceiling, c.share+max(climbRate, c.retry)*elapsed.Seconds()))
		c.lowered = finished
	}
}

// bench rests the machine for long enough to climb from the lowest balance to the half at which throttling ends,
// even if credit comes at half the expected rate.
func (c *credit) bench(now time.Duration) {
	c.benched = now + c.lastCall + scale(c.full, 3/c.refill())
	c.kneeBusy, c.kneeSpan = c.busy, c.span
}

// lowerKnee sets the share to what would have kept the machine clear of the knee that it met.
func (c *credit) lowerKnee(now time.Duration) {
	if c.retry == 0 || now-c.lowered > forgiveAfter {
		c.retry = firstRetry
	} else {
		c.retry = max(slowestRetry, c.retry/retryBackoff)
	}
	span := c.slots * float64(max(c.kneeSpan, time.Millisecond))
	c.ceiling = 0.95 * min(c.share, max(c.share/2, float64(c.kneeBusy)/span))
	c.share = min(c.ceiling, max(c.share/2, float64(c.kneeBusy-2*c.full)/span))
	c.balance, c.at = min(c.balance, c.full/4), max(c.at, now)
	c.busy, c.span = 0, 0
}
