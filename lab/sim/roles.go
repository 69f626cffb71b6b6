package sim

import (
	"cmp"
	"fmt"
	"time"

	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/controller"
	"larkspur/internal/control/provider"
	"larkspur/internal/control/store"
	"larkspur/internal/serve/colocate"
	"larkspur/internal/serve/dispatch"
	"larkspur/internal/serve/registrar"
	"larkspur/lab/cloud"
	"larkspur/lab/hollow"
	"larkspur/lab/play"
	"larkspur/lab/scenario"
	"larkspur/lab/virtual"
)

const registrars = play.Registrars

// Each node's address is its name.
var cloudPeer = node.Peer{Role: node.Cloud, Name: "cloud"}

func names(role node.Role, count int) []string {
	list := make([]string, count)
	for i := range list {
		list[i] = fmt.Sprintf("%s-%d", role, i+1)
	}
	return list
}

func (s *stage) Start(player *play.Player) {
	s.player = player
	sc := s.opts.Scenario
	controllers, dispatchers := names(node.Controller, sc.Controllers), names(node.Dispatcher, s.opts.Dispatchers)
	s.add(s.world.Main(), cloudPeer, "", s.bootCloud)
	for i, name := range names(node.Registrar, registrars) {
		s.add(pick(s.lanes.registrars, i), node.Peer{Role: node.Registrar, Name: name}, sc.ZoneOf(node.Registrar, i), s.registrarHost())
	}
	for i, name := range controllers {
		c := &controllerHost{stage: s, peers: controllers, index: i, disk: &consensus.MemoryDisk{}}
		s.controllers[name] = c
		s.add(s.world.Main(), node.Peer{Role: node.Controller, Name: name}, sc.ZoneOf(node.Controller, i), c.boot)
	}
	for i, name := range dispatchers {
		s.add(pick(s.lanes.dispatchers, i), node.Peer{Role: node.Dispatcher, Name: name}, sc.ZoneOf(node.Dispatcher, i), s.bootDispatcher)
	}
	s.startGenerators(dispatchers)
}

func (s *stage) bootCloud(p *process, _ scenario.Disk) (err error) {
	s.cloud, err = cloud.New(p.Node, cloud.Options{
		Listen: cloudPeer.Name, Catalog: s.opts.Scenario.Actual, Store: &s.ledger, Launcher: &s.fleet, Clock: s.world.Now,
		Habits: s.opts.Scenario.Cloud,
	})
	s.becomeReady(p)
	return err
}

// registrarHost returns the boot of a registrar whose folder holds only its keepsakes.
func (s *stage) registrarHost() func(*process, scenario.Disk) error {
	kept := virtual.Keepsakes{}
	return func(p *process, disk scenario.Disk) error {
		if disk != scenario.DiskKept {
			kept = virtual.Keepsakes{}
		}
		return s.bootRegistrar(p, kept)
	}
}

func (s *stage) bootRegistrar(p *process, kept registrar.Keepsakes) error {
	if s.costs != nil { // where work takes no time, a pace would stand for the length of every turn
		p.SetPace(registrar.Pace)
	}
	r, err := registrar.New(p.Node, registrar.Options{
		Listen: p.Self().Name, Fresh: s.founds(p), MaxKeys: cmp.Or(s.opts.MaxKeys, registrar.MaxKeys), OnVoting: func() { s.becomeReady(p) },
	})
	if err == nil {
		r.KeepKeepsakesIn(kept)
	}
	return err
}

func (s *stage) bootDispatcher(p *process, _ scenario.Disk) error {
	name := p.Self().Name
	p.SetPace(netloop.BusyPace)
	env := node.Env(p.Node)
	if s.costs != nil {
		env = virtual.Paced{Node: p.Node}
	}
	g, err := s.openGateway(p)
	if err != nil {
		return err
	}
	rest, grpc := g.Addrs()
	d, err := dispatch.New(env, dispatch.Options{
		HTTP: rest, GRPC: grpc,
		Zone: p.zone, Listen: name, Controllers: names(node.Controller, len(s.controllers)), CheckFormat: hollow.CheckFormat, SendTimings: true,
		OnVersion: func(version uint64, hash string) {
			at := s.env.Origin() + p.TrueTime()
			p.Report(func() { s.player.Used(name, at, version, hash) })
		},
	})
	if err != nil {
		return err
	}
	colocate.Serve(env, g, d, nil)
	p.stop = func(done func()) { colocate.Stop(g, d, done) }
	when(p.Node, func() bool { return d.Ready() && g.Accepting() }, func() { s.becomeReady(p) })
	return nil
}

// controllerHost is one controller and its disk.
type controllerHost struct {
	*controller.Controller
	stage     *stage
	peers     []string
	index     int
	disk, old *consensus.MemoryDisk
}

func (c *controllerHost) boot(p *process, disk scenario.Disk) (err error) {
	s, sc, name := c.stage, c.stage.opts.Scenario, p.Self().Name
	switch disk {
	case scenario.DiskEmpty:
		c.disk = &consensus.MemoryDisk{}
	case scenario.DiskOld:
		c.disk = c.old.Copy()
	case scenario.DiskKept:
	}
	c.Controller, err = controller.New(p.Node, controller.Options{
		Consensus: consensus.Options{
			Peers: c.peers, Index: c.index, Disk: c.disk, NewCluster: s.founds(p), OnFailure: s.player.Fail,
			OnChange: func(status consensus.Status) {
				s.player.Leads(name, status.Term, status.Leading)
				if status.Recovering == "" {
					s.becomeReady(p)
				}
			},
		},
		Provider:    provider.NewClient(p.Node, cloudPeer.Name),
		Clock:       func() time.Time { return time.Unix(0, 0).Add(p.Now() - p.Origin()) },
		Dispatchers: s.opts.Dispatchers,
		Initial:     sc.FirstVersion(s.opts.Policy, names(node.Registrar, registrars)),
		OnSaved:     func(config *store.Config) { s.player.Saved(name, s.env.Now(), play.Describe(config)) },
	})
	p.stop = func(done func()) { c.Stop(done) }
	return err
}
