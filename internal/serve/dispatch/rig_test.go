package dispatch_test

import (
	"bytes"
	"cmp"
	"fmt"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/dispatch"
	"larkspur/internal/serve/policy"
	"larkspur/internal/serve/registrar"
	"larkspur/internal/serve/route"
	"larkspur/internal/serve/uplink"
	"larkspur/lab/hollow"
	"larkspur/lab/machine"
	"larkspur/lab/scenario"
	"larkspur/lab/twotower"
	"larkspur/lab/virtual"
)

const deadline = 60 * time.Millisecond

// fewKeys is enough for a burst of 3 million queries, and 32,000 a second.
const fewKeys = 1 << 26

// rig is two dispatchers with real registrars, workers and a client, under a controller that only hands out config snapshots.
type rig struct {
	t        *testing.T
	world    *virtual.World
	snapshot config.Snapshot

	links       map[string]node.Conn
	summaries   map[string]config.Summary
	nodes       map[string]*virtual.Node
	dispatchers map[string]*dispatch.Dispatcher
	machines    []*machine.Machine

	client *virtual.Node
	router *route.Router
	sent   []sent
}

type sent struct {
	at, took time.Duration
	want     []byte
	result   *route.Result
}

// newCells starts the roles that need no machine.
func newCells(t *testing.T, seed uint64, dispatchers ...string) *rig {
	t.Helper()
	return newCellsUnder(t, policy.Default, seed, dispatchers...)
}

// newCellsUnder is newCells with any policy.
func newCellsUnder(t *testing.T, policyName string, seed uint64, dispatchers ...string) *rig {
	t.Helper()
	s, err := scenario.Read("peak")
	must(t, err)
	r := &rig{
		t: t, world: virtual.NewWorld(seed), snapshot: config.Snapshot{Version: 1, Policy: policyName, Catalog: s.Catalog, Workload: s.Workload},
		links: map[string]node.Conn{}, summaries: map[string]config.Summary{},
		nodes: map[string]*virtual.Node{}, dispatchers: map[string]*dispatch.Dispatcher{},
	}
	controller, err := r.start(node.Controller, "controller").Listen("127.0.0.1:7000", func(node.Conn) node.Handler { return leader{r} })
	must(t, err)
	for i := range 3 {
		server, err := registrar.New(r.start(node.Registrar, fmt.Sprint("r", i)), registrar.Options{Listen: fmt.Sprint("127.0.0.1:720", i), Fresh: true, MaxKeys: fewKeys})
		must(t, err)
		r.snapshot.Registrars = append(r.snapshot.Registrars, server.Addr())
	}
	r.snapshot.Membership.Version = 1
	for i, name := range dispatchers {
		d, err := dispatch.New(r.start(node.Dispatcher, name), dispatch.Options{Listen: fmt.Sprint("127.0.0.1:710", i), Controllers: []string{controller}, CheckFormat: hollow.CheckFormat})
		must(t, err)
		r.dispatchers[name] = d
		r.snapshot.Membership.Dispatchers = append(r.snapshot.Membership.Dispatchers, config.Dispatcher{Name: name, Addr: d.Addr()})
	}
	r.world.RunFor(500 * time.Millisecond)
	return r
}

func newRig(t *testing.T, pool map[string]int) *rig {
	t.Helper()
	r := newCells(t, 1, "a", "b")
	for _, kind := range r.snapshot.Catalog.Types {
		for seat := range pool[kind.Name] {
			r.addMachine(kind, seat)
		}
	}
	r.connect()
	return r
}

