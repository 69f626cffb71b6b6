// Package tiny runs a small cluster inside a test's process, on real sockets, with a fixed configuration in place of
// controllers. It is for testing what clients see. In a test that package bubble has started, it runs in virtual time instead. Its
// model servers must then listen by bubble.Listen. A proxy's credentials need real time.
package tiny

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/internal/base/process"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/colocate"
	"larkspur/internal/serve/dispatch"
	"larkspur/internal/serve/gateway"
	"larkspur/internal/serve/policy"
	"larkspur/internal/serve/predlog"
	"larkspur/internal/serve/registrar"
	"larkspur/internal/serve/uplink"
	"larkspur/lab/loopback"
	"larkspur/lab/machine"
	"larkspur/lab/virtual/bubble"
)

// Deadline is that of the cluster's workload. It is long, so that a busy test machine meets it.
const Deadline = 2 * time.Second

// Options change the cluster.
type Options struct {
	BatchTime time.Duration // of any batch; 0 means next to none
	Deadline  time.Duration // of the workload, if not the usual Deadline
	Features  int           // that the model needs
	// RealModel starts it without machines, for AddServer to bring them.
	RealModel bool
	// Shared names the models of a cluster whose machines AddShared brings. Each has the versions 1 and 2, and it needs RealModel.
	Shared []string
	// ServerCurve and ServerSlots, if set, are the profile of those machines.
	ServerCurve catalog.Curve
	ServerSlots int
	// Models lists three: ranker, whose versions 1 and 2 have equal weights; ads, which needs a feature; and idle, which has no machine.
	Models bool
	// Pipelines starts it with these, their models, and no machines. AddMachine or AddServer brings those.
	Pipelines []config.Pipeline
	// Halved names one of those models that has a version 2 as well, with half of the shoppers.
	Halved string
	// Curves has the profiles of those models whose own isn't ServerCurve.
	Curves map[string]catalog.Curve
	// Credentials is a folder from auth.Generate. With it, dispatchers listen on every interface, and so ask for TLS.
	Credentials string
	// NotReadyFor is as in gateway.Options.
	NotReadyFor time.Duration
	Tenants     config.Tenants
	// Log, if set, returns the prediction log of the dispatcher with that name.
	Log func(dispatcher string) *predlog.Log
	// Summarized, if set, gets each dispatcher's summaries, on the leader's loop.
	Summarized func(*config.Summary)
}

// Node is one role on its own loop.
type Node struct{ Loop }

// Loop is a *netloop.Loop or a *bubble.Node.
type Loop interface {
	node.Env
	Stop()
	Done() <-chan struct{}
}

// Freeze stalls the loop until thaw is called, or the test ends.
func (n Node) Freeze(t testing.TB) (thaw func()) {
	if virtual, ok := n.Loop.(*bubble.Node); ok {
		return virtual.Freeze()
	}
	frozen, thawed := make(chan struct{}), make(chan struct{})
	n.Post(func() {
		close(frozen)
		<-thawed
	})
	<-frozen
	thaw = sync.OnceFunc(func() { close(thawed) })
	t.Cleanup(thaw)
	return thaw
}

// await waits until a condition, which is checked on the loop, holds.
func (n Node) await(t testing.TB, what string, holds func() bool) {
	Eventually(t, n.Self().Name+": "+what, func() bool {
		answer := make(chan bool)
		n.Post(func() { answer <- holds() })
		return <-answer
	})
}

// Kill ends the loop, and closes its connections.
func (n Node) Kill() {
	n.Stop()
	<-n.Done()
}

// Dispatcher is a dispatcher and its gateway. Its addresses are on loopback.
type Dispatcher struct {
	Node
	config.Dispatcher
	Gateway *gateway.Gateway
	Role    *dispatch.Dispatcher
}

// Cluster has two dispatchers with two machines each, and three registrars.
type Cluster struct {
	Dispatchers []Dispatcher
	Registrars  []Node

	t          testing.TB
	opts       Options
	snapshot   config.Snapshot
	servers    int
	leader     *leader
	leaderNode Node
	building   bool // a virtual node is being built, so the world is borrowed
}

