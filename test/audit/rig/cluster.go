package rig

import (
	"context"
	_ "embed"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"larkspur/test/audit/judge"
)

//go:embed catalog.yaml
var catalog []byte

// types repeats catalog.yaml for the judge.
func types(scale int) []judge.Type {
	const ms = time.Millisecond
	small := judge.Type{Name: "small", Price: 57_000, Quota: 40 * scale, Boot: 2 * time.Second, Slots: 1, Curve: []judge.Point{{Products: 10, Time: 3 * ms}, {Products: 1000, Time: 84 * ms}}}
	small.Burst.Share = 0.8
	return []judge.Type{small, {Name: "accel", Price: 526_000, Quota: 4 * scale, Boot: 3 * time.Second, Slots: 1, Curve: []judge.Point{{Products: 10, Time: 6 * ms}, {Products: 4096, Time: 57 * ms}}}}
}

const (
	// Deadline is that of the load. It is long, so that a shared host's stalls seldom decide a verdict.
	Deadline = 250 * time.Millisecond
	// Budget is the first budget, in dollars an hour.
	Budget = 3.2

	demand = 1000 // queries a second, as in the scenario

	scenario = `name: audit
catalog: catalog.yaml
seed: %d
budget_usd_per_hour: %v
demand_qps: 1000
dispatchers: %d
classes: [{name: ranking, share: 1, deadline: %v, sizes: [[10, 1], [100, 1], [300, 1], [900, 1]]}]
load: [{at: 0s, qps: 1000}, {at: 60s, qps: 1000}]
`
	habits = "cloud: {list_lag: %v, late_requests: {share: 0.3, by: %v}, minimum_bill: %v}\n"
	// The habits' times are short enough for a case to see a cut met, and longer than an election or a boot.
	listLag, lateBy, minimumBill = 4 * time.Second, 5 * time.Second, 4 * time.Second
)

// sizes are those of the scenario.
var sizes = []int{10, 100, 300, 900}

// Options describe one run.
type Options struct {
	Binary, Dir              string
	Seed                     uint64
	Controllers, Dispatchers int
	// Scale multiplies the budget, the quotas and the load. It must divide Dispatchers. From 2 up, there are several cells.
	Scale int
	// Models is the number of machines of the operator's own, each with a model server. With any, nothing is rented.
	Models int
	// Clients names Go clients to start beside go-a and go-b. They carry load only if the traffic names them.
	Clients []string
	// Rated is the load before the case sets its own, as a multiple of the first rating. 0 means the usual.
	Rated float64
	// Habits gives the cloud EC2's: it lists late, loses replies, obeys such calls late, and has a minimum bill.
	Habits bool
}

// Cluster is a running cluster under load. Its methods end the case if they can't do their job.
type Cluster struct {
	Controllers, Registrars, Dispatchers, Hosts []*Node
	Cloud                                       *Node
	Models                                      []*Model
	Rand                                        *rand.Rand

	ctx         context.Context
	binary, dir string
	host        string
	nodes       []*Node
	cuts        int
	frozen      []*os.Process
	load        *load
	began       time.Time
	log         *os.File

	mu         sync.Mutex
	evidence   judge.Evidence
	complaints [][2]string
}

// Run starts a cluster, plays the case under load, ends every process, and judges what was seen.
func Run(ctx context.Context, o Options, play func(*Cluster)) *judge.Report {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c := &Cluster{ctx: ctx, binary: o.Binary, dir: o.Dir, began: time.Now(), Rand: rand.New(rand.NewPCG(o.Seed, 0))}
	// A loopback address of its own keeps a port free while its node is dead, and other clusters out of reach.
	c.host = fmt.Sprintf("127.%d.%d.%d", 64+rand.IntN(128), rand.IntN(256), 1+rand.IntN(254))
	c.evidence = judge.Evidence{Types: types(o.Scale), Controllers: o.Controllers, Budget: micros(Budget * float64(o.Scale)), Slack: 100 * time.Millisecond}
	c.attempt(func() {
		c.startWitness(o.Clients)
		c.boot(o)
		c.load = newLoad(c, o)
		c.Sleep(1)
		play(c)
	})
	if c.load != nil {
		c.load.finish()
	}
	c.shutDown()
	report := new(judge.Report)
	if c.load != nil {
		c.attempt(func() { report = judge.Judge(c.gather()) })
	}
	for _, complaint := range c.complaints {
		grade := judge.Violation
		if complaint[0] == voidClause {
			grade = judge.Void
		}
		report.Add(grade, complaint[0], "%s", complaint[1])
	}
	return report
}

