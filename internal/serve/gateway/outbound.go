package gateway

import (
	"cmp"
	"math"
	"slices"
	"time"

	"larkspur/internal/serve/registrar"
)

// To its caller a query is open until the answer arrives. That can wait for seconds: here, for a slow reader's window, and in
// the kernel, behind a partition. So its ID stays held until the caller's host has acknowledged the answer, and an answer whose
// hold lapses first is dropped. If this process dies, its kernel drops them all. If it stops, the registrars keep their IDs.

// A system call asks what a connection has had acknowledged: after askEvery, or sooner if askForMany answers share it.
const askEvery, askForMany = 400 * time.Millisecond, 16

// outbound is a front's answers that have holders, and have yet to arrive.
type outbound struct {
	unsent   []*Job
	sent     []*conn // those whose unacknowledged is set
	spare    []*unacknowledged
	done     []Holder
	lastDone int // how many the last review returned
}

// unacknowledged is the answers that one connection's socket has taken.
type unacknowledged struct {
	answers []sentAnswer  // oldest first
	askAt   time.Duration // 0 until its first review
}

// sentAnswer has arrived once its connection has reached its mark.
type sentAnswer struct {
	Holder
	mark int64
	seen time.Duration // when a review first found that it had not, or 0
}

// stalledMark stands for the mark of an answer that the socket has yet to take.
const stalledMark = math.MaxInt64

// outlastsWindow reports whether the job's caller may wait for longer than the ID window.
func (j *Job) outlastsWindow() bool { return 2*j.Query.Deadline > registrar.Window }

func (o *outbound) empty() bool { return len(o.unsent)+len(o.sent)+len(o.done) == 0 }

// add takes a job whose answer is about to be written.
func (o *outbound) add(j *Job) {
	switch {
	case j.holder == nil:
	case !j.result.Outcome.IsResponse():
		o.done, j.holder = append(o.done, j.holder), nil
	default:
		j.conn.served.AwaitDelivery(registrar.LongestSilence * 5 / 6) // the rest is slack for the kernel's timers
		j.waitsAt, o.unsent = len(o.unsent), append(o.unsent, j)
	}
}

// left takes a job whose answer the socket has taken, or never will.
func (o *outbound) left(j *Job) {
	last := len(o.unsent) - 1
	o.unsent[j.waitsAt], o.unsent[last].waitsAt = o.unsent[last], j.waitsAt
	o.unsent[last], o.unsent = nil, o.unsent[:last]
	u := j.conn.unacknowledged
	if u == nil {
		if n := len(o.spare); n > 0 {
			u, o.spare = o.spare[n-1], o.spare[:n-1]
		} else {
			u = new(unacknowledged)
		}
		j.conn.unacknowledged, o.sent = u, append(o.sent, j.conn)
	}
	mark := j.conn.served.Mark()
	if j.conn.served.Stalled() {
		mark = stalledMark
	}
	u.answers = append(u.answers, sentAnswer{Holder: j.holder, mark: mark})
}

// review drops the answers whose holds have lapsed, and returns the holders that are no longer needed. It runs before a turn's
// writes, so after a pause nothing leaves first.
func (o *outbound) review(now time.Duration) (done []Holder) {
	for i := len(o.unsent) - 1; i >= 0; i = min(i, len(o.unsent)) - 1 {
		// Cancelling spares the connection's other calls, but doesn't reach what has been framed already.
		if j := o.unsent[i]; now > j.holder.Until() {
			j.conn.served.Abort()
		} else if now > j.holder.Until()-3*lookEvery {
			j.request.caller.cancel()
		}
	}
	done, o.done = append(make([]Holder, 0, o.lastDone+o.lastDone/4), o.done...), nil
	o.sent = slices.DeleteFunc(o.sent, func(c *conn) (settled bool) {
		u := c.unacknowledged
		u.askAt = cmp.Or(u.askAt, now+askEvery)
		if now < u.askAt && len(u.answers) < askForMany && !lapsedBy(u.answers, now) {
			return false
		}
		done, u.askAt = u.review(c, now, done), now+askEvery
		if len(u.answers) > 0 {
			return false
		}
		c.unacknowledged, u.askAt, o.spare = nil, 0, append(o.spare, u)
		return true
	})
	o.lastDone = len(done)
	return done
}

// review moves to done the holders whose answers have arrived, or never will.
func (u *unacknowledged) review(c *conn, now time.Duration, done []Holder) []Holder {
	reached := int64(stalledMark)
	if !c.served.Socket().Closed() {
		reached = c.served.Reached()
	}
	kept := u.answers[:0]
	for _, a := range u.answers {
		if a.mark == stalledMark && !c.served.Stalled() {
			a.mark = c.served.Mark()
		}
		if a.mark <= reached {
			done = append(done, a.Holder)
			continue
		}
		a.seen = cmp.Or(a.seen, now)
		kept = append(kept, a)
		// One that has only just been seen may be waiting for no more than a delayed acknowledgement. That excuse ends soon after
		// the lapse, so a process that wakes only for one turn still drops it.
		if until := a.Until(); now > until+2*askEvery || (now > until && now-a.seen >= askEvery) {
			c.served.Abort()
		}
	}
	clear(u.answers[len(kept):])
	u.answers = kept
	return done
}

func lapsedBy(answers []sentAnswer, at time.Duration) bool {
	return slices.ContainsFunc(answers, func(a sentAnswer) bool { return at > a.Until() })
}

func (c *call) cancel() { c.exchange.Cancel() }
