package ingress

import (
	"slices"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/node/prefetch"
	"larkspur/internal/base/wire"
)

// A reply with time to spare is held to share a write with others to the same peer, since a write costs more CPU than a query
// (journal/fewer-writes.md). It is held for min(maxHold, spare / holdDivisor), where ConnCall.Ready gives spare.
const (
	maxHold     = 12 * time.Millisecond
	holdDivisor = 8
)

// outbox holds the replies that wait to share a write. They wait here and not in the connection, which after a pause would
// write them out to a client that has ended their queries itself.
type outbox struct {
	conns []*Conn // those with replies waiting
	// next is the earliest replies.by, or node.Never. timer only makes sure that there is a turn by then.
	next     time.Duration
	timer    node.Timer
	refusals bool       // some are among them
	writing  wire.Reply // reused, so that a reply allocates nothing
}

// replies are one connection's.
type replies struct {
	owed    int        // queries whose outcomes are not yet settled
	waiting []*Request // held until by
	by      time.Duration
	last    time.Duration // when the latest was ready
	gap     time.Duration // the mean time between them
}

// queueReply takes a query whose outcome is settled, and whose reply has that much time to spare.
func (c *Conn) queueReply(now time.Duration, r *Request, spare time.Duration) {
	box, own := &c.stage.outbox, &c.replies
	own.owed--
	box.refusals = box.refusals || r.query.outcome == wire.Overloaded || r.bundle != nil
	by := now + c.hold(now, spare/holdDivisor)
	if len(own.waiting) == 0 {
		box.conns, own.by = append(box.conns, c), by
	}
	own.waiting, own.by = append(own.waiting, r), min(own.by, by)
	if by < box.next {
		box.next = by
		if by > now {
			box.timer.Set(by)
		}
	}
}

// hold returns how long a reply waits to share a write, if it may wait for that long.
func (c *Conn) hold(now, longest time.Duration) time.Duration {
	own := &c.replies
	own.gap += (min(now-own.last, holdDivisor*maxHold) - own.gap) / 16
	own.last = now
	// Replies that come far apart would share no write. A caller with nothing else open may be waiting on this one to send
	// its next query. So may any caller behind a gateway, whose replies therefore wait only if that is likely to save a write.
	savesNoWrite := own.gap > maxHold || (c.fromDispatcher && own.gap > longest)
	if savesNoWrite || own.owed == 0 {
		return 0
	}
	return max(0, min(maxHold, longest))
}

// WriteRefusals is WriteReplies, if any refusal waits. Those are due at once, so they should leave before a turn's batches.
func (s *Stage) WriteRefusals() {
	if s.outbox.refusals {
		s.WriteReplies()
	}
}

// WriteReplies writes the replies that are due. It must be the last thing in each turn, so that the time at which it checks the
// holds is as near the write as can be.
func (s *Stage) WriteReplies() {
	box := &s.outbox
	if box.next == node.Never {
		return
	}
	now := s.env.Now()
	if now < box.next {
		return
	}
	waiting := box.conns[:0]
	box.next, box.refusals = node.Never, false
	for _, c := range box.conns {
		// If some other frame is about to cause a write, the replies go with it.
		if c.replies.by > now && c.conn.Pending() == 0 {
			waiting, box.next = append(waiting, c), min(box.next, c.replies.by)
			continue
		}
		c.writeReplies(now)
		now = s.env.Now()
	}
	box.conns = waiting
	box.timer.Set(box.next)
}

func (c *Conn) writeReplies(now time.Duration) {
	due := c.replies.waiting
	for _, r := range due {
		prefetch.Value(r)
	}
	for _, r := range due {
		if r.bundle == nil {
			r.call.Expect()
		}
	}
	for _, r := range due {
		if r.bundle == nil {
			r.query.Check(now)
		} else {
			r.bundle.check(now)
		}
	}
	if !c.closed && !c.fromDispatcher && slices.ContainsFunc(due, func(r *Request) bool { return r.tooLateToRespond(now) }) {
		c.cell.Close()
	}
	for _, r := range due {
		if r.bundle == nil {
			r.write(now)
		} else {
			r.bundle.write(now)
		}
	}
	c.replies.waiting = due[:0]
	c.won.Flush(c.conn)
	node.Flush(c.conn)
}