// connect starts the client, and lets the machines attach.
func (r *rig) connect() {
	r.client = r.start(node.Client, "client")
	r.router = route.New(r.client, route.Options{
		Seeds: []string{r.dispatchers["a"].Addr()}, Done: r.done,
		Stray: func(res *route.Result) { r.t.Errorf("query %d got a second outcome, %v", res.Handle, res.Outcome) },
	})
	r.world.RunFor(time.Second)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (r *rig) start(role node.Role, name string) *virtual.Node {
	r.nodes[name] = r.world.Start(node.Peer{Role: role, Name: name})
	return r.nodes[name]
}

func (r *rig) addMachine(kind catalog.Type, seat int) {
	name := fmt.Sprint(kind.Name, "-", seat)
	r.machines = append(r.machines, machine.New(r.start(node.Worker, name), machine.Spec{Name: name, Type: kind, Seat: seat, Membership: r.snapshot.Membership, Seed: 1}))
}

func (r *rig) publish() {
	if s := &r.snapshot; s.RealModel && s.Cluster == "" { // most real models here are simulated ones that say otherwise
		s.Catalog.Model = cmp.Or(s.Catalog.Model, wire.SimulatedModel)
	}
	r.snapshot.Version++
	r.nodes["controller"].Post(func() {
		for _, name := range []string{"a", "b"} {
			uplink.SendSnapshot(r.links[name], &r.snapshot)
		}
	})
}

type leader struct{ *rig }

func (leader) Opened(node.Conn)        {}
func (leader) Closed(node.Conn, error) {}

func (l leader) Frame(c node.Conn, kind byte, body []byte) {
	if kind == uplink.KindJoin {
		l.links[c.Peer().Name] = c
		uplink.SendSnapshot(c, &l.snapshot)
		return
	}
	if kind == uplink.KindRelayed {
		return
	}
	var s config.Summary
	must(l.t, uplink.ReadSummary(body, &s))
	l.summaries[c.Peer().Name] = s
	c.Reserve(uplink.KindAck, 0, 0)
}

// send sends one query of fresh products at a time from now, and returns its index in sent.
func (r *rig) send(after time.Duration, id string, size int, within time.Duration, to string) int {
	i := len(r.sent)
	r.sent = append(r.sent, sent{at: r.world.Now() + after})
	r.client.NewTimer(func() {
		products := make([]uint64, size)
		for j := range products {
			products[j] = r.client.Rand().Uint64() >> (32 * (i % 2)) // both widths of row
		}
		q, err := route.Pack(id, uint64(i), products, nil, within)
		must(r.t, err)
		q.Handle, q.Due, q.To = uint64(i), r.client.Now(), to
		r.sent[i].want = twotower.Append(nil, &q.Rows)
		r.router.Send(&q)
	}).Set(r.client.Now() + after)
	return i
}

func (r *rig) done(res *route.Result) {
	s, kept := &r.sent[res.Handle], *res
	kept.Body = bytes.Clone(res.Body)
	s.result, s.took = &kept, r.world.Now()-s.at
	if res.Outcome == wire.Predicted && !bytes.Equal(res.Body, s.want) {
		r.t.Errorf("query %d got wrong scores", res.Handle)
	}
}

// play offers Poisson load with a mean size of 250, batches fault after a second, and waits until all is at rest.
// It returns the share in time among the queries sent from excused after the fault.
func (r *rig) play(qps float64, fault func(), excused time.Duration) float64 {
	r.t.Helper()
	first, from, random := len(r.sent), r.world.Now()+time.Second+excused, r.client.Rand()
	for at := time.Duration(0); at < 4*time.Second; at += time.Duration(random.ExpFloat64() / qps * 1e9) {
		r.send(at, fmt.Sprint("q", len(r.sent)), 1+random.IntN(500), deadline, "")
	}
	r.world.RunFor(time.Second)
	fault()
	r.world.RunFor(7 * time.Second)
	inTime, counted := 0, 0
	for i, s := range r.sent[first:] {
		if s.result == nil || s.took > 2*deadline {
			r.t.Fatalf("query %d has no outcome within two deadlines", first+i)
		}
		if s.at >= from {
			counted++
			if s.result.Outcome == wire.Predicted && s.took <= deadline {
				inTime++
			}
		}
	}
	for name, s := range r.summaries {
		if r.nodes[name].Alive() && s.Waiting+s.InFlight != 0 {
			r.t.Errorf("at rest, %s has %d queries and %d batches open", name, s.Waiting, s.InFlight)
		}
	}
	return float64(inTime) / float64(counted)
}
