package mixed

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/input"
	"larkspur/internal/base/node"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/controller"
	"larkspur/internal/control/provider"
	"larkspur/internal/control/settings"
	"larkspur/internal/control/store"
	"larkspur/internal/serve/dispatch"
	"larkspur/internal/serve/registrar"
	"larkspur/lab/cloud"
	"larkspur/lab/cut"
	"larkspur/lab/machine"
	"larkspur/lab/virtual"
)

const (
	plainFile = `
name: shop
budget_usd_per_hour: 100
demand_qps: 300
classes: [{name: only, share: 1, deadline: 100ms, sizes: [[100, 1]]}]
catalog:
  name: test
  types:
    - {name: dear, usd_per_hour: 8, boot: 4s, memory_gb: 8, curve: [[1, 1], [1000, 21]]}
    - {name: cheap, usd_per_hour: 1, boot: 3s, memory_gb: 8, curve: [[1, 1], [1000, 101]]}
tenants: [{name: web, weight: 3}, {name: bulk}]
`
	modelsFile = plainFile + "models:\n  - {name: search, version: '1', share: 3, canary: 0}\n  - {name: ads}\n"
	sharedFile = plainFile + "models:\n  - {name: search, version: '1', memory_gb: 2, share: 3, canary: 0}\n  - {name: ads, memory_gb: 1}\n"

	maxControllers = 7
)

var dispatchers = []string{"d0", "d1"}

// cluster is every node of one schedule. Each one's address is its name.
type cluster struct {
	*virtual.World
	t     *testing.T
	draw  *rand.Rand
	story []string

	nodes      map[string]*virtual.Node
	hosts      []*host  // every controller that there has been
	members    []string // the controllers, as far as the operator knows
	registrars []string // likewise
	first      store.Settings
	sold       catalog.Catalog
	habits     *cloud.Habits
	backups    [][]byte
	folders    map[string]virtual.Keepsakes // of the registrars that have one
	serving    map[string]*dispatch.Dispatcher

	account
	load
}

// host is one controller, with its flags and its folder.
type host struct {
	*controller.Controller
	name              string
	peers, registrars []string
	newCluster        bool
	disk              *consensus.MemoryDisk
	copies            []*consensus.MemoryDisk // the first is empty
}

func found(t *testing.T, seed uint64) *cluster {
	c := &cluster{World: virtual.NewWorld(seed), t: t, draw: rand.New(rand.NewPCG(seed, 3)), nodes: map[string]*virtual.Node{}}
	c.serving, c.folders = map[string]*dispatch.Dispatcher{}, map[string]virtual.Keepsakes{}
	if *nodeLogs {
		c.Log = slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{ReplaceAttr: c.virtualTime}))
	}
	for range 3 {
		c.registrars = append(c.registrars, c.newRegistrar())
	}
	var file settings.Cluster
	c.must(input.ReadYAML(input.Bytes("shop.yaml", []byte([]string{plainFile, modelsFile, sharedFile}[seed%3])), file.ReadValue))
	c.first = file.FirstVersion("pack", c.registrars)
	c.sold, c.account = c.first.Describe().Catalog, newAccount(c.first.Budget)
	c.habits = pick(c.draw, nil, &cloud.Habits{ListLag: 5 * time.Second},
		&cloud.Habits{ListLag: 3 * time.Second, MinimumBill: 20 * time.Second, LateShare: 0.1, LateBy: 2 * time.Second})
	_, err := cloud.New(c.start(node.Cloud, "cloud"), cloud.Options{
		Listen: "cloud", Catalog: c.sold, Store: new(cloud.Memory), Launcher: fleet{c}, Clock: c.Now, OnEntry: c.onEntry, Habits: c.habits,
	})
	c.must(err)
	for range 1 + seed%maxControllers {
		c.members = append(c.members, c.newHost().name)
	}
	for _, h := range c.hosts {
		h.peers, h.newCluster = c.members, true
		c.startController(h)
	}
	c.startDispatchers(dispatchers...)
	c.startLoad()
	c.await("the first pool", time.Minute, func() bool { return c.leader().Status().Ready })
	return c
}

func (c *cluster) virtualTime(_ []string, a slog.Attr) slog.Attr {
	if a.Key == slog.TimeKey {
		a.Value = slog.DurationValue(c.Now())
	}
	return a
}

func (c *cluster) clock() time.Time { return time.UnixMilli(1 << 40).Add(c.Now()) }

// start starts a node, in place of any that has its name.
func (c *cluster) start(role node.Role, name string) *virtual.Node {
	c.kill(name)
	c.nodes[name] = c.Start(node.Peer{Role: role, Name: name})
	return c.nodes[name]
}

func (c *cluster) kill(name string) {
	if n := c.nodes[name]; n != nil {
		n.Kill()
	}
}

