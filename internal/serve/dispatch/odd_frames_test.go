package dispatch_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
	"larkspur/lab/long"
)

// garbler is a client's Env on which some frames are damaged, as they are written and as they are read.
type garbler struct {
	node.Env
	random *rand.Rand
	oneIn  int
	unsent [][]byte // this turn's frames, each after its kind
	conns  []node.Conn
}

func (g *garbler) garble(kind byte, body []byte) (byte, []byte) {
	body = bytes.Clone(body)
	at := g.random.IntN(len(body) + 1)
	switch g.random.IntN(5 * g.oneIn) {
	case 0:
		kind = byte(g.random.IntN(80))
	case 1:
		body = body[:at]
	case 2:
		copy(body[at:], []byte{oneOf[byte](g.random, 0, 1, '0', '9', '-', 0x80, 0xff)})
	case 3, 4:
		extreme := oneOf[uint64](g.random, 0, 1, math.MaxInt64, math.MaxInt64+1, math.MaxUint64, g.random.Uint64()>>g.random.IntN(64))
		copy(body[at&^3:], binary.LittleEndian.AppendUint64(nil, extreme))
	}
	return kind, body
}

func (g *garbler) Dial(addr string, role node.Role, h node.Handler) node.Conn {
	c := &garbled{garbler: g, handler: h}
	c.Conn = g.Env.Dial(addr, role, c)
	return c
}

func (g *garbler) flush() {
	for i, frame := range g.unsent {
		kind, body := g.garble(frame[0], frame[1:])
		copy(g.conns[i].Reserve(kind, len(body), 0), body)
	}
	g.unsent, g.conns = nil, nil
}

type garbled struct {
	node.Conn
	garbler *garbler
	handler node.Handler
}

func (c *garbled) Reserve(kind byte, size int, _ time.Duration) []byte {
	g, frame := c.garbler, append([]byte{kind}, make([]byte, size)...)
	g.unsent, g.conns = append(g.unsent, frame), append(g.conns, c.Conn)
	return frame[1:]
}

func (c *garbled) Opened(node.Conn)              { c.handler.Opened(c) }
func (c *garbled) Closed(_ node.Conn, err error) { c.handler.Closed(c, err) }
func (c *garbled) Frame(_ node.Conn, kind byte, body []byte) {
	kind, body = c.garbler.garble(kind, body)
	c.handler.Frame(c, kind, body)
}

// A client and a dispatcher's router each send and read damaged frames. No role may panic, and a sound client is still served.
func TestDamagedFramesStopNoDispatcherOrClient(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for seed := range episodeSeeds(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r, random := newRig(t, few), rand.New(rand.NewPCG(seed, 0))
			for _, role := range []node.Role{node.Client, node.Dispatcher} {
				r.sendDamaged(&garbler{Env: r.start(role, "odd "+string(role)), random: random, oneIn: oneOf(random, 3, 10, 40)})
			}
			r.world.RunFor(3 * time.Second)
			r.nodes["a"].Pause() // so that the routers reserve IDs themselves
			r.world.RunFor(time.Second)
			r.nodes["a"].Resume()
			r.world.RunFor(6 * time.Second)
			r.nodes["odd client"].Kill()
			r.nodes["odd dispatcher"].Kill()
			table := outcomes{}
			r.sender("x", table).send(3*time.Second, "sound", deadline, "")
			r.world.RunFor(4 * time.Second)
			expectKinds(t, table["sound"], wire.Predicted)
		})
	}
}

func (r *rig) sendDamaged(g *garbler) {
	g.EachTurn(g.flush)
	var router *route.Router
	router = route.New(g, route.Options{Seeds: []string{r.dispatchers["a"].Addr()}, Done: func(res *route.Result) {
		if h := router.Hold(res); h != nil {
			g.NewTimer(h.Release).Set(g.Now() + oneOf(g.random, 0, 3*time.Second))
		}
	}})
	node.Every(g, 5*ms, func() {
		q, _ := route.Pack(fmt.Sprint(g.random.IntN(3000)), 1, []uint64{1, 2, 3}, nil, oneOf(g.random, deadline, time.Minute))
		q.Due, q.Reserved = g.Now(), g.Self().Role == node.Dispatcher && g.random.IntN(2) == 0
		router.Send(&q)
	})
}
