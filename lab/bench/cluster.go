package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/control/admin"
	"larkspur/lab/host"
	"larkspur/lab/misses"
	"larkspur/lab/noise"
	"larkspur/lab/play"
	result "larkspur/lab/report"
	"larkspur/lab/scenario"
	"larkspur/lab/witness"
)

const registrars = play.Registrars

// cluster is the play.Stage of real processes.
type cluster struct {
	ctx    context.Context // ends with the play
	env    node.Env
	opts   *Options
	player *play.Player
	crew   *host.Crew
	admin  *admin.Client

	shared   host.Cluster
	roles    map[node.Role][]*member // all but workers
	members  map[string]*member
	carries  map[*host.Remote]*host.Carry
	carrying map[*host.Remote]bool
	laid     time.Duration // when the roles were placed, or the latest controller first listened
	meter    meter
	noise    noise.Rules // in force
	notes    []string
	crossed  uint64 // bytes between zones

	witnesses witnesses
	accounts  map[time.Duration]*leaderAccount // of each run by stock callers, by its time 0
}

// member is one node, through all its processes.
type member struct {
	host.Start
	host        *host.Remote
	machineType string
	zone        string
	alive       bool
	successor   bool            // it replaced another, so no copy of its disk was taken
	fallen      bool            // it ended unasked
	born        time.Duration   // when a worker first started
	scraped     *misses.Reading // the latest of a controller's metrics

	onListen, onReady, onExit func()
	waiting                   []func(*answer, error) // for the answers to its orders
}

// Start implements play.Stage.
func (c *cluster) Start(p *play.Player) {
	c.player = p
	if c.opts.Listen != "" {
		c.say("waiting for %d hosts at %s", c.opts.Hosts, c.crew.Addr)
	}
}

func (c *cluster) say(format string, args ...any) { c.player.Say(format, args...) }

func (c *cluster) joined(r *host.Remote) {
	switch {
	case c.roles != nil:
		c.returned(r)
	case len(c.crew.Remotes) == c.opts.Hosts:
		if err := c.lay(); err != nil {
			c.player.Fail(err)
		}
	default:
		c.say("host %s has joined: %d of %d", r.Name, len(c.crew.Remotes), c.opts.Hosts)
	}
}

// lay places every role, and reserves its addresses.
func (c *cluster) lay() error {
	s := c.opts.Play.Scenario
	c.shared = host.Cluster{Scenario: s, Policy: c.opts.Play.Policy, Generators: c.opts.generators(), ByID: c.opts.Play.ByID, Scatter: c.opts.Scatter}
	l, err := place(profilesOf(c.crew), c.opts.counts(), c.zoneOf)
	if err != nil {
		return err
	}
	c.roles, c.carries = map[node.Role][]*member{}, map[*host.Remote]*host.Carry{}
	c.carrying, c.laid = map[*host.Remote]bool{}, c.env.Now()
	for i, cores := range l.workerCores {
		if cores > 0 {
			c.carries[c.crew.Remotes[i]] = &host.Carry{Cores: cores, Pack: c.opts.Pack, PackCores: c.opts.packCores}
		}
	}
	left := 0
	for _, a := range appetites {
		for i, at := range l.hosts[a.role] {
			m := &member{host: c.crew.Remotes[at], Start: host.Start{Node: node.Peer{Role: a.role, Name: nameOf(a.role, i)}, Index: i, Cluster: &c.shared}}
			m.zone = c.zoneOf(a.role, i)
			c.roles[a.role], c.members[m.Node.Name] = append(c.roles[a.role], m), m
			if host.Ports[a.role] == 0 {
				continue
			}
			left++
			m.host.Ask(host.Request{Reserve: host.Ports[a.role]}, c.unlessFailed(func(r *host.Reply) {
				m.Addrs = r.Addrs
				for _, addr := range r.Addrs {
					host.HoldPort(c.ctx, addr)
				}
				left--
				if left == 0 {
					c.startWitnesses(c.startCloud)
				}
			}))
		}
	}
	c.describeLayout()
	return nil
}

