package members_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/telemetry"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/controller"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/members"
	"larkspur/internal/control/store"
	"larkspur/internal/serve/registrar"
	"larkspur/internal/serve/uplink"
	"larkspur/lab/cut"
	"larkspur/lab/virtual"
)

// cluster is real controllers and registrars in virtual time, with dispatchers that only reserve IDs. Each node's address is its name.
// Of c0, c1 and so on the first three are members at first, and likewise of r0, r1 and so on.
type cluster struct {
	*virtual.World
	t           *testing.T
	nodes       map[string]*virtual.Node
	controllers map[string]*controller.Controller
	disks       map[string]*consensus.MemoryDisk
	folders     map[string]registrar.Disk // of the registrars that have one
	registrars  map[string]*registrar.Server
	dispatchers map[string]*dispatcher
	saved       store.Config // the latest version, without its machines
	attempts    []*attempt
	rules       int
	flagged     []string                       // the registrars in the controllers' flags, if not firstRegistrars
	resolve     func(from, addr string) string // if set, it says where an address leads for a node
}

// attempt is one try to win a key.
type attempt struct {
	key     uint64
	by      string
	sent    time.Duration
	verdict registrar.Verdict
	hold    registrar.Hold
}

var firstControllers, firstRegistrars = names("c", 3), names("r", 3)

func names(prefix string, count int) (list []string) {
	for i := range count {
		list = append(list, fmt.Sprint(prefix, i))
	}
	return list
}

// newCluster returns a cluster whose registrars have all run for long enough to be whole.
func newCluster(t *testing.T, seed uint64, registrars, dispatchers int) *cluster {
	return newClusterWith(t, seed, registrars, dispatchers, nil)
}

func newClusterWith(t *testing.T, seed uint64, registrars, dispatchers int, folders map[string]registrar.Disk) *cluster {
	c := newStoppedCluster(t, seed, folders)
	c.start(slices.Concat(firstControllers, names("r", registrars), names("d", dispatchers))...)
	c.RunFor(registrar.Recent + time.Second)
	return c
}

func newStoppedCluster(t *testing.T, seed uint64, folders map[string]registrar.Disk) *cluster {
	return &cluster{
		folders: folders,
		World:   virtual.NewWorld(seed), t: t, nodes: map[string]*virtual.Node{}, controllers: map[string]*controller.Controller{},
		disks: map[string]*consensus.MemoryDisk{}, registrars: map[string]*registrar.Server{}, dispatchers: map[string]*dispatcher{},
	}
}

func peer(name string) node.Peer {
	return node.Peer{Role: map[byte]node.Role{'c': node.Controller, 'r': node.Registrar, 'd': node.Dispatcher}[name[0]], Name: name}
}

func (c *cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatalf("at %v: %v", c.Now(), err)
	}
}

// start starts nodes, or restarts them, always with the flags of their first start.
func (c *cluster) start(names ...string) {
	c.kill(names...)
	for _, name := range names {
		n, err := c.Start(peer(name)), error(nil)
		c.nodes[name] = n
		switch name[0] {
		case 'c':
			c.controllers[name], err = controller.New(resolver{n, c}, c.controllerOptions(name))
		case 'r':
			o := registrar.Options{Listen: name, Disk: c.folders[name], MaxKeys: 1 << 22}
			if f, ok := o.Disk.(*folder); ok {
				o.Host, o.Boot = f.host, 1+f.reboots
			}
			c.registrars[name], err = registrar.New(resolver{n, c}, o)
		default:
			c.dispatchers[name] = newDispatcher(c, n)
		}
		c.must(err)
	}
}

func (c *cluster) kill(names ...string) {
	for _, name := range names {
		if n := c.nodes[name]; n != nil {
			n.Kill()
		}
	}
}

// cut keeps a node from some others, and returns the function that ends that.
func (c *cluster) cut(name string, from ...string) (heal func()) {
	c.rules++
	n, rule := c.nodes[name], cut.Rule{ID: c.rules}
	for _, other := range from {
		rule.Peers = append(rule.Peers, peer(other))
	}
	n.Cut(rule)
	return func() { n.Heal(rule.ID) }
}

func (c *cluster) controllerOptions(name string) controller.Options {
	peers, isFirst := firstControllers, slices.Contains(firstControllers, name)
	if !isFirst {
		peers = []string{name}
	}
	if c.disks[name] == nil {
		c.disks[name] = new(consensus.MemoryDisk)
	}
	first := store.Settings{Policy: "pack", Registrars: firstRegistrars}
	if c.flagged != nil {
		first.Registrars = c.flagged
	}
	first.Catalog.Types = []catalog.Type{{Name: "only", Price: catalog.Dollar, Slots: 1, Curve: catalog.Curve{{Products: 100, Time: time.Millisecond}}}}
	first.Workload = catalog.Workload{GapCV: 1, Classes: []catalog.Class{{Share: 1, Deadline: time.Second, Sizes: []catalog.Size{{Products: 1, Weight: 1}}}}}
	return controller.Options{
		Consensus: consensus.Options{Peers: peers, Index: slices.Index(peers, name), Disk: c.disks[name], NewCluster: isFirst, OnFailure: c.must},
		Initial:   first, Clock: func() time.Time { return time.Unix(0, 0).Add(c.Now()) },
		OnSaved: func(v *store.Config) {
			if v.Version.Number > c.saved.Version.Number {
				c.saved = *v
			}
		},
	}
}

