package ingress

import (
	"slices"
	"time"

	"larkspur/internal/base/wire"
)

// BundleCall is the cell's part of some kept-back queries, which are refused together.
type BundleCall interface {
	// Add checks and counts one more, as Cell.Open does. It returns why the query is refused.
	Add(now, due time.Duration, in *wire.Query) (shed []byte, err error)
	// Ready is as in ConnCall.
	Ready(now time.Duration) (spare time.Duration)
	// End says that the replies have left, and gives each query's failure, in order. It is the last call.
	End(now time.Duration, failures []Failure)
}

// bundle is the queries of a wire.Bundle. Each has a Query of its own, and so wins and holds its ID as any other does. They share
// all else: one call, one place in the outbox, and one frame for their refusals. journal/floods.md has the gain.
type bundle struct {
	// head stands for them in the outbox. It has their terms, and no ID.
	head    Request
	call    BundleCall
	members []member
	open    int // of those, with no outcome yet
}

type member struct {
	tag   uint64
	query Query
}

// bundles has the stage's memory for them.
type bundles struct {
	spare    []*bundle
	failures []Failure
	refusals wire.Refusals
}

// maxSpareBundles is enough for a flood's, in 16 MB at most.
const maxSpareBundles = 1024

func (s *bundles) get(members int) *bundle {
	b := new(bundle)
	if last := len(s.spare) - 1; last >= 0 {
		b, s.spare = s.spare[last], s.spare[:last]
	}
	b.members = slices.Grow(b.members[:0], members) // a Query must not move
	return b
}

func (s *bundles) put(b *bundle) {
	b.head.conn, b.call = nil, nil
	if len(s.spare) < maxSpareBundles {
		s.spare = append(s.spare, b)
	}
}

// takeBundle admits a frame's queries. Those that need more than a bundle keeps go one by one, as if each had come alone.
func (c *Conn) takeBundle(now time.Duration, body []byte) error {
	var frame wire.Bundle
	if err := frame.Parse(body); err != nil {
		return err
	}
	in := &c.arriving
	*in = frame.Common()
	b := c.openBundle(now, in, frame.Len())
	for i := range frame.Len() {
		frame.Read(i, in)
		alone := b == nil || c.stage.Log.Samples(in.Key, &in.Digest)
		var err error
		if alone {
			err = c.admit(now, in)
		} else {
			err = b.admit(now, in)
		}
		if err != nil {
			c.turnAway(in, err)
		}
		if alone { // the cell may have changed it
			*in = frame.Common()
		}
	}
	*in = wire.Query{}
	if b != nil {
		c.stage.reserver.Hurry()
		b.Respond(now)
	}
	return nil
}

// openBundle returns nil if queries like that one must go one by one. The bundle stays open until one more call of Respond than it has members.
func (c *Conn) openBundle(now time.Duration, common *wire.Query, members int) *bundle {
	head := Request{conn: c}
	head.query.Terms = Terms{Due: c.dueOf(now, common), Deadline: common.Deadline, Back: common.Back.Within(common.Deadline)}
	if !c.KnowsClock() || c.stage.reserver == nil || c.fromDispatcher || head.outlastsHold() {
		return nil
	}
	common.Back = head.query.Back
	call := c.cell.OpenBundle(common)
	if call == nil {
		return nil
	}
	b := c.stage.bundles.get(members)
	b.head.conn, b.head.bundle, b.head.query.Terms, b.call, b.open = c, b, head.query.Terms, call, 1
	b.head.query.outcome = wire.Unavailable // until one of them has a response
	c.replies.owed++
	return b
}

func (b *bundle) admit(now time.Duration, in *wire.Query) error {
	c, terms := b.head.conn, &b.head.query.Terms
	shed, err := b.call.Add(now, terms.Due, in)
	if err != nil {
		return err
	}
	terms.Shed = shed
	b.members = b.members[:len(b.members)+1]
	m := &b.members[len(b.members)-1]
	m.tag = in.Tag
	m.query.Open(*terms, b, refused{})
	m.query.stage, m.query.ended, m.query.outcome = c.stage, true, wire.Overloaded
	if in.NeedsID() {
		b.open++
		c.stage.reserve(&m.query, &ID{Request: c.request(in.Key, in.Digest, in.Attempt, in.Sent, b.head.reserveBy(now))})
	}
	return nil
}

// refused is the Call of a member, which has ended before it is admitted.
type refused struct{}

func (refused) Start(time.Duration)           {}
func (refused) Defer(time.Duration)           {}
func (refused) Refuse(time.Duration)          {}
func (refused) Cancel(time.Duration, Failure) {}

// A bundle is the Caller of all its members. Their client waits for less than a hold stands, so they need no pin.
func (*bundle) Won(bool)                     {}
func (*bundle) PinBy() (time.Duration, bool) { return 0, false }
func (*bundle) Pinned(bool) bool             { return true }

func (b *bundle) Respond(now time.Duration) {
	b.open--
	if b.open == 0 {
		b.head.conn.queueReply(now, &b.head, b.call.Ready(now))
	}
}

// check is Query.Check for every member. The head's outcome is then a response if any of theirs is.
func (b *bundle) check(now time.Duration) {
	for i := range b.members {
		if outcome := b.members[i].query.Check(now); outcome.IsResponse() {
			b.head.query.outcome = outcome
		}
	}
}

// write is as in Request.
func (b *bundle) write(now time.Duration) {
	c := b.head.conn
	s, version := &c.stage.bundles, c.stage.snapshot.Version
	s.failures, s.refusals.Version, s.refusals.Cause = s.failures[:0], version, b.head.query.Shed
	for i := range b.members {
		m := &b.members[i]
		switch why := m.query.failure; {
		case c.closed:
		case why == NoFailure:
			s.refusals.Tags.Add(m.tag)
		default:
			(&wire.Reply{Tag: m.tag, Version: version, Outcome: why.Outcome(), Body: why.Text()}).Send(c.conn, 0)
		}
		s.failures = append(s.failures, m.query.failure)
		m.query.Release()
	}
	s.refusals.Send(c.conn)
	b.call.End(now, s.failures)
	s.put(b)
}