func nameOf(role node.Role, index int) string {
	return fmt.Sprintf("%s-%d", result.RoleName(role), index+1)
}

func (c *cluster) unlessFailed(next func(*host.Reply)) func(*host.Reply, error) {
	return func(r *host.Reply, err error) {
		if err != nil {
			c.player.Fail(err)
		} else if next != nil {
			next(r)
		}
	}
}

func (c *cluster) addrs(role node.Role, port int) (addrs []string) {
	for _, m := range c.roles[role] {
		addrs = append(addrs, m.Addrs[port])
	}
	return addrs
}

// target says how operators reach the cluster.
func (c *cluster) target() admin.Target {
	t := admin.Target{Controllers: c.addrs(node.Controller, 1), Credentials: c.opts.Credentials}
	for _, m := range c.roles[node.Dispatcher] {
		t.Dispatchers = append(t.Dispatchers, config.Dispatcher{Name: m.Node.Name, Addr: m.Addrs[0], HTTP: m.Addrs[1], GRPC: m.Addrs[2]})
	}
	return t
}

// startCloud starts the cloud and has the hosts join it. The rest waits for them, or the first host to join would get
// the whole pool.
func (c *cluster) startCloud() {
	c.shared.Controllers = c.addrs(node.Controller, 0)
	c.shared.Registrars, c.shared.Dispatchers = c.addrs(node.Registrar, 0), c.addrs(node.Dispatcher, 0)
	c.shared.Gateways = c.gateways()
	c.admin = admin.NewClient(c.target())
	if c.opts.Play.NoCloud {
		c.startRest()
		return
	}
	c.shared.Cloud = c.cloud().Addrs[0]
	c.startAll(node.Cloud, func() {
		for r, carry := range c.carries {
			carry.Cloud = c.shared.Cloud
			r.Ask(host.Request{Carry: carry}, c.unlessFailed(nil))
		}
	})
}

func (c *cluster) startRest() {
	for _, m := range c.roles[node.Controller] {
		m.onListen = func() { c.laid = c.env.Now() }
	}
	c.startAll(node.Controller, nil)
	// Registrars skip their wait only if they listen before the first dispatcher joins.
	serving := newGathering(2, func(error) { c.startAll(node.Client, c.player.ClientsReady) })
	listening := newGathering(len(c.roles[node.Registrar]), func(error) { c.startAll(node.Dispatcher, func() { serving.add(nil) }) })
	for _, m := range c.roles[node.Registrar] {
		m.onListen = func() { listening.add(nil) }
	}
	c.startAll(node.Registrar, func() { serving.add(nil) })
}

// startAll starts a role in a new cluster. Ready may be nil.
func (c *cluster) startAll(role node.Role, ready func()) {
	all := newGathering(len(c.roles[role])+1, func(error) { once(&ready) })
	for _, m := range c.roles[role] {
		c.start(m, true, scenario.DiskKept, func() { all.add(nil) })
	}
	all.add(nil) // the role may have no members
}

func (c *cluster) start(m *member, first bool, disk scenario.Disk, ready func()) {
	start := m.Start
	start.First, start.Disk = first, disk
	m.alive, m.fallen, m.onReady = true, false, ready
	m.host.Ask(host.Request{Start: &start}, func(_ *host.Reply, err error) {
		switch {
		case m.Node.Role == node.Worker && (err != nil || c.opts.Pack > 1): // it won't say that it is ready
			m.alive = err == nil
			once(&m.onReady)
		case err != nil && !errors.Is(err, host.ErrRestarted):
			c.player.Fail(err)
		}
	})
	c.startMeter(m)
}

// once calls and clears a callback, if it is set.
func once(fn *func()) {
	if call := *fn; call != nil {
		*fn = nil
		call()
	}
}

