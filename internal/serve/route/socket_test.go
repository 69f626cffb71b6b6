package route

import (
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/lab/calm"
)

// holder is a dispatcher on a real socket that answers pings, and keeps each query until it is told to reply.
type holder struct {
	membership config.Membership
	conn       node.Conn
	tags       []uint64
}

func (h *holder) Opened(c node.Conn)      { node.SendJSON(c, wire.KindMembership, h.membership) }
func (h *holder) Closed(node.Conn, error) {}

func (h *holder) Frame(c node.Conn, kind byte, b []byte) {
	if p := new(wire.Ping); kind == wire.KindPing && p.Parse(b) == nil {
		(&wire.Status{Echo: p.Now, Weight: 1}).Send(c)
	}
	if q := new(wire.Query); kind == wire.KindQuery && q.Parse(b) == nil {
		h.conn, h.tags = c, append(h.tags, q.Tag)
	}
}

func realLoop(t *testing.T, role node.Role, setUp func(*netloop.Loop)) *netloop.Loop {
	t.Helper()
	loop, err := netloop.New(netloop.Options{Self: node.Peer{Role: role, Name: "d"}})
	if err != nil {
		t.Fatal(err)
	}
	setUp(loop)
	go func() { _ = loop.Run(t.Context()) }()
	t.Cleanup(func() { <-loop.Done() })
	return loop
}

// The reply arrives after the client's turn has read its sockets, and before that turn gives up on the first query.
// It is that query's, or that of another which the hang-up would end.
func TestAReplyInTheSocketIsTheResponse(t *testing.T) {
	for answered := range uint64(2) {
		span := calm.Begin()
		got := replyAtTheLastMoment(t, answered)
		// After a stall the client may give up before the reply is written.
		if !slices.Contains(got[:], wire.Predicted) && span.Excuses(t) {
			continue
		}
		if got[answered] != wire.Predicted || got[1-answered] == wire.Predicted {
			t.Errorf("with a prediction for query %d in the socket, they ended as %v", answered, got)
		}
	}
}

func replyAtTheLastMoment(t *testing.T, answered uint64) (outcomes [2]wire.Outcome) {
	h := &holder{}
	dispatcher := realLoop(t, node.Dispatcher, func(loop *netloop.Loop) {
		addr, err := loop.Listen("127.0.0.1:0", func(node.Conn) node.Handler { return h })
		if err != nil {
			t.Fatal(err)
		}
		h.membership = config.Membership{Version: 1, Dispatchers: []config.Dispatcher{{Name: "d", Addr: addr}}}
	})
	replyNow := func() {
		written := make(chan struct{})
		dispatcher.Post(func() {
			if len(h.tags) == len(outcomes) {
				(&wire.Reply{Tag: h.tags[answered]}).Send(h.conn, 0)
				node.Flush(h.conn)
			}
			close(written)
		})
		<-written
		time.Sleep(ms) // the kernel may finish the delivery after the write has returned
	}
	const long = 400 * ms
	results := make(chan Result, 2)
	realLoop(t, node.Client, func(loop *netloop.Loop) {
		r := New(loop, Options{Seeds: []string{h.membership.Dispatchers[0].Addr}, Done: func(r *Result) { results <- *r }})
		var settling node.Timer
		settling = node.Every(loop, ms, func() {
			if now := loop.Now(); r.Settled() {
				settling.Set(node.Never)
				for handle := range uint64(2) {
					r.Send(&Query{Handle: handle, Due: now, Deadline: long, Generated: true, Rows: wire.Rows{Count: 1}})
				}
				loop.NewTimer(replyNow).Set(now + wire.GiveUpAfter(long) - 1)
			}
		})
	})
	for range outcomes {
		r := <-results
		outcomes[r.Handle] = r.Outcome
	}
	return outcomes
}
