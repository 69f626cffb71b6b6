package host

import (
	"encoding/json"
	"slices"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/lab/cloud"
	"larkspur/lab/machine"
)

// Frames between a host and the cloud. The host dials.
const (
	kindJoin    byte = iota + 64 // host: joining
	kindOrders                   // cloud: []machine.Order. The first one, which may be empty, answers the join.
	kindLeaving                  // host, empty: it is stopping, and waits for kindMayGo
	kindMayGo                    // cloud, empty
)

// joining introduces a host to the cloud.
type joining struct {
	Session uint64  `json:"session"` // new each time that the agent starts
	Cores   float64 `json:"cores"`
	Zone    Zone    `json:"zone,omitempty"`
	// Machines lists those that it was told to boot and not yet to kill, dead ones too.
	Machines []string `json:"machines"`
}

// Fleet is the cloud's side of its hosts: a cloud.Launcher that places each worker on one of them, by their cores.
type Fleet struct {
	env  node.Env
	seed uint64
	// Running is the cloud's method of that name. It must be set before the Env runs.
	Running func(name string) bool
	// Evacuate is the cloud's too, or nil if a host that stops is to take its machines with it.
	Evacuate func(names []string) bool
	// Scatter spreads every cell over all the hosts, instead of keeping it to a few.
	Scatter bool
	// Features is the catalog's, for machines that run a real model.
	Features int
	// Loading is what a load costs a simulated machine.
	Loading machine.Loading

	membership config.Membership // that machines last booted with
	hosts      []*member
	placed     map[string]*placement
	homeless   []*placement             // booted while no host was in touch
	ends       map[string]time.Duration // of warned machines
}

type member struct {
	name     string
	joined   joining
	conn     node.Conn // nil while it is away
	heard    time.Duration
	leaving  bool
	machines int
	coming   map[string]bool // machines that are still booting, whose processes it starts meanwhile
	orders   []machine.Order
}

type placement struct {
	spec *machine.Spec // nil if the machine was placed before the cloud restarted
	host *member
}

// NewFleet returns a fleet without hosts, whose machines draw their speed and noise from the seed.
func NewFleet(env node.Env, seed uint64) *Fleet {
	f := &Fleet{env: env, seed: seed, placed: map[string]*placement{}, ends: map[string]time.Duration{}}
	env.EachTurn(func() {
		for _, m := range f.hosts {
			if len(m.orders) > 0 {
				m.flush()
			}
		}
	})
	return f
}

// Accept is for cloud.Options.
func (f *Fleet) Accept(c node.Conn) node.Handler {
	if c.Peer().Role != node.Host {
		return nil
	}
	return &visit{fleet: f}
}

// Note is for cloud.Options.OnEntry. It has a host start each machine's process while the machine boots.
func (f *Fleet) Note(e cloud.Entry) {
	switch {
	case e.Event == cloud.Released || e.Event == cloud.Reclaimed:
		f.forget(e.Name)
	case e.Event == cloud.Rented && e.Until > e.At:
		if m := f.choose(e.Name, e.Type, e.Zone, e.Seat); m != nil {
			m.coming[e.Name] = true
			m.order(machine.Order{Machine: e.Name, BootsIn: e.Until - e.At})
		}
	}
}

// Start implements cloud.Launcher.
func (f *Fleet) Start(m cloud.Machine) {
	p := &placement{spec: &machine.Spec{Name: m.Name, Type: m.Type, Seat: m.Seat, Membership: m.Membership, Features: f.Features, Described: m.Described, Seed: f.seed}}
	if m.Runs != nil {
		p.spec.Runs, p.spec.Features = m.Runs.ModelID, m.Runs.Features
		p.spec.Loading, p.spec.Preloaded = f.Loading, m.First
	}
	f.placed[m.Name], f.membership = p, m.Membership
	f.place(p)
}

// Warn implements cloud.Launcher.
func (f *Fleet) Warn(name string, left time.Duration) {
	f.ends[name] = f.env.Now() + left
	f.passWarning(name)
}

// Kill implements cloud.Launcher.
func (f *Fleet) Kill(name string) {
	if p := f.placed[name]; p != nil && p.host != nil {
		p.host.machines--
		p.host.order(machine.Order{Machine: name, Kill: true})
	}
	delete(f.placed, name)
	delete(f.ends, name)
}

