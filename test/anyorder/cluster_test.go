package anyorder

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/input"
	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/controller"
	"larkspur/internal/control/provider"
	"larkspur/internal/control/settings"
	"larkspur/internal/control/store"
	"larkspur/internal/serve/colocate"
	"larkspur/internal/serve/dispatch"
	"larkspur/internal/serve/gateway"
	"larkspur/internal/serve/registrar"
	"larkspur/internal/serve/worker"
	"larkspur/lab/cloud"
	"larkspur/lab/twotower"
	"larkspur/lab/virtual"
	"larkspur/lab/virtual/kernel"
)

const (
	commonSettings = `
name: shop
budget_usd_per_hour: 30
demand_qps: 400
classes: [{name: quick, share: 3, deadline: 100ms, sizes: [[5, 1], [100, 3]]}, {name: slow, share: 1, deadline: 250ms, sizes: [[600, 1]]}]
tenants: [{name: web, weight: 3}]
catalog:
  name: test
  types:
    - {name: dear, usd_per_hour: 3, boot: 2s, memory_gb: 8, slots: 2, curve: [[1, 4], [500, 30]]%[1]s}
    - {name: cheap, usd_per_hour: 0.5, boot: 1s, memory_gb: 4, curve: [[1, 1], [500, 51]]%[1]s}
`
	ownMachines    = "models:\n  - {name: search, version: '1', share: 3}\n  - {name: ads}\n"
	sharedMachines = "models:\n  - {name: search, version: '1', memory_gb: 2, share: 3}\n  - {name: ads, memory_gb: 1}\n"
)

// cluster is every node of one seed. Each one's address is its name.
type cluster struct {
	*virtual.World
	t    *testing.T
	draw *rand.Rand
	net  *network
	// tcp carries the stock caller's connections, which only pauses and partitions disturb.
	tcp *kernel.Network

	isFull                   bool // see ids_test.go
	first                    store.Settings
	zones                    []string
	realModels, oneServer    bool
	controllers, dispatchers []string
	processes                []*process
	cloud                    *cloud.Cloud
	cuts                     int
	load
}

// process is a node through its restarts.
type process struct {
	*virtual.Node
	boot func(p *process, env node.Env)
	stop func(done func()) // nil if the role has no graceful stop

	controller    *controller.Controller
	disk, oldDisk *consensus.MemoryDisk
	folder        *folder
	worker        *worker.Worker
	server        *server
}

func found(t *testing.T, seed uint64, how disorder, isFull bool) *cluster {
	t.Helper()
	draw := rand.New(rand.NewPCG(seed, uint64(how)))
	c := &cluster{World: virtual.NewWorld(seed), t: t, draw: draw, net: &network{how: how, draw: draw, heard: map[direction][][]message{}}}
	c.tcp, c.isFull = new(kernel.Network), isFull
	t.Cleanup(c.tcp.Close)
	if *nodeLogs {
		c.Log = slog.New(slog.NewTextHandler(t.Output(), nil))
	}
	c.realModels, c.oneServer, c.zones = !oneIn(draw, 4), !oneIn(draw, 3), []string{""}
	moreKeys := "" // of each type
	if oneIn(draw, 3) {
		c.zones, moreKeys = []string{"a", "b"}, ", zones: [a, b]"
	}
	if c.realModels {
		moreKeys += ", model_url: 'http://127.0.0.1:8000/v2/models/{model}-{version}'"
	}
	var file settings.Cluster
	text := fmt.Sprintf(commonSettings, moreKeys) + pick(draw, "", ownMachines, sharedMachines, sharedMachines)
	if isFull {
		text = fmt.Sprintf(commonSettings, moreKeys) + strings.ReplaceAll(pick(draw, ownMachines, sharedMachines), "share: 3", "demand_qps: 100") + pipelines
	}
	c.must(input.ReadYAML(input.Bytes("shop.yaml", []byte(text)), file.ReadValue))
	c.controllers, c.dispatchers = numbered("c", pick(draw, 1, 3, 3)), numbered("d", 1+draw.IntN(4))
	c.first = file.FirstVersion("pack", numbered("r", 3))

	ledger := new(cloud.Memory)
	c.add(node.Cloud, "cloud", func(_ *process, env node.Env) {
		var err error
		c.cloud, err = cloud.New(env, cloud.Options{Listen: "cloud", Catalog: c.first.Describe().Catalog, Store: ledger, Launcher: fleet{c}, Clock: c.Now})
		c.must(err)
	})
	for _, name := range numbered("r", 4) { // the last is a spare
		c.add(node.Registrar, name, c.bootRegistrar)
	}
	for _, name := range c.controllers {
		c.add(node.Controller, name, c.bootController)
	}
	for _, name := range c.dispatchers {
		c.add(node.Dispatcher, name, c.bootDispatcher)
	}
	c.startLoad()
	c.RunUntil(time.Minute, func() bool { return c.predictions > 0 })
	c.net.oneIn = pick(draw, 100, 1000, 10_000)
	return c
}

func numbered(prefix string, count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprint(prefix, i))
	}
	return names
}

