package route

import (
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/node/prefetch"
	"larkspur/internal/base/wire"
)

// bundler gathers a link's kept-back queries until their run is written. To the rest of the router they have been sent: if the
// connection ends first, they are lost with it like any frame in its buffer.
type bundler struct {
	wire.Bundle
	due   time.Duration
	timer node.Timer // nil until it first has a query
}

// bundle takes a query that may wait up to hold, with the times that go on the wire.
func (l *link) bundle(q *wire.Query, due, sent, hold time.Duration) {
	b := &l.kept
	if !b.Add(q, due, sent) {
		b.Send(l.conn, b.due-l.router.env.Now())
		b.Add(q, due, sent)
	}
	if hold <= 0 {
		l.sendBundle()
		return
	}
	if b.timer == nil {
		b.timer = l.router.env.NewTimer(l.sendBundle)
	}
	if at := l.router.ran + hold; b.Len() == 1 || at < b.due {
		b.due = at
		b.timer.Set(at)
	}
}

func (l *link) sendBundle() {
	if b := &l.kept; b.Len() > 0 {
		b.Send(l.conn, 0)
		if b.timer != nil {
			b.timer.Set(node.Never)
		}
	}
}

// refusals takes the answer to a bundle.
func (l *link) refusals(body []byte) error {
	var m wire.Refusals
	if err := m.Parse(body); err != nil {
		return err
	}
	for i := range m.Tags.Len() {
		prefetch.Value(l.router.open.at(int(m.Tags.Tag(i) & (MaxOpen - 1))))
	}
	reply, conn := wire.Reply{Version: m.Version, Outcome: wire.Overloaded, Body: m.Cause}, l.conn
	for i := 0; i < m.Tags.Len() && l.conn == conn; i++ { // a caller may close the router as it gets one
		reply.Tag = m.Tags.Tag(i)
		l.router.reply(l, &reply)
	}
	return nil
}