func (f *Fleet) place(p *placement) {
	p.host = f.choose(p.spec.Name, p.spec.Type.Name, p.spec.Type.Zone, p.spec.Seat)
	if p.host == nil {
		f.homeless = append(f.homeless, p)
		return
	}
	p.host.machines++
	p.host.order(machine.Order{Machine: p.spec.Name, Boot: p.spec})
	f.passWarning(p.spec.Name)
}

func (f *Fleet) placeHomeless() {
	waiting := f.homeless
	f.homeless = nil
	for _, p := range waiting {
		if f.placed[p.spec.Name] == p {
			f.place(p)
		}
	}
}

func (f *Fleet) passWarning(name string) {
	end, warned := f.ends[name]
	if p := f.placed[name]; warned && p != nil && p.host != nil {
		p.host.order(machine.Order{Machine: name, Warn: new(max(end-f.env.Now(), 0))})
	}
}

// join makes up for whatever the host missed while it was away, or the cloud forgot when it restarted.
func (f *Fleet) join(c node.Conn, j joining) *member {
	i := slices.IndexFunc(f.hosts, func(m *member) bool { return m.name == c.Peer().Name })
	if i < 0 {
		i, f.hosts = len(f.hosts), append(f.hosts, &member{name: c.Peer().Name})
	}
	m := f.hosts[i]
	if m.conn != nil {
		m.conn.Close()
	}
	restarted := m.joined.Session != j.Session
	*m = member{name: m.name, joined: j, conn: c, coming: map[string]bool{}}

	has := map[string]bool{}
	for _, name := range j.Machines {
		has[name] = true
		if !f.Running(name) {
			m.order(machine.Order{Machine: name, Kill: true})
		} else if f.placed[name] == nil {
			f.placed[name] = &placement{host: m}
		}
	}
	for name, p := range f.placed {
		if p.host != m {
			continue
		}
		if !has[name] && (restarted || p.spec == nil) {
			delete(f.placed, name) // it died with its host, and is billed until a controller releases it
			continue
		}
		if !has[name] {
			m.order(machine.Order{Machine: name, Boot: p.spec})
		}
		m.machines++
		f.passWarning(name)
	}
	m.flush()
	return m
}

// evacuating has a stopping host's machines warned, and reports whether it should wait for them to be replaced. In a stop
// of the whole cluster there is no one to replace them, or nowhere.
func (f *Fleet) evacuating(m *member) bool {
	var names []string
	for name, p := range f.placed {
		if p.host == m {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	canMove := len(names) > 0 && f.Evacuate != nil && slices.ContainsFunc(f.hosts, f.takesMachines)
	return canMove && f.Evacuate(names)
}

func (f *Fleet) takesMachines(m *member) bool {
	return m.conn != nil && !m.leaving && f.env.Now()-m.heard < silenceTimeout
}

func (m *member) order(o machine.Order) { m.orders = append(m.orders, o) }

func (m *member) flush() {
	if m.conn != nil {
		node.SendJSON(m.conn, kindOrders, m.orders)
	}
	m.orders = nil
}

// visit is one connection from a host.
type visit struct {
	fleet *Fleet
	host  *member
}

func (v *visit) Opened(node.Conn) {}

func (v *visit) Closed(c node.Conn, _ error) {
	if v.host != nil && v.host.conn == c {
		v.host.conn = nil
	}
}

func (v *visit) Frame(c node.Conn, kind byte, body []byte) {
	var j joining
	switch {
	case kind == kindHeartbeat && v.host != nil:
		c.Reserve(kindHeartbeat, 0, 0)
	case kind == kindLeaving && v.host != nil:
		v.host.leaving = true
	case kind == kindJoin && v.host == nil && json.Unmarshal(body, &j) == nil && j.Cores > 0:
		v.host = v.fleet.join(c, j)
	default:
		v.fleet.env.Log().Warn("bad frame from a host", "host", c.Peer().Name, "kind", kind)
		c.Close()
		v.Closed(c, nil)
		return
	}
	v.host.heard = v.fleet.env.Now()
	v.fleet.placeHomeless()
	if v.host.leaving && !v.fleet.evacuating(v.host) {
		c.Reserve(kindMayGo, 0, 0)
	}
}