func (c *cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatalf("at %v: %v", c.Now(), err)
	}
}

func (c *cluster) add(role node.Role, name string, boot func(*process, node.Env)) {
	p := &process{boot: boot}
	c.processes = append(c.processes, p)
	c.start(p, node.Peer{Role: role, Name: name})
}

func (c *cluster) start(p *process, self node.Peer) {
	p.Node = c.Start(self)
	var env node.Env = &disturbedEnv{Env: p.Node, net: c.net, started: p.Now()}
	if self.Role == node.Dispatcher {
		p.SetPace(netloop.BusyPace)
		if c.isFull {
			env = meter(p.Node, env)
		}
	}
	p.boot(p, env)
}

// zoneOf deals the nodes of a role out over the zones, by the digit that ends each name.
func (c *cluster) zoneOf(env node.Env) string {
	name := env.Self().Name
	return c.zones[int(name[len(name)-1])%len(c.zones)]
}

func (c *cluster) bootRegistrar(p *process, env node.Env) {
	o := registrar.Options{Listen: env.Self().Name, Zone: c.zoneOf(env), Fresh: c.Now() == 0 && slices.Contains(c.first.Registrars, env.Self().Name), MaxKeys: 1 << 26}
	if c.isFull {
		o.Disk, o.Boot = c.mount(p), 1
	}
	_, err := registrar.New(env, o)
	c.must(err)
}

func (c *cluster) bootController(p *process, env node.Env) {
	switch {
	case p.disk == nil:
		p.disk, p.oldDisk = new(consensus.MemoryDisk), new(consensus.MemoryDisk)
	case len(c.controllers) > 1 && oneIn(c.draw, 3):
		p.disk = p.oldDisk.Copy()
	default:
		p.oldDisk = p.disk.Copy()
	}
	var err error
	p.controller, err = controller.New(env, controller.Options{
		Consensus: consensus.Options{
			Peers: c.controllers, Index: slices.Index(c.controllers, env.Self().Name), Disk: p.disk, NewCluster: c.Now() == 0,
			OnFailure: func(error) { p.Exit() },
		},
		Provider: provider.NewClient(env, "cloud"), Initial: c.first, Dispatchers: len(c.dispatchers),
		Clock: func() time.Time { return time.UnixMilli(1 << 40).Add(c.Now()) },
	})
	c.must(err)
	p.stop = func(done func()) { p.controller.Stop(done) }
}

func (c *cluster) bootDispatcher(p *process, env node.Env) {
	ip := addressOf(env.Self().Name)
	g, err := gateway.Listen(gateway.Options{HTTP: ip.String() + restPort, GRPC: ip.String() + grpcPort, Process: c.tcp.Start(p.Node, ip)})
	c.must(err)
	rest, grpc := g.Addrs()
	d, err := dispatch.New(env, dispatch.Options{
		Listen: env.Self().Name, HTTP: rest, GRPC: grpc, Zone: c.zoneOf(env), Controllers: c.controllers, MustRestart: func(error) { p.Exit() },
	})
	c.must(err)
	colocate.Serve(env, g, d, nil)
	p.stop = func(done func()) { colocate.Stop(g, d, done) }
}

const restPort, grpcPort = ":8000", ":8001"

// addressOf makes a loopback address of a name's first and last letters.
func addressOf(name string) netip.Addr {
	return netip.AddrFrom4([4]byte{127, 1, name[0], name[len(name)-1]})
}

// fleet runs the cloud's machines.
type fleet struct{ *cluster }

func (f fleet) Start(m cloud.Machine) {
	f.add(node.Worker, m.Name, func(p *process, env node.Env) {
		p.server = &server{env: env, draw: f.draw, kind: m.Type, model: twotower.Model, slowdown: 1}
		o := worker.Options{Type: m.Type.Name, Seat: m.Seat, Membership: m.Membership, Backend: p.server, LargestBatch: m.Type.Curve.Max()}
		switch {
		case m.Runs == nil || m.Runs.ModelID == (catalog.ModelID{}):
		case m.Runs.ModelID == catalog.SharedModels:
			p.server.model, o.Loader, o.MemoryGB, o.OneServer = wire.Model{}, p.server, m.Type.MemoryGB, f.oneServer
		default:
			p.server.model = wire.Model{Name: m.Runs.Model, Version: m.Runs.Version}
		}
		p.server.model.Real = f.realModels
		p.worker = worker.New(env, o)
		p.stop = p.worker.Stop
	})
}

func (f fleet) Warn(name string, left time.Duration) {
	if i := f.indexOf(name); i >= 0 {
		p := f.processes[i]
		p.Post(func() { p.worker.Warn(left) })
	}
}

func (f fleet) Kill(name string) {
	if i := f.indexOf(name); i >= 0 {
		f.processes[i].Kill()
		f.processes = slices.Delete(f.processes, i, i+1)
	}
}

func (f fleet) indexOf(name string) int {
	return slices.IndexFunc(f.processes, func(p *process) bool { return p.Self().Name == name })
}
