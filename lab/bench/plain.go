package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/check"
	"larkspur/lab/host"
	"larkspur/lab/play"
	"larkspur/lab/record"
	result "larkspur/lab/report"
	"larkspur/lab/stock"
)

const (
	// serverCores is how many of a host's free cores get one model server. One Go process collects garbage for too long on more.
	serverCores = 4
	// plainLead is how far ahead time 0 is set, so that every generator hears of it and has connected to every balancer.
	plainLead = time.Second
)

// PlainRun is what a bench's load generators saw of a plain stack.
type PlainRun struct {
	Run   *record.Run
	Tally *check.Tally
	Usage *result.Bench // with the balancers as dispatchers, and the servers as workers
}

// plainStack starts the servers, the balancers and the load generators in turn, and has those play one run.
type plainStack struct {
	env    node.Env
	opts   *Options
	crew   *host.Crew
	meter  meter
	shared host.Cluster
	// These are by role and by name.
	roles   map[node.Role][]*member
	members map[string]*member
	finish  func(*PlainRun, error)
}

// PlayPlain offers a scenario's load to a plain stack, with none of its events. It places the stack on hosts as Play does a cluster.
func PlayPlain(ctx context.Context, opts Options, stack host.Plain) (run *PlainRun, err error) {
	if err := opts.check(); err != nil {
		return nil, err
	}
	scratch, err := os.MkdirTemp("", "larkspur-")
	if err != nil {
		return nil, err
	}
	defer func() { _ = os.RemoveAll(scratch) }()
	if err := opts.fillFolders(scratch); err != nil {
		return nil, err
	}
	loop, err := opts.newLoop(node.Peer{Role: node.Operator, Name: "bench"})
	if err != nil {
		return nil, err
	}
	defer loop.Close()
	p := &plainStack{env: loop, opts: &opts, members: map[string]*member{}}
	p.shared = host.Cluster{Scenario: opts.Play.Scenario, Generators: opts.generators(), Gateways: map[string]string{}, Plain: &stack}
	var failure error
	p.finish = func(r *PlainRun, err error) {
		if run == nil && failure == nil {
			run, failure = r, err
			dismiss(loop, p.crew)
		}
	}
	if err := p.gatherCrew(); err != nil {
		return nil, err
	}
	failLater := func(err error) { loop.Post(func() { p.fail(err) }) }
	if opts.Listen == "" {
		stop, err := opts.startAgent(p.crew.Addr, failLater)
		if err != nil {
			return nil, err
		}
		defer stop()
	}
	defer context.AfterFunc(ctx, func() { failLater(errors.New("interrupted")) })()
	loopErr := loop.Run(context.WithoutCancel(ctx))
	return run, errors.Join(failure, loopErr)
}

func (p *plainStack) fail(err error) { p.finish(nil, err) }

func (p *plainStack) gatherCrew() (err error) {
	o := p.opts
	p.crew, err = host.NewCrew(p.env, host.CrewOptions{
		Listen: cmp.Or(o.Listen, "127.0.0.1:0"), Hosts: o.Hosts, Build: o.Agent.Build, Joined: p.joined, Event: p.event,
	})
	if err != nil {
		return err
	}
	p.meter = newMeter(p.env, p.crew)
	if o.Listen != "" && o.Play.Progress != nil {
		_, _ = fmt.Fprintf(o.Play.Progress, "waiting for %d hosts at %s\n", o.Hosts, p.crew.Addr)
	}
	return nil
}

func (p *plainStack) joined(r *host.Remote) {
	switch {
	case p.roles != nil:
		p.fail(fmt.Errorf("host %s was restarted", r.Name))
	case len(p.crew.Remotes) == p.opts.Hosts:
		p.lay()
	}
}

// lay puts the balancers and generators where a cluster's dispatchers and generators would be, and servers where its workers would.
func (p *plainStack) lay() {
	counts := p.opts.counts()
	l, err := place(profilesOf(p.crew), counts, func(role node.Role, index int) string { return zoneOf(&p.shared, role, index) })
	if err != nil {
		p.fail(err)
		return
	}
	for i, cores := range l.workerCores {
		for range int(math.Ceil(cores / serverCores)) {
			l.hosts[node.Worker] = append(l.hosts[node.Worker], i)
		}
	}
	p.roles = map[node.Role][]*member{}
	for role := range host.PlainPorts {
		for i, at := range l.hosts[role] {
			m := &member{host: p.crew.Remotes[at], Start: host.Start{Node: node.Peer{Role: role, Name: nameOf(role, i)}, Index: i, Cluster: &p.shared}}
			p.roles[role], p.members[m.Node.Name] = append(p.roles[role], m), m
		}
	}
	p.startAll(node.Worker, func() {
		p.shareServers()
		p.startAll(node.Dispatcher, p.startGenerators)
	})
}