// dispatcher is the parts of one that matter to the members.
type dispatcher struct {
	snapshot *config.Snapshot
	reserver *registrar.Reserver
}

func newDispatcher(c *cluster, n *virtual.Node) *dispatcher {
	d := new(dispatcher)
	verdict := func(handle uint64, v registrar.Verdict) {
		c.attempts[handle].verdict = v
		c.attempts[handle].hold.Release()
	}
	uplink.New(n, uplink.Options{
		Controllers: firstControllers, Self: config.Dispatcher{Name: n.Self().Name, Addr: n.Self().Name},
		OnSnapshot: func(v *config.Snapshot) {
			d.snapshot = v
			if d.reserver == nil {
				d.reserver = registrar.NewReserver(resolver{n, c}, v.Registrars, verdict)
				d.reserver.Config = func() *config.Snapshot { return d.snapshot }
			}
		},
		Summarize: func(bool) config.Summary {
			return config.Summary{Version: d.snapshot.Version, Registrars: d.reserver.Reports(), NoRegistrars: !d.reserver.Reachable()}
		},
	})
	return d
}

// reserve has a dispatcher try for a key.
func (c *cluster) reserve(by string, key uint64) *attempt { return c.reserveSentAt(by, key, c.Now()) }

// reserveSentAt is like reserve, for a request that has been held up since then.
func (c *cluster) reserveSentAt(by string, key uint64, sent time.Duration) *attempt {
	return c.reserveBorn(by, key, sent, 0)
}

// reserveBorn is like reserveSentAt, for an ID that carries that time.
func (c *cluster) reserveBorn(by string, key uint64, sent time.Duration, born uint32) *attempt {
	a, handle := &attempt{key: key, by: by, sent: c.Now(), verdict: registrar.Unknown}, len(c.attempts)
	c.attempts = append(c.attempts, a)
	if n, reserver := c.nodes[by], c.dispatchers[by].reserver; reserver != nil {
		r := registrar.Request{Key: registrar.Key{Hash: key}, Attempt: uint32(handle), SentAfter: n.Now() - (c.Now() - sent), By: n.Now() + registrar.Patience}
		r.Born = born
		n.Post(func() { reserver.Reserve(r, &a.hold, uint64(handle)) })
	}
	return a
}

func (c *cluster) expect(by string, key uint64, want ...registrar.Verdict) {
	c.t.Helper()
	a := c.reserve(by, key)
	c.RunFor(time.Second)
	if !slices.Contains(want, a.verdict) {
		c.t.Fatalf("at %v, %s got %v for key %d, and not one of %v", c.Now(), by, a.verdict, key, want)
	}
}

// leader returns the name of the controller that leads the latest term, or "".
func (c *cluster) leader() (leader string) {
	var term uint64
	for name, x := range c.controllers {
		if s := x.Member().Status(); c.nodes[name].Alive() && s.Leading && s.Term > term {
			leader, term = name, s.Term
		}
	}
	return leader
}

func (c *cluster) await(what string, limit time.Duration, done func() bool) {
	c.t.Helper()
	for end := c.Now() + limit; !done(); c.RunFor(10 * time.Millisecond) {
		if c.Now() > end {
			c.t.Fatalf("at %v, still not %s: %q, which waits for %q", c.Now(), what, c.saved.Version.Reason, c.waitsFor())
		}
	}
}

// underWay returns the change that the leader shows, or nil.
func (c *cluster) underWay() (change *telemetry.MembersChange) {
	if leader := c.controllers[c.leader()]; leader != nil && leader.Members() != nil {
		_, change = leader.Members().Status()
	}
	return change
}

func (c *cluster) waitsFor() string {
	if change := c.underWay(); change != nil {
		return change.WaitsFor
	}
	return ""
}

// send returns the leader's answer to an edit.
func (c *cluster) send(e edits.Edit) (answer error) {
	c.t.Helper()
	c.await("led", time.Minute, func() bool { return c.leader() != "" })
	answered := false
	c.controllers[c.leader()].Change(e, false, func(_ edits.Outcome, err error) { answer, answered = err, true })
	c.await("answered", time.Minute, func() bool { return answered })
	return answer
}

func (c *cluster) edit(e members.Edit) error {
	c.t.Helper()
	return c.send(edits.Edit{Members: &e})
}

func (c *cluster) step() config.Step { return c.saved.Settings.Members.Handover.Step }

func (c *cluster) awaitEnd() {
	c.t.Helper()
	c.await("complete", 2*registrar.Recent, func() bool {
		return !c.saved.Settings.Members.Changing() && !c.saved.Settings.Members.Succession.Untold
	})
}

// change adds a node, removes one or does both, and waits until that is complete.
func (c *cluster) change(remove, add string) {
	c.t.Helper()
	c.must(c.edit(members.Edit{Role: peer(remove + add).Role, Remove: remove, Add: add}))
	c.awaitEnd()
}
