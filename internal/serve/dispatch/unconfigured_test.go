package dispatch_test

import (
	"bytes"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/dispatch"
	"larkspur/lab/hollow"
	"larkspur/lab/virtual"
)

// hastyGateway sends one query as soon as it has connected. A router would wait for the dispatcher's status.
type hastyGateway struct {
	t       *testing.T
	env     node.Env
	query   wire.Query
	replies []wire.Outcome
}

func (g *hastyGateway) Opened(c node.Conn) {
	(&wire.Ping{Now: g.env.Now()}).Send(c)
	g.query.Due = g.env.Now()
	g.query.Send(c, 0)
}

func (g *hastyGateway) Frame(_ node.Conn, kind byte, body []byte) {
	if kind == wire.KindReply {
		var r wire.Reply
		must(g.t, r.Parse(body))
		g.replies = append(g.replies, r.Outcome)
	}
}

func (g *hastyGateway) Closed(_ node.Conn, err error) { g.t.Errorf("the dispatcher hung up: %v", err) }

func TestAQueryWithASenderIsTurnedAwayBeforeTheFirstSnapshot(t *testing.T) {
	t.Parallel()
	world := virtual.NewWorld(1)
	d, err := dispatch.New(world.Start(node.Peer{Role: node.Dispatcher, Name: "a"}),
		dispatch.Options{Listen: "127.0.0.1:7100", Controllers: []string{"127.0.0.1:7000"}, CheckFormat: hollow.CheckFormat})
	must(t, err)
	g := &hastyGateway{
		t: t, env: world.Start(node.Peer{Role: node.Dispatcher, Name: "gateway"}),
		query: wire.Query{Tag: 1, Deadline: deadline, Reserved: true, Sender: 7, Rows: wire.Rows{Count: 1}},
	}
	g.env.Dial(d.Addr(), node.Dispatcher, g)
	world.RunFor(100 * time.Millisecond)
	if len(g.replies) != 1 || g.replies[0] != wire.Unavailable {
		t.Errorf("the replies are %v, and should be one that says %v", g.replies, wire.Unavailable)
	}
}

// babbler sends a frame of one kind as soon as it has connected.
type babbler struct {
	kind byte
	body []byte
}

func (b babbler) Opened(c node.Conn)          { copy(c.Reserve(b.kind, len(b.body), 0), b.body) }
func (babbler) Frame(node.Conn, byte, []byte) {}
func (babbler) Closed(node.Conn, error)       {}

func TestADispatcherWithNoConfigurationTakesAnyFrameAndStops(t *testing.T) {
	t.Parallel()
	world := virtual.NewWorld(1)
	d, err := dispatch.New(world.Start(node.Peer{Role: node.Dispatcher, Name: "a"}),
		dispatch.Options{Listen: "127.0.0.1:7100", Controllers: []string{"127.0.0.1:7000"}})
	must(t, err)
	for _, role := range []node.Role{node.Client, node.Dispatcher, node.Worker, node.Operator} {
		env := world.Start(node.Peer{Role: role, Name: "peer"})
		for kind := range byte(128) {
			for size := range 64 {
				env.Dial(d.Addr(), node.Dispatcher, babbler{kind, bytes.Repeat([]byte{byte(size % 2)}, size)})
			}
			env.Dial(d.Addr(), node.Dispatcher, babbler{kind, []byte("{}")})
		}
	}
	world.RunFor(time.Second)
	stopped := false
	d.Stop(func() { stopped = true })
	world.RunFor(3 * time.Second)
	if !stopped {
		t.Error("it hasn't stopped")
	}
}
