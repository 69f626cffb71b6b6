package gateway

import (
	"sync/atomic"
	"time"

	"larkspur/internal/serve/gateway/debt"
)

// A gateway sheds the queries that it has no CPU for: it refuses them as overloaded, without decoding their tensors.
//
// One rule decides, for each front and for the backend's loop. An admitted query adds its work to its tenant's debt, and each turn
// in which the loop keeps up writes off a turn's work. A query is shed if the debt is at its limit; see package debt. So a flood
// can't make the turns long, its refusals leave at once, and the shedding ends with its cause. journal/overload.md has the runs.
const (
	// A turn's work is 1/turnDivisor of the usual deadline. A refusal waits for about four turns, which must fit in a quarter of it.
	turnDivisor = 40
	// The limit of the debt is 1/burstDivisor of the usual deadline, which takes the burst after a stall.
	burstDivisor = 4
	// A loop is behind once queries wait for it for 1/waitDivisor of their deadline.
	waitDivisor = 15
	// overdueDivisor has such a refusal reach its client within a quarter of the deadline, which promise 2 calls at once.
	overdueDivisor = 6
	// A shorter deadline counts as minDeadline, for these spans must cover the turns that a query waits for anyway.
	minDeadline = 45 * time.Millisecond
)

// A refusal as overloaded must win its ID, so it takes up to half of an answer's CPU. A front therefore gives only
// shedsPerQuery of them for the work of each small query that it admits, which is enough for three times the rating. Further
// calls are turned away as unavailable, on their headers alone.
const (
	shedsPerQuery = 2
	// maxSheds are saved up, for the burst after a stall.
	maxSheds = 4096
)

// backlog is the backend's side of the rule. But for the review of its floods, it is safe on any goroutine.
type backlog struct {
	debts  debt.Book
	work   atomic.Int64 // of the queries that have been decoded and not yet sent on, in nanoseconds
	floods floods
}

// join counts a job, until its leave.
func (b *backlog) join(j *Job, usual time.Duration) {
	j.backlog, j.work = b, byUrgency(workOf(&j.Query.Rows), j.Query.Deadline, usual)
	b.work.Add(int64(j.work))
	b.debts.Charge(j.tenant, j.work)
}

// leave does nothing to a job that isn't counted.
func (j *Job) leave() {
	if j.backlog != nil {
		j.backlog.work.Add(-int64(j.work))
		j.backlog = nil
	}
}

// endTurn follows each of the backend's turns. It reports whether the next should come at once.
func (b *backlog) endTurn(now, usual time.Duration) (hurry bool) {
	growth := usual/turnDivisor - maxTurnWork // of the queue, in a turn that writes off a whole turn's work
	if time.Duration(b.work.Load())+growth > usual/waitDivisor {
		b.debts.WriteOff(now, maxTurnWork*7/8) // less than it sends on, so the queue drains
		return false
	}
	return b.debts.WriteOff(now, usual/turnDivisor) > usual/turnDivisor
}

// isOverdue reports whether an admitted job should be shed after all: it has waited for 1/overdueDivisor of its deadline, and its
// tenant is deep in debt. Sent late, it would need a short batch of its own, whose write would make the next ones late too.
func (f *forwarder) isOverdue(j *Job, now time.Duration) bool {
	waited := j.lag + now - j.started
	return waited > j.Query.Deadline/overdueDivisor && f.backlog.isDeepInDebt(j.tenant, f.usual)
}

// usualDeadline is what the rule's spans are measured in.
func (s *State) usualDeadline() time.Duration { return max(s.Deadline, minDeadline) }

// hasRoom reports whether there is CPU for the tenant's next query. A tenant that has none has none for the rest of the
// turn, which spares a flood the lock that all fronts share.
func (f *front) hasRoom(t *tenant) bool {
	if f.full == t {
		return false
	}
	usual := f.g.state.Load().usualDeadline()
	if f.debts.HasRoom(t, usual/burstDivisor) && f.g.forwarder.backlog.hasRoom(t, usual) {
		return true
	}
	f.full = t
	return false
}

// turnsAway reports whether the tenant's next query should be refused before its body is read. If not, sheds follows.
func (c *conn) turnsAway(t *tenant) bool { return c.front.shedsLeft <= 0 && c.sheds(t, 0) }

// sheds reports whether the tenant's query should be refused, and counts it if so. That many of its bytes have been read.
func (c *conn) sheds(t *tenant, size int64) bool {
	f := c.front
	if !c.isStale(t) && f.hasRoom(t) {
		return false
	}
	f.shedsLeft = max(f.shedsLeft-1, -maxSheds)
	f.g.forwarder.backlog.noteShed(t)
	c.noteRefusal(t, size)
	return true
}

// charge adds an admitted query, with that deadline, to its tenant's debt.
func (c *conn) charge(t *tenant, work, deadline time.Duration) {
	f := c.front
	usual := f.g.state.Load().usualDeadline()
	f.shedsLeft = min(f.shedsLeft+shedsPerQuery*float64(work)/float64(smallQueryWork), maxSheds)
	owed := byUrgency(work, deadline, usual)
	f.debts.Charge(t, owed)
	if deadline > usual {
		if f.excused == nil {
			f.excused = map[*tenant]time.Duration{}
		}
		f.excused[t] += work - owed
	}
	c.earn(work)
	c.flooding.refused, c.flooding.standing = nil, min(c.flooding.standing+1, fullStanding)
	if c.isBacklogged() {
		f.debts.Behind(t, f.loop.Now()+usual/waitDivisor)
	}
}

// hasHadItsTurn reports whether the tenant's patient queries have taken a turn's work in this turn. They add little to its debt, but
// decoding them holds up the front as long as any others.
func (f *front) hasHadItsTurn(t *tenant) bool {
	return len(f.excused) > 0 && f.excused[t] > f.g.state.Load().usualDeadline()/turnDivisor
}

// noteWait follows a job's decoding. If the job has waited for that too long, in its socket or for a decoder, the front is behind
// for about as long as that queue needs to drain.
func (f *front) noteWait(j *Job, waited, now time.Duration) {
	allowed := max(j.Query.Deadline, f.g.state.Load().usualDeadline()) / waitDivisor
	if j.Shed == nil && waited > allowed {
		f.debts.Behind(j.tenant, now+min(waited-allowed, allowed))
	}
}

// writeOff runs at the end of each of the front's turns. The front goes on turning while anything is owed.
func (f *front) writeOff() {
	now, turnWork := f.loop.Now(), f.g.state.Load().usualDeadline()/turnDivisor
	f.full = nil
	clear(f.excused)
	owed := f.debts.WriteOff(now, turnWork)
	if f.refusing.WriteOff(now, turnWork)+owed > 0 {
		f.nextTurn.Set(now + frontPace)
	}
	if owed > turnWork {
		f.loop.Hurry()
	}
}
