package oipbackend

import (
	"cmp"
	"sync"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/worker"
)

// Only a check of the namesake after a batch shows which weights scored it. No catalog allows for that call, so it is made
// only as far as it makes no answer late.
const (
	// An answer waits for a check only if it has checkSlack times as long to spare.
	checkSlack = 10
	// Such checks take one part in checkShare of the time, and at most checkBurst at once.
	checkShare, checkBurst = 50, 100 * time.Millisecond
	// Where batches bring none, a routine check takes one part in routineShare of the time, and comes at most every idleAfter.
	routineShare = 500
)

// nameChecks rations the checks. It is safe for concurrent use.
type nameChecks struct {
	mu       sync.Mutex
	made     int
	quickest time.Duration // 0 before the first
	latest   time.Time
	paidAt   time.Time // when those so far are within their share
}

// takes is how long a check takes. The first few may all have met a stall, which would put the next one off for many minutes.
func (c *nameChecks) takes(profile *catalog.Type) time.Duration {
	if profiled := profile.Time(1, 1); c.made < timings {
		return min(cmp.Or(c.quickest, profiled), profiled)
	}
	return c.quickest
}

// affordable reports whether an answer that is due then may wait for a check.
func (c *nameChecks) affordable(now, due time.Time, profile *catalog.Type) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return due.Sub(now) > checkSlack*c.takes(profile) && c.paidAt.Sub(now) < checkShare*checkBurst
}

// overdue reports whether it is time for a routine check.
func (c *nameChecks) overdue(now time.Time, profile *catalog.Type) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.latest.IsZero() { // the machine has just joined
		c.latest = now
	}
	return now.Sub(c.latest) >= max(idleAfter, routineShare*c.takes(profile))
}

// note counts a check for as long as the quickest took, since a stall of the host is no cost of it.
func (c *nameChecks) note(now time.Time, took time.Duration, profile *catalog.Type) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.made, c.quickest, c.latest = c.made+1, min(cmp.Or(c.quickest, took), took), now
	c.paidAt = now.Add(max(0, c.paidAt.Sub(now)) + checkShare*c.takes(profile))
}

// nameBatch sets the naming of a job that has just been scored.
func (b *backend) nameBatch(j *worker.Job, due time.Time) {
	j.Naming = b.model.naming()
	weighed := j.MayBeShared() && b.model.Divides()
	if b.model.hasNameToLose() && !weighed && b.checks.affordable(time.Now(), due, b.profile) {
		j.Naming = b.checkName()
	}
}

func (b *backend) checkName() wire.Naming {
	ctx, cancel := withPatience(b.calls, batchDeadline(b.profile, 1))
	defer cancel()
	began := time.Now()
	naming := b.model.checkName(ctx)
	b.checks.note(time.Now(), time.Since(began), b.profile)
	return naming
}