// returned starts a host's roles again on their disks, after it lost power. Its workers are dead machines.
func (c *cluster) returned(r *host.Remote) {
	c.say("host %s is back, with nothing running", r.Name)
	c.meter.forget(r)
	if len(c.noise) > 0 {
		// Its clock is known only once it has answered something.
		r.Ask(host.Request{Noise: &noise.Rules{}}, func(*host.Reply, error) { c.sendNoise(r) })
	}
	c.startWitness(r)
	for _, m := range c.members {
		if m.host != r {
			continue
		}
		was := m.alive || m.fallen
		c.gone(m)
		switch {
		case m.Node.Role == node.Worker:
		case m.Node.Role == node.Client || !c.player.Begun():
			c.player.Fail(fmt.Errorf("host %s was restarted, and %s can't carry on", r.Name, m.Node.Name))
		case was:
			c.start(m, false, scenario.DiskKept, m.onReady)
		}
	}
	if carry := c.carries[r]; carry != nil && carry.Cloud != "" {
		r.Ask(host.Request{Carry: carry}, nil)
	}
}

// gone notes that a member's process has ended.
func (c *cluster) gone(m *member) {
	m.alive = false
	if m.Node.Role == node.Controller {
		c.player.Leads(m.Node.Name, 0, false)
	}
	waiting := m.waiting
	m.waiting = nil
	for _, done := range waiting {
		done(nil, fmt.Errorf("%s has ended", m.Node.Name))
	}
	once(&m.onExit)
	if m.Node.Role == node.Worker && !m.alive {
		once(&m.onReady) // the cloud has ended it, so it never will be
	}
}

func (c *cluster) event(r *host.Remote, e *host.Event) {
	m := c.members[e.Node.Name]
	switch {
	case e.Node.Role == witness.Role:
		c.witnessed(r, e)
	case e.Carrying && !c.carrying[r]:
		c.carrying[r] = true
		if len(c.carrying) == len(c.carries) {
			c.startRest()
		}
	case e.Started && m == nil:
		c.members[e.Node.Name] = &member{Start: host.Start{Node: e.Node}, host: r, machineType: e.Type, zone: c.zoneOfType(e.Type), alive: true, born: e.At}
	case m == nil:
	case e.Started:
		m.alive = true
	case e.Crash != "":
		c.crashed(m, e.Crash)
	case e.Exited && (m.Node.Role == node.Worker || m.onExit != nil):
		c.gone(m)
	case e.Line != nil:
		var line report
		if err := json.Unmarshal(e.Line, &line); err != nil {
			c.player.Fail(fmt.Errorf("%s wrote a line that can't be read: %w", m.Node.Name, err))
			return
		}
		c.heard(m, e.At, &line)
	}
}

// crashed ends the play, unless it is one in which someone else may kill processes.
func (c *cluster) crashed(m *member, how string) {
	err := fmt.Errorf("%s, on host %s, ended unasked: %s", m.Node.Name, m.host.Name, how)
	if !c.player.Begun() || !c.opts.Play.Idle && c.opts.Outside == "" {
		c.player.Fail(err)
		return
	}
	c.say("%s", err)
	c.gone(m)
	m.fallen = true
}

func (c *cluster) heard(m *member, at time.Duration, line *report) {
	switch name := m.Node.Name; {
	case line.Saved != nil:
		c.player.Saved(name, at, *line.Saved)
	case line.Version > 0:
		c.player.Used(name, at, line.Version, line.Hash)
	case line.Leader != nil:
		c.player.Leads(name, line.Term, *line.Leader && m.alive)
	case line.Bytes != nil:
		c.countCrossings(m, line.Bytes)
	case line.Totals != nil:
		c.player.Progress(name, *line.Totals)
	case line.Answer != nil && len(m.waiting) > 0:
		done := m.waiting[0]
		m.waiting = slices.Delete(m.waiting, 0, 1)
		if line.Answer.Error != "" {
			done(nil, fmt.Errorf("%s: %s", name, line.Answer.Error))
		} else {
			done(line.Answer, nil)
		}
	}
	if line.Addr != "" {
		once(&m.onListen)
	}
	cloudListens := line.Addr != "" && m.Node.Role == node.Cloud
	if line.Ready || line.Voting || cloudListens {
		once(&m.onReady)
	}
}