// Start returns once both gateways accept queries, and are ready if there are machines.
// The cluster stops when the test ends.
func Start(t testing.TB, o Options) *Cluster {
	batch := max(10*time.Microsecond, o.BatchTime)
	box := catalog.Type{Name: "box", Price: catalog.Dollar, Slots: 8, Curve: catalog.Curve{{Products: 1, Time: batch}, {Products: 10_000, Time: batch}}}
	c := &Cluster{t: t, opts: o, snapshot: config.Snapshot{
		Version: 1, Policy: policy.Default, RealModel: o.RealModel, Tenants: o.Tenants, Membership: config.Membership{Version: 1},
		Catalog:  catalog.Catalog{Features: o.Features, Types: []catalog.Type{box, o.server()}},
		Workload: catalog.Workload{GapCV: 1, Classes: []catalog.Class{{Share: 1, Deadline: cmp.Or(o.Deadline, Deadline), Sizes: []catalog.Size{{Products: 100, Weight: 1}}}}},
	}}
	runs := make([]catalog.ModelID, 4) // by seat
	if o.Models {
		runs = c.listModels(box)
	}
	c.listShared()
	c.listPipelines()
	for i := range 3 {
		c.Registrars = append(c.Registrars, c.startAnywhere(node.Registrar, i, func(loop node.Env) {
			s, err := registrar.New(loop, registrar.Options{Listen: c.anyPort(), Fresh: true})
			c.check(err)
			c.snapshot.Registrars = append(c.snapshot.Registrars, s.Addr())
		}))
	}
	// The leader runs only once the membership is complete.
	c.leaderNode = c.startAnywhere(node.Controller, 0, func(loop node.Env) {
		l := &leader{snapshot: &c.snapshot, summarized: o.Summarized}
		c.leader = l
		addr, err := loop.Listen(c.anyPort(), func(node.Conn) node.Handler { return l })
		c.check(err)
		for i := range 2 {
			c.startDispatcher(i, addr)
		}
	})
	// A worker that found its first choice without a config snapshot would settle on the other dispatcher.
	for _, d := range c.Dispatchers {
		d.await(t, "it accepts queries", d.Gateway.Accepting)
	}
	if o.RealModel || len(o.Pipelines) > 0 {
		return c
	}
	for seat := range runs {
		var m *machine.Machine
		c.startAnywhere(node.Worker, seat, func(loop node.Env) {
			m = machine.New(loop, machine.Spec{Name: loop.Self().Name, Type: box, Seat: seat, Membership: c.snapshot.Membership, Runs: runs[seat]})
		}).await(t, "it is attached", func() bool { return m.Dispatcher() != "" })
	}
	for _, d := range c.Dispatchers {
		Eventually(t, d.Name+" is ready", d.Gateway.Ready)
	}
	return c
}

func (c *Cluster) check(err error) {
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *Cluster) start(role node.Role, i int, build func(*netloop.Loop)) Node {
	return c.run(c.options(role, i), build)
}

// startAnywhere is start for a role that can run in virtual time too.
func (c *Cluster) startAnywhere(role node.Role, i int, build func(node.Env)) Node {
	world := bubble.Of(c.t)
	if world == nil {
		return c.start(role, i, func(loop *netloop.Loop) { build(loop) })
	}
	if !c.building {
		c.building = true
		defer world.Borrow()()
		defer func() { c.building = false }()
	}
	n := world.Start(c.options(role, i).Self)
	build(n)
	c.t.Cleanup(Node{n}.Kill)
	return Node{n}
}

// StartNode starts a node of no cluster, in the test's time. Its loop runs once build has returned.
func StartNode(t testing.TB, role node.Role, build func(node.Env)) Node {
	return (&Cluster{t: t}).startAnywhere(role, 0, build)
}

// ProcessOf returns the process of one of this package's loops.
func ProcessOf(loop node.Env) process.Process {
	if virtual, ok := loop.(*bubble.Node); ok {
		return virtual.Process
	}
	return process.OS{}
}

func (c *Cluster) options(role node.Role, i int) netloop.Options {
	o := netloop.Options{Self: node.Peer{Role: role, Name: fmt.Sprint(role, "-", i)}, Log: slog.New(slog.DiscardHandler)}
	var err error
	if c.opts.Credentials != "" {
		o.Credentials, err = auth.Load(c.opts.Credentials, role)
		c.check(err)
	}
	return o
}

func (c *Cluster) run(o netloop.Options, build func(*netloop.Loop)) Node {
	loop, err := netloop.New(o)
	c.check(err)
	build(loop)
	go func() { _ = loop.Run(context.Background()) }() // a failed loop fails whatever needs it
	c.t.Cleanup(Node{loop}.Kill)
	return Node{loop}
}

