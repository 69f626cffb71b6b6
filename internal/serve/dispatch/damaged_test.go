package dispatch_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
	"larkspur/internal/serve/worker"
	"larkspur/lab/machine"
)

// damager is the Env of a node that damages one in so many of the frames that it writes, as a node with a bug might.
type damager struct {
	node.Env
	random *rand.Rand
	every  int
}

func damaging(env node.Env, seed uint64, every int) *damager {
	return &damager{Env: env, random: rand.New(rand.NewPCG(seed, 4)), every: every}
}

func (g *damager) Dial(addr string, role node.Role, h node.Handler) node.Conn {
	c := &damagedConn{damager: g, handler: h}
	c.Conn = g.Env.Dial(addr, role, damagedHandler{c})
	return c
}

type damagedConn struct {
	node.Conn
	damager *damager
	handler node.Handler
	last    []byte
	kind    byte
}

// Reserve first sends a damaged copy of the previous frame, now and then. This one has yet to be filled in.
func (c *damagedConn) Reserve(kind byte, size int, hold time.Duration) []byte {
	if random := c.damager.random; len(c.last) > 0 && random.IntN(c.damager.every) == 0 {
		b := c.Conn.Reserve(c.kind, len(c.last), 0)
		copy(b, c.last)
		b[random.IntN(min(len(b), 80))] = []byte{0, 1, 0x7f, 0x80, 0xff}[random.IntN(5)]
	}
	c.kind, c.last = kind, c.Conn.Reserve(kind, size, hold)
	return c.last
}

type damagedHandler struct{ c *damagedConn }

func (h damagedHandler) Opened(node.Conn) { h.c.handler.Opened(h.c) }
func (h damagedHandler) Frame(_ node.Conn, kind byte, body []byte) {
	h.c.handler.Frame(h.c, kind, body)
}
func (h damagedHandler) Closed(_ node.Conn, err error) { h.c.handler.Closed(h.c, err) }

func TestDamagedFramesStopNoDispatcher(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		r := newRig(t, map[string]int{"mid": 2})
		kind := *r.snapshot.Catalog.Type("mid")
		env := damaging(r.start(node.Worker, "damaged"), seed, 4)
		worker.New(env, worker.Options{Type: kind.Name, Seat: 2, Membership: r.snapshot.Membership, Backend: machine.NewBackend(env, kind, 1)})
		client := damaging(r.start([]node.Role{node.Client, node.Dispatcher}[seed%2], "damaged client"), seed, 4)
		router := route.New(client, route.Options{Seeds: []string{r.dispatchers["a"].Addr()}, Done: func(*route.Result) {}})
		sending := node.Every(client, 2*ms, func() {
			q, err := route.Pack(fmt.Sprint(client.Now()), 1, make([]uint64, 5), nil, deadline)
			must(t, err)
			q.Due = client.Now()
			router.Send(&q)
		})
		r.world.RunFor(5 * time.Second)
		sending.Set(node.Never)
		r.nodes["damaged"].Kill()
		r.world.RunFor(2 * time.Second)
		i := r.send(0, "sound", 20, deadline, "")
		r.world.RunFor(time.Second)
		if got := r.sent[i].result; got.Outcome != wire.Predicted {
			t.Errorf("seed %d: afterwards a query ends as %v: %s", seed, got.Outcome, got.Body)
		}
	}
}
