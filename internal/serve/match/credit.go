package match

import (
	"time"

	"larkspur/internal/base/catalog"
)

// assumedCredit is the credit for each slot of a machine that turns out to throttle though its profile says that it
// doesn't. It is a few batches' worth, as under a CPU quota.
const assumedCredit = 200 * time.Millisecond

// credit mirrors the CPU credit of a machine that can be throttled, such as a burstable instance. The machine earns credit
// at a steady rate, up to a limit, and spends it while it is busy. The point at which the balance reaches zero is its
// knee: from there it runs slowly, until the balance is back to half the limit. The dispatcher can't read the balance, so
// it computes it from batch times. Credit is measured in slot time.
type credit struct {
	// slots is how many batches the machine runs at once.
	slots       float64
	share       float64       // of the time that a slot can stay busy for ever; 1 if it never throttles
	limit       time.Duration // the most that the balance can be
	balance, at time.Duration // with every booked batch paid for, as of the latest one's start
	lastBatch   time.Duration // the expected length of that batch
}

// newCredit returns a full balance, as the profile describes it.
func newCredit(t *catalog.Type, now time.Duration) credit {
	limit := assumedCredit
	if t.Burst != nil {
		limit = t.Burst.Credit
	}
	limit *= time.Duration(t.Slots)
	return credit{slots: float64(t.Slots), share: t.SustainedShare(), limit: limit, balance: limit, at: now}
}

// income is the credit earned in each unit of time.
func (c *credit) income() float64 { return c.share * c.slots }

// spend pays for a batch when it is booked.
func (c *credit) spend(start, takes time.Duration) {
	if start > c.at {
		c.balance, c.at = min(c.limit, c.balance+Scale(start-c.at, c.income())), start
	}
	c.balance -= takes
	c.lastBatch = takes
}

// refilledAt returns when an idle machine's balance will have climbed to a guard, plus the share kept of its limit. The
// guard is a tenth of the limit plus three standard deviations of the batches that still run. It costs no throughput,
// since income is the same at any balance.
func (c *credit) refilledAt(noise, kept float64) time.Duration {
	if c.share >= 1 {
		return 0
	}
	guard := min(c.limit*3/4, min(c.limit/2, c.limit/10+Scale(c.lastBatch, 3*noise*c.slots))+Scale(c.limit, kept))
	return c.at + Scale(guard-c.balance, 1/c.income())
}

// level is the balance as a share of its limit.
func (c *credit) level() float64 {
	if c.share >= 1 {
		return 1
	}
	return float64(c.balance) / float64(c.limit)
}