func (c *Cluster) startDispatcher(i int, controller string) {
	listen, forNodes := "127.0.0.1:0", c.anyPort()
	if c.opts.Credentials != "" {
		listen, forNodes = ":0", ":0"
	}
	var d Dispatcher
	d.Node = c.startAnywhere(node.Dispatcher, i, func(loop node.Env) {
		g, err := gateway.Listen(gateway.Options{HTTP: listen, GRPC: listen, Credentials: c.options(node.Dispatcher, i).Credentials, NotReadyFor: c.opts.NotReadyFor, Process: ProcessOf(loop)})
		c.check(err)
		c.t.Cleanup(g.Close)
		role, err := dispatch.New(loop, dispatch.Options{Listen: forNodes, Advertise: onLoopback, Controllers: []string{controller}})
		c.check(err)
		if c.opts.Log != nil {
			role.Ingress().Log = c.opts.Log(loop.Self().Name)
		}
		colocate.Serve(loop, g, role, nil)
		rest, grpc := g.Addrs()
		d.Role = role
		d.Gateway, d.Dispatcher = g, config.Dispatcher{Name: loop.Self().Name, Addr: role.Addr(), HTTP: onLoopback(rest), GRPC: onLoopback(grpc)}
	})
	c.Dispatchers, c.snapshot.Membership.Dispatchers = append(c.Dispatchers, d), append(c.snapshot.Membership.Dispatchers, d.Dispatcher)
}

// anyPort is where a node listens for others. All tests' nodes have the same names, so only its address keeps theirs out.
func (c *Cluster) anyPort() string {
	if c.opts.Credentials != "" || bubble.Of(c.t) != nil {
		return "127.0.0.1:0"
	}
	return loopback.AnyPort()
}

func onLoopback(bound string) string {
	if host, _, _ := net.SplitHostPort(bound); host != "" && !net.ParseIP(host).IsUnspecified() {
		return bound
	}
	return "127.0.0.1" + bound[strings.LastIndex(bound, ":"):]
}

// leader gives every dispatcher the one config snapshot. As a real leader does, it names an open model after the first real one
// that a machine runs.
type leader struct {
	snapshot   *config.Snapshot
	summarized func(*config.Summary)
	links      []node.Conn
}

func (*leader) Opened(node.Conn) {}

func (l *leader) Closed(c node.Conn, _ error) {
	l.links = slices.DeleteFunc(l.links, func(link node.Conn) bool { return link == c })
}

func (l *leader) Frame(c node.Conn, kind byte, body []byte) {
	if kind == uplink.KindJoin {
		l.links = append(l.links, c)
		uplink.SendSnapshot(c, l.snapshot)
		return
	}
	c.Reserve(uplink.KindAck, 0, 0)
	s := new(config.Summary)
	if kind != uplink.KindSummary || uplink.ReadSummary(body, s) != nil {
		return
	}
	if l.summarized != nil {
		l.summarized(s)
	}
	for _, m := range s.Machines {
		first := m.Model.Real && l.snapshot.Catalog.Model == ""
		if first {
			l.snapshot.Catalog.Model = m.Model.Name
		}
		if l.saveConfig(m.Model, m.Config) || first {
			l.snapshot.Version++
			for _, link := range l.links {
				uplink.SendSnapshot(link, l.snapshot)
			}
		}
	}
}

// saveConfig keeps the first digest of each scope for a version, or if that isn't listed for its model's first, and reports whether this is one.
func (l *leader) saveConfig(runs wire.Model, c wire.SoleConfig) bool {
	if c.Digest == "" {
		return false
	}
	l.snapshot.Models = uplink.ModelsOf(l.snapshot)
	versions := cmp.Or((&config.Routes{Models: l.snapshot.Models}).RunBy(runs), &l.snapshot.Models[0]).Versions
	v := &versions[max(0, slices.IndexFunc(versions, func(v config.ModelVersion) bool { return v.Version == runs.Version }))]
	if v.Configs[c.Scope] != "" {
		return false
	}
	configs := map[string]wire.Digests{c.Scope: wire.Digests(c.Digest)}
	maps.Copy(configs, v.Configs)
	v.Configs = configs
	return true
}

// Eventually waits until a condition holds, and fails the test if that takes a minute. That is patience with a busy host,
// and no bound on the product.
func Eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for start := time.Now(); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Since(start) > time.Minute {
			t.Fatal("it never came true that " + what)
		}
	}
}
