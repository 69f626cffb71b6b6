package dispatch_test

import (
	"fmt"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/dispatch"
	"larkspur/internal/serve/route"
)

// kindPart stands for a read that ends inside a frame, which virtual connections never have.
const kindPart = 255

// slowEnv sends 100 kB a second on each connection that it dials.
type slowEnv struct{ node.Env }

func (e slowEnv) Dial(addr string, role node.Role, h node.Handler) node.Conn {
	return throttle(e, e.Env.Dial(addr, role, h))
}

type partHandler struct{ node.Handler }

func (h partHandler) Frame(c node.Conn, kind byte, body []byte) {
	if kind != kindPart {
		h.Handler.Frame(c, kind, body)
	} else if r, ok := h.Handler.(node.Receiver); ok {
		r.Receiving(c)
	}
}

type slowFrame struct {
	kind byte
	body []byte
	left int
}

type slowConn struct {
	node.Conn
	queue []slowFrame
}

const bytesPerStep = 1000

func throttle(env node.Env, conn node.Conn) node.Conn {
	c := &slowConn{Conn: conn}
	node.Every(env, 10*ms, func() {
		for ; len(c.queue) > 0; c.queue = c.queue[1:] {
			f := &c.queue[0]
			f.left -= bytesPerStep
			if f.left > 0 {
				conn.Reserve(kindPart, 0, 0)
				return
			}
			copy(conn.Reserve(f.kind, len(f.body), 0), f.body)
		}
	})
	return c
}

func (c *slowConn) Reserve(kind byte, size int, hold time.Duration) []byte {
	if len(c.queue) == 0 && size <= bytesPerStep {
		return c.Conn.Reserve(kind, size, hold)
	}
	c.queue = append(c.queue, slowFrame{kind, make([]byte, size), size})
	return c.queue[len(c.queue)-1].body
}

// withASlowClient returns a rig with two clients, of which x has a slow link.
func withASlowClient(t *testing.T) (r *rig, table outcomes, x, y *sender) {
	r, table = newCells(t, 1, "a", "b"), outcomes{}
	r.nodes["a"].Kill()
	env := r.start(node.Dispatcher, "a")
	_, err := dispatch.New(slowListener{env}, dispatch.Options{Listen: r.dispatchers["a"].Addr(), Controllers: []string{"127.0.0.1:7000"}})
	must(t, err)
	for seat := range 2 {
		r.addMachine(r.snapshot.Catalog.Types[0], seat)
	}
	r.connect()
	x, y = &sender{Node: r.start(node.Client, "x")}, r.sender("y", table)
	x.router = route.New(slowEnv{x}, route.Options{
		Seeds: []string{r.dispatchers["a"].Addr()}, Done: func(res *route.Result) { table[x.ids[res.Handle]] = append(table[x.ids[res.Handle]], *res) },
	})
	r.world.RunFor(time.Second)
	return r, table, x, y
}

// upload sends "a" a query with so many kB of rows, of which 100 take a second.
func (s *sender) upload(id string, kB int) {
	s.post(id, time.Minute, "a", func(q *route.Query) {
		q.Rows = wire.Rows{Count: kB / 4, Format: wire.Format{IDBytes: 4, Features: 999}, IDs: make([]byte, kB), Features: make([]byte, kB*999)}
	})
}

func TestABacklogOnASlowLinkKeepsItsIDs(t *testing.T) {
	r, table, x, _ := withASlowClient(t)
	for i := range 10 {
		x.upload(fmt.Sprint("q", i), 100)
	}
	r.world.RunFor(15 * time.Second)
	for _, id := range x.ids {
		expectKinds(t, table[id], wire.Predicted)
	}
}

// The query takes 10 s to reach the dispatcher, which is longer than an ID is remembered.
func TestASlowUploadKeepsItsConnectionAndItsID(t *testing.T) {
	r, table, x, y := withASlowClient(t)
	x.upload("large", 1000)
	x.send(time.Second, "small", time.Minute, "a")
	y.send(9*time.Second, "large", time.Minute, "b")
	r.world.RunFor(2 * time.Second)
	expectKinds(t, table["small"], wire.Predicted)
	r.world.RunFor(10 * time.Second)
	expectKinds(t, table["large"], wire.Duplicate, wire.Predicted)
}

// slowListener turns each kindPart that it gets into Receiving.
type slowListener struct{ node.Env }

func (e slowListener) Listen(addr string, accept func(node.Conn) node.Handler) (string, error) {
	return e.Env.Listen(addr, func(c node.Conn) node.Handler { return partHandler{accept(c)} })
}