// shareServers gives each balancer its own run of the servers, as a cell has its own machines. If every balancer called every
// server, hardly two calls would share a packet.
func (p *plainStack) shareServers() {
	servers, balancers := p.roles[node.Worker], p.roles[node.Dispatcher]
	for i, m := range balancers {
		cluster, stack := p.shared, *p.shared.Plain
		from, to := i*len(servers)/len(balancers), ((i+1)*len(servers)+len(balancers)-1)/len(balancers)
		for _, server := range servers[from:to] {
			stack.Servers = append(stack.Servers, server.Addrs[0])
		}
		cluster.Plain, m.Cluster = &stack, &cluster
	}
}

func (p *plainStack) startGenerators() {
	for _, m := range p.roles[node.Dispatcher] {
		p.shared.Dispatchers, p.shared.Gateways[m.Node.Name] = append(p.shared.Dispatchers, m.Addrs[0]), stock.PlainScheme+m.Addrs[0]
	}
	p.startAll(node.Client, p.offer)
}

// startAll starts a role's processes, and calls next once each has said that it is ready.
func (p *plainStack) startAll(role node.Role, next func()) {
	late := p.env.NewTimer(func() {
		p.fail(fmt.Errorf("not every %s was ready after %v: check --advertise and --ports on each host", result.RoleName(role), joinPatience))
	})
	late.Set(p.env.Now() + joinPatience)
	all := newGathering(len(p.roles[role]), func(error) {
		late.Set(node.Never)
		next()
	})
	for _, m := range p.roles[role] {
		m.onReady = func() { all.add(nil) }
		if host.PlainPorts[role] == 0 {
			p.ask(m, host.Request{Start: &m.Start}, func(*host.Reply) {})
			continue
		}
		p.ask(m, host.Request{Reserve: host.PlainPorts[role]}, func(r *host.Reply) {
			m.Addrs = r.Addrs
			p.ask(m, host.Request{Start: &m.Start}, func(*host.Reply) {})
		})
	}
}

func (p *plainStack) ask(m *member, request host.Request, next func(*host.Reply)) {
	m.host.Ask(request, func(r *host.Reply, err error) {
		if err != nil {
			p.fail(err)
		} else {
			next(r)
		}
	})
}

func (p *plainStack) event(r *host.Remote, e *host.Event) {
	m := p.members[e.Node.Name]
	var line report
	switch {
	case e.Crash != "":
		p.fail(fmt.Errorf("%s, on host %s, ended unasked: %s", e.Node.Name, r.Name, e.Crash))
	case m == nil || json.Unmarshal(e.Line, &line) != nil:
	case line.Ready:
		once(&m.onReady)
	case line.Answer != nil && line.Answer.Error != "":
		p.fail(fmt.Errorf("%s: %s", e.Node.Name, line.Answer.Error))
	case line.Answer != nil && len(m.waiting) > 0:
		m.waiting[0](line.Answer, nil)
	}
}

// offer has the generators play the run, and finishes with their tallies.
func (p *plainStack) offer() {
	s := p.opts.Play.Scenario
	run := &record.Run{Scenario: s, Policy: p.opts.Play.Policy, RatedQPS: p.opts.Plan.RatedQPS, ClockError: clockError}
	tally, zero := check.NewTally(run), p.env.Now()+plainLead
	p.meter.follow(play.Offer{Run: run, Zero: zero})
	p.env.NewTimer(func() { p.fail(errors.New("a load generator's host has gone silent")) }).Set(zero + run.End() + host.AbandonAfter)
	all := newGathering(len(p.roles[node.Client]), func(err error) {
		p.meter.await(zero, p.env.Now()+samplePatience, func() { p.finish(&PlainRun{run, tally, p.meter.summary(zero)}, err) })
	})
	for _, m := range p.roles[node.Client] {
		m.waiting = append(m.waiting, func(a *answer, _ error) { all.add(tally.Merge(a.Tally)) })
		m.write(order{Run: run, Zero: m.host.Clock(zero)})
	}
}