func (c *Cluster) attempt(steps func()) {
	defer func() {
		switch p := recover().(type) {
		case nil:
		case abort:
			c.Complain("stuck", "%v", p.error)
		default:
			panic(p)
		}
	}()
	steps()
}

func (c *Cluster) credentials() string { return filepath.Join(c.dir, "credentials") }

func (c *Cluster) add(role string, group *[]*Node) *Node {
	port := 21000 + 3*len(c.nodes)
	addr := func(i int) string { return fmt.Sprint(c.host, ":", port+i) }
	n := &Node{Role: role, Name: fmt.Sprint(role, "-", len(*group)), cluster: c, addr: addr(0), http: addr(1), grpc: addr(2)}
	c.nodes, *group = append(c.nodes, n), append(*group, n)
	return n
}

func addrs(nodes []*Node) (list []string) {
	for _, n := range nodes {
		list = append(list, n.addr)
	}
	return list
}

func (c *Cluster) boot(o Options) {
	file, scale := filepath.Join(c.dir, "scenario.yaml"), fmt.Sprint(o.Scale)
	check(os.MkdirAll(c.dir, 0o700))
	c.log = must(os.Create(filepath.Join(c.dir, "audit.log")))
	text := catalog
	if o.Models > 0 {
		text = append([]byte("features: 1\n"), catalog...)
		c.note(func(e *judge.Evidence) { e.Types = append(e.Types, ownType) })
	}
	check(os.WriteFile(filepath.Join(c.dir, "catalog.yaml"), text, 0o600))
	settings := fmt.Appendf(nil, scenario, o.Seed, Budget, o.Dispatchers/o.Scale, Deadline)
	if o.Habits {
		settings = fmt.Appendf(settings, habits, listLag, lateBy, minimumBill)
		c.note(func(e *judge.Evidence) { e.Lag, e.MinimumBill = listLag+lateBy+minimumBill, minimumBill })
	}
	check(os.WriteFile(file, settings, 0o600))
	if out, err := exec.Command(c.binary, "certs", c.credentials()).CombinedOutput(); err != nil {
		abortf("certs: %w: %s", err, out)
	}
	c.Cloud = c.add("cloud", new([]*Node))
	c.Cloud.args = []string{"--listen", c.Cloud.addr, "--dir", c.Cloud.dir(), "--scenario", file, "--scale", scale}
	c.Cloud.start()
	for range 3 {
		h, r := c.add("host", &c.Hosts), c.add("registrar", &c.Registrars)
		h.args, r.args = []string{"--cloud", c.Cloud.addr}, []string{"--listen", r.addr, "--dir", r.dir()}
		h.start()
		r.start("--fresh")
	}
	for range o.Controllers {
		c.add("controller", &c.Controllers)
	}
	for i, n := range c.Controllers {
		n.args = []string{
			"--controllers", strings.Join(addrs(c.Controllers), ","), "--index", fmt.Sprint(i), "--admin", n.http, "--dir", n.dir(),
			"--registrars", strings.Join(addrs(c.Registrars), ","), "--scenario", file, "--scale", scale,
		}
		if o.Models == 0 {
			n.args = append(n.args, "--cloud", c.Cloud.addr)
		}
		n.start("--new-cluster")
	}
	for range o.Dispatchers {
		c.startDispatcher()
	}
	for range o.Models {
		c.addModel()
	}
	c.await("the registrars' votes", time.Minute, func() bool {
		return !slices.ContainsFunc(c.Registrars, func(r *Node) bool { return !r.ready.Load() })
	})
	c.await("the first pool", time.Minute, func() bool {
		v := c.Latest()
		return v.RatedQPS > modelQPS*float64(o.Models) && !slices.ContainsFunc(v.Pool, func(g judge.Group) bool { return g.State != "serving" })
	})
	c.note(func(e *judge.Evidence) {
		e.Declared = e.Versions[0].Workload.Classes
		if o.Models == 0 {
			e.Demand = demand * float64(o.Scale)
		}
	})
	for _, n := range c.Controllers {
		check(n.process.Signal(syscall.SIGSTOP)) // so that the copy is of one moment
		check(os.CopyFS(n.dir()+".old", os.DirFS(n.dir())))
		check(n.process.Signal(syscall.SIGCONT))
	}
	for _, n := range c.Dispatchers {
		n.AwaitReady()
	}
	c.Sleep(1)
}