// lose ends a node for good. Its host then either refuses connections, or is silent.
func (c *cluster) lose(name string) {
	c.kill(name)
	if c.draw.IntN(2) == 0 {
		n := c.start(c.nodes[name].Self().Role, name)
		_, err := n.Listen(name, func(node.Conn) node.Handler { return nil })
		c.must(err)
		n.Cut(cut.Rule{})
	}
}

func (c *cluster) newHost() *host {
	h := &host{name: fmt.Sprint("c", len(c.hosts)), registrars: c.registrars, disk: new(consensus.MemoryDisk), copies: []*consensus.MemoryDisk{{}}}
	c.hosts = append(c.hosts, h)
	return h
}

func (c *cluster) host(name string) *host {
	return c.hosts[slices.IndexFunc(c.hosts, func(h *host) bool { return h.name == name })]
}

func (c *cluster) startController(h *host) {
	first, n := c.first, c.start(node.Controller, h.name)
	first.Registrars = h.registrars
	exit := func(err error) {
		c.note("%s exits: %v", h.name, err)
		c.expect(!slices.Contains(c.members, h.name), "a member has exited")
		h.Controller = nil
		n.Exit()
	}
	var err error
	h.Controller, err = controller.New(n, controller.Options{
		Consensus: consensus.Options{Peers: h.peers, Index: slices.Index(h.peers, h.name), Disk: h.disk, NewCluster: h.newCluster, OnFailure: exit},
		Provider:  provider.NewClient(n, "cloud"), Initial: first, Dispatchers: len(dispatchers), Clock: c.clock, OnSaved: c.onSaved,
	})
	if err != nil {
		exit(err)
	}
}

func (c *cluster) newRegistrar() string {
	name := fmt.Sprint("r", len(c.nodes))
	c.startRegistrar(name)
	return name
}

func (c *cluster) startRegistrar(name string) {
	r, err := registrar.New(c.start(node.Registrar, name), registrar.Options{Listen: name, MaxKeys: registrar.MaxKeys})
	c.must(err)
	if folder := c.folders[name]; folder != nil {
		r.KeepKeepsakesIn(folder)
	}
}

func (c *cluster) startDispatchers(names ...string) {
	for _, name := range names {
		d, err := dispatch.New(c.start(node.Dispatcher, name), dispatch.Options{
			Listen: name, Controllers: c.members, OnVersion: func(version uint64, hash string) { c.onUsed(name, version, hash) },
		})
		c.must(err)
		c.serving[name] = d
	}
}

// leading returns the member that leads the highest term, or nil.
func (c *cluster) leading() (best *host) {
	for _, name := range c.members {
		if h := c.host(name); h.Controller != nil && h.Members() != nil && (best == nil || h.Member().Status().Term > best.Member().Status().Term) {
			best = h
		}
	}
	return best
}

func (c *cluster) leader() *host {
	c.t.Helper()
	c.await("a leader", time.Minute, func() bool { return c.leading() != nil })
	return c.leading()
}

func (c *cluster) saved() store.Settings { return c.leader().Config().Settings }

// fleet runs the cloud's machines.
type fleet struct{ c *cluster }

func (f fleet) Start(m cloud.Machine) {
	spec := machine.Spec{Name: m.Name, Type: m.Type, Seat: m.Seat, Membership: m.Membership}
	if m.Runs != nil {
		spec.Runs = m.Runs.ModelID
	}
	machine.New(f.c.start(node.Worker, m.Name), spec)
}

func (fleet) Warn(string, time.Duration) {}
func (f fleet) Kill(name string)         { f.c.kill(name) }

func (c *cluster) note(format string, args ...any) {
	c.story = append(c.story, fmt.Sprintf("%8.2fs ", c.Now().Seconds())+fmt.Sprintf(format, args...))
}

func (c *cluster) expect(ok bool, format string, args ...any) {
	if ok {
		return
	}
	c.t.Helper()
	for _, name := range c.members {
		if h := c.host(name); h.Controller != nil && h.Status().Recovering != "" {
			c.note("%s is recovering: %s", name, h.Status().Recovering)
		}
	}
	c.t.Fatalf("%s, at %v\n%s", fmt.Sprintf(format, args...), c.Now(), strings.Join(c.story, "\n"))
}

func (c *cluster) must(err error) {
	c.t.Helper()
	c.expect(err == nil, "%v", err)
}

// within reports whether something comes about in time.
func (c *cluster) within(limit time.Duration, done func() bool) bool {
	for end := c.Now() + limit; !done() && c.Now() < end; {
		c.RunFor(50 * time.Millisecond)
	}
	return done()
}

func (c *cluster) await(what string, limit time.Duration, done func() bool) {
	c.t.Helper()
	c.expect(c.within(limit, done), "%s: not within %v", what, limit)
}
