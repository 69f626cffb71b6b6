package dispatch_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
	"larkspur/lab/cut"
	"larkspur/lab/machine"
	"larkspur/lab/virtual"
)

// The peak, as it is laid out on separate hosts: a sixteenth of its pool and of its rating for each cell.
const (
	cellQPS              = 18_750
	workerHosts, clients = 18, 32
	loadHosts            = 8
	bucket               = 100 * time.Millisecond
)

var cellPool = map[string]int{"accel": 25, "mid": 21, "small": 187}

// hosts is a cluster whose nodes share hosts, under load at its rating.
type hosts struct {
	*rig
	all    map[string]*host
	counts []counts // by when a query was due, or a batch or handshake was made
}

type counts struct{ queries, missed, local, batches, handshakes int }

// host is some nodes and the one tunnel that carries their frames, in order.
type host struct {
	*hosts
	nodes      []*virtual.Node
	perFrame   time.Duration // the tunnel's processor time; 0 if it has plenty
	delay      time.Duration // each way
	busyUntil  time.Duration
	batches    int
	heartbeats int
}

func newHosts(t *testing.T, seed uint64, cells int, load float64) *hosts {
	t.Helper()
	var names []string
	for i := range cells {
		names = append(names, fmt.Sprint("d", i))
	}
	h := &hosts{rig: newCells(t, seed, names...), all: map[string]*host{}, counts: make([]counts, 2*time.Minute/bucket)}
	for i, name := range names {
		h.nodes[name].SetPace(time.Duration(1+i%2) * 500 * time.Microsecond)
		h.place(name, h.nodes[name])
	}
	for i := range h.snapshot.Registrars {
		h.place(fmt.Sprint("r", i), h.nodes[fmt.Sprint("r", i)])
	}
	random := rand.New(rand.NewPCG(seed, 1))
	for _, kind := range h.snapshot.Catalog.Types {
		for seat := range cells * cellPool[kind.Name] {
			name := fmt.Sprint(kind.Name, "-", seat)
			env := h.place(fmt.Sprint("w", random.IntN(workerHosts)), h.start(node.Worker, name))
			machine.New(env, machine.Spec{Name: name, Type: kind, Seat: seat, Membership: h.snapshot.Membership, Seed: seed})
		}
	}
	harmonic := 0.0
	for i := range clients {
		harmonic += 1 / float64(i+1)
	}
	for i := range clients {
		env := h.place(fmt.Sprint("g", i%loadHosts), h.start(node.Client, fmt.Sprint("client-", i)))
		env.SetPace(500 * time.Microsecond)
		h.offer(env, load*cellQPS*float64(cells)/harmonic/float64(i+1))
	}
	h.world.RunFor(3 * time.Second)
	return h
}

func (h *hosts) place(name string, n *virtual.Node) tunneled {
	if h.all[name] == nil {
		h.all[name] = &host{hosts: h}
	}
	h.all[name].nodes = append(h.all[name].nodes, n)
	return tunneled{n, h.all[name]}
}

func (h *hosts) at(t time.Duration) *counts { return &h.counts[t/bucket] }

// offer sends Poisson load from a second on. A query's handle is when it was due.
func (h *hosts) offer(env tunneled, qps float64) {
	router := route.New(env, route.Options{
		Seeds: []string{h.snapshot.Membership.Dispatchers[0].Addr},
		Stray: func(*route.Result) { h.t.Error("a second outcome") },
		Done: func(res *route.Result) {
			due := time.Duration(res.Handle)
			c := h.at(due)
			c.queries++
			if res.Outcome != wire.Predicted || h.world.Now()-due > deadline {
				c.missed++
			}
			if res.Local {
				c.local++
			}
		},
	})
	sizes, total := h.snapshot.Workload.Classes[0].Sizes, 0.0
	for _, s := range sizes {
		total += s.Weight
	}
	due := h.world.Now() + time.Second
	var timer node.Timer
	timer = env.NewTimer(func() {
		for ; due <= h.world.Now(); due += 1 + time.Duration(env.Rand().ExpFloat64()/qps*1e9) {
			i := 0
			for left := env.Rand().Float64() * total; left > sizes[i].Weight && i < len(sizes)-1; i++ {
				left -= sizes[i].Weight
			}
			rows := wire.Rows{Count: sizes[i].Products}
			router.Send(&route.Query{Handle: uint64(due), Key: env.Rand().Uint64(), Due: env.Origin() + due, Deadline: deadline, Rows: rows})
		}
		timer.Set(env.Origin() + due)
	})
	timer.Set(env.Origin() + due)
}

// sum adds up the counts between two times.
func (h *hosts) sum(from, to time.Duration) (s counts) {
	for _, c := range h.counts[from/bucket : to/bucket] {
		s = counts{s.queries + c.queries, s.missed + c.missed, s.local + c.local, s.batches + c.batches, s.handshakes + c.handshakes}
	}
	return s
}

// stall stops the host's processors or its network for a while.
func (h *host) stall(network bool, lasts time.Duration) {
	for _, n := range h.nodes {
		if network {
			n.Cut(cut.Rule{ID: 1})
		} else {
			n.Pause()
		}
	}
	h.world.RunFor(lasts)
	for _, n := range h.nodes {
		if network {
			n.Heal(1)
		} else {
			n.Resume()
		}
	}
}

// tunneled is a node whose dialed connections go through its host's tunnel.
type tunneled struct {
	*virtual.Node
	host *host
}

func (n tunneled) Dial(addr string, role node.Role, h node.Handler) node.Conn {
	c := &tunnelConn{node: n, handler: h}
	c.Conn = n.Node.Dial(addr, role, tunnelEnd{c})
	return c
}

// carry runs fn once the tunnel has got to it.
func (n tunneled) carry(fn func()) {
	h := n.host
	h.busyUntil = max(h.busyUntil, n.TrueTime()) + time.Duration(n.Rand().ExpFloat64()*float64(h.perFrame)) + 1
	n.NewTimer(fn).Set(n.Origin() + h.busyUntil + h.delay)
}

func (n tunneled) queues() bool {
	return n.host.perFrame+n.host.delay > 0 || n.host.busyUntil >= n.TrueTime()
}

type tunnelConn struct {
	node.Conn
	node    tunneled
	handler node.Handler
	closed  bool
}

func (c *tunnelConn) Close() {
	c.closed = true
	c.Conn.Close()
}

func (c *tunnelConn) Reserve(kind byte, size int, hold time.Duration) []byte {
	if !c.node.queues() {
		return c.Conn.Reserve(kind, size, hold)
	}
	body := make([]byte, size)
	c.node.carry(func() { copy(c.Conn.Reserve(kind, size, 0), body) })
	return body
}

type tunnelEnd struct{ *tunnelConn }

func (e tunnelEnd) Opened(node.Conn) {
	e.node.host.at(e.node.TrueTime()).handshakes++
	e.handler.Opened(e.tunnelConn)
}

func (e tunnelEnd) Closed(_ node.Conn, err error) { e.handler.Closed(e.tunnelConn, err) }

func (e tunnelEnd) Frame(_ node.Conn, kind byte, body []byte) {
	if h := e.node.host; kind == wire.KindBatch {
		h.batches++
		h.at(e.node.TrueTime()).batches++
	} else if kind == wire.KindHeartbeat {
		h.heartbeats++
	}
	if !e.node.queues() {
		e.handler.Frame(e.tunnelConn, kind, body)
		return
	}
	kept := bytes.Clone(body)
	e.node.carry(func() {
		if !e.closed {
			e.handler.Frame(e.tunnelConn, kind, kept)
		}
	})
}