func (c *Cluster) startDispatcher() *Node {
	n := c.add("dispatcher", &c.Dispatchers)
	n.args = []string{"--listen", n.addr, "--http", n.http, "--grpc", n.grpc, "--controllers", strings.Join(addrs(c.Controllers), ",")}
	n.start()
	return n
}

// AddDispatcher starts one more dispatcher, and puts it behind the stock clients' balancer.
func (c *Cluster) AddDispatcher() *Node {
	n := c.startDispatcher()
	c.Logf("add %s", n.Name)
	n.AwaitReady()
	c.load.addGateway(n)
	return n
}

func (c *Cluster) shutDown() {
	for _, m := range c.Models {
		_ = m.server.Close()
	}
	for _, p := range c.frozen {
		_ = p.Kill() // a stopped worker wouldn't see its host go
	}
	for _, n := range slices.Backward(c.nodes) {
		if n.process != nil {
			n.end(syscall.SIGKILL)
		}
	}
}

func (c *Cluster) now() time.Duration { return time.Since(c.began) }

func (c *Cluster) note(change func(*judge.Evidence)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change(&c.evidence)
}

// fault notes the start of a fault. It lasts until end is called.
func (c *Cluster) fault(f judge.Fault) (end func()) {
	c.Logf("%s %v %v", f.Kind, f.Nodes, f.From)
	var i int
	f.At, f.Until = c.now(), judge.Never
	c.note(func(e *judge.Evidence) { i, e.Faults = len(e.Faults), append(e.Faults, f) })
	return func() {
		c.Logf("end of %s %v", f.Kind, f.Nodes)
		c.note(func(e *judge.Evidence) { e.Faults[i].Until = c.now() })
	}
}

// Complain reports a violation that the judge can't see in the evidence.
func (c *Cluster) Complain(clause, format string, args ...any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.complaints = append(c.complaints, [2]string{clause, fmt.Sprintf("at %.1fs ", c.now().Seconds()) + fmt.Sprintf(format, args...)})
}

// Void reports that a case didn't reach the state that it is meant to test.
func (c *Cluster) Void(format string, args ...any) { c.Complain(voidClause, format, args...) }

const voidClause = "evidence"

// Logf adds a line to the run's audit.log.
func (c *Cluster) Logf(format string, args ...any) {
	fmt.Fprintf(c.log, "%s %7.3fs %s\n", time.Now().Format("15:04:05.000"), c.now().Seconds(), fmt.Sprintf(format, args...))
}

// Latest returns the highest version that any controller has reported.
func (c *Cluster) Latest() (latest judge.Version) {
	c.note(func(e *judge.Evidence) {
		for _, v := range e.Versions {
			if v.Version > latest.Version {
				latest = v
			}
		}
	})
	return latest
}

// Leader waits for a leader, and returns the one with the highest term.
func (c *Cluster) Leader() (leader *Node) {
	c.await("a leader", 20*time.Second, func() bool {
		leader = slices.MaxFunc(c.Controllers, func(a, b *Node) int { return int(a.term.Load()) - int(b.term.Load()) })
		return leader.term.Load() > 0
	})
	return leader
}

// Busy returns a dispatcher that holds machines: the one that gave the latest prediction.
func (c *Cluster) Busy() *Node {
	var name string
	c.await("a prediction", 20*time.Second, func() bool {
		c.note(func(e *judge.Evidence) {
			if n := len(e.Attempts); n > 0 && e.Attempts[n-1].Outcome == judge.Predicted {
				name = e.Attempts[n-1].Dispatcher
			}
		})
		return name != ""
	})
	return c.Dispatchers[slices.IndexFunc(c.Dispatchers, func(n *Node) bool { return n.Name == name })]
}

// Sleep lets the load run.
func (c *Cluster) Sleep(seconds float64) {
	select {
	case <-c.ctx.Done():
		check(c.ctx.Err())
	case <-time.After(time.Duration(seconds * float64(time.Second))):
	}
}

func (c *Cluster) await(what string, limit time.Duration, done func() bool) {
	for start := time.Now(); !done(); c.Sleep(0.001) {
		if time.Since(start) > limit {
			abortf("waited %v for %s", limit, what)
		}
	}
}
