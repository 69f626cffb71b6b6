package worker_test

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/lab/machine"
	"larkspur/lab/virtual"
)

const ms = time.Millisecond

// box takes a millisecond for each product.
var box = catalog.Type{Name: "box", Slots: 1, Curve: catalog.Curve{{Products: 1, Time: ms}, {Products: 1000, Time: 1000 * ms}}}

// cluster is one machine and some scripted dispatchers, listed in the machine's order of preference.
type cluster struct {
	*virtual.World
	membership config.Membership
	d          []*dispatcher
	node       *virtual.Node
	machine    *machine.Machine
}

func newCluster(t *testing.T, dispatchers int) *cluster {
	t.Helper()
	return newClusterOf(t, dispatchers, box)
}

func newClusterOf(t *testing.T, dispatchers int, kind catalog.Type) *cluster {
	t.Helper()
	c := &cluster{World: virtual.NewWorld(1), membership: config.Membership{Version: 1}}
	for i := range dispatchers {
		c.membership.Dispatchers = append(c.membership.Dispatchers, config.Dispatcher{Name: fmt.Sprint("d", i), Addr: fmt.Sprint("host", i, ":1")})
	}
	for _, d := range c.membership.Preference(kind.Name, 0) {
		c.d = append(c.d, c.startDispatcher(t, d))
	}
	spec := machine.Spec{Name: "m", Type: kind, Membership: c.membership}
	c.node = c.Start(node.Peer{Role: node.Worker, Name: spec.Name})
	c.machine = machine.New(c.node, spec)
	c.RunFor(20 * ms)
	return c
}

func (c *cluster) expectAt(t *testing.T, choice int) {
	t.Helper()
	if d := c.d[choice]; c.machine.Dispatcher() != d.Name || d.attached == nil {
		t.Fatalf("at %v the machine serves %q, want %q", c.Now(), c.machine.Dispatcher(), d.Name)
	}
}

type dispatcher struct {
	*virtual.Node
	config.Dispatcher
	t       *testing.T
	cluster *cluster

	rejecting, withholdsRelease bool

	attached   node.Conn
	attach     wire.Attach
	hellos     []wire.Hello
	results    map[uint64]wire.Result
	heard      map[uint64]time.Duration // when each result came
	flushDelay time.Duration            // for the next batches
	warned     time.Duration
	batches    uint64
	heartbeats int
	open       int // connections
}

func (c *cluster) startDispatcher(t *testing.T, self config.Dispatcher) *dispatcher {
	t.Helper()
	d := &dispatcher{Node: c.Start(node.Peer{Role: node.Dispatcher, Name: self.Name}), Dispatcher: self, t: t, cluster: c}
	d.results, d.heard = map[uint64]wire.Result{}, map[uint64]time.Duration{}
	if _, err := d.Listen(self.Addr, func(node.Conn) node.Handler { return d }); err != nil {
		t.Fatal(err)
	}
	node.Every(d, wire.HeartbeatEvery, func() {
		if d.attached != nil {
			wire.SendHeartbeat(d.attached, wire.KindHeartbeat, d.Now())
		}
	})
	return d
}

// batch sends a batch of hollow rows that must start within that time.
func (d *dispatcher) runBatch(products int, within time.Duration) uint64 {
	d.batches++
	c := wire.Batch{ID: d.batches, Sent: d.Now(), StartBy: node.Never, Notes: wire.Notes{byte(d.batches)}, Parts: []wire.Rows{{Count: products}}}
	c.FlushDelay = d.flushDelay
	if within != node.Never {
		c.StartBy = d.Now() + within
	}
	c.Send(d.attached)
	return c.ID
}

func (d *dispatcher) expect(id uint64, end wire.BatchEnd) wire.Result {
	d.t.Helper()
	r, ok := d.results[id]
	if !ok || r.End != end {
		d.t.Fatalf("batch %d: answered %v with end %d, want end %d", id, ok, r.End, end)
	}
	return r
}

func (d *dispatcher) Opened(node.Conn) { d.open++ }

func (d *dispatcher) Closed(c node.Conn, _ error) {
	d.open--
	if c == d.attached {
		d.attached = nil
	}
}

func (d *dispatcher) Frame(c node.Conn, kind byte, body []byte) {
	var err error
	switch kind {
	case wire.KindHello:
		var h wire.Hello
		err = json.Unmarshal(body, &h)
		d.hellos = append(d.hellos, h)
		node.SendJSON(c, wire.KindMembership, d.cluster.membership)
		if d.rejecting && !h.Insist {
			c.Reserve(wire.KindReject, 0, 0)
		} else {
			wire.SendHeartbeat(c, wire.KindWelcome, d.Now())
		}
	case wire.KindAttach:
		d.attached, d.attach = c, wire.Attach{}
		err = json.Unmarshal(body, &d.attach)
	case wire.KindLeave:
		if !d.withholdsRelease {
			d.attached = nil
			c.Reserve(wire.KindRelease, 0, 0)
		}
	case wire.KindResult:
		var r wire.Result
		err = r.Parse(append([]byte(nil), body...))
		if _, again := d.results[r.ID]; again {
			d.t.Errorf("batch %d was answered twice", r.ID)
		}
		d.results[r.ID], d.heard[r.ID] = r, d.Now()
	case wire.KindWarn:
		d.warned, err = wire.ParseHeartbeat(body)
	case wire.KindHeartbeat:
		d.heartbeats++
	}
	if err != nil {
		d.t.Errorf("frame %d: %v", kind, err)
	}
}
