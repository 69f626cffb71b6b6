// Package host runs a cluster's processes on one host: the workers that a simulated cloud places there, and the roles that
// a bench, or load test, asks for.
//
// An Agent is the process that does so on each host. It has two links, and this package holds both ends of each:
//
//   - To the cloud: the agent's carrier runs the workers that the cloud's Fleet places on it.
//   - To the bench: the agent's employer takes requests from the bench's Crew.
//
// Both links use a tether, which is a connection that redials.
package host

import (
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/noise"
	"larkspur/lab/proc"
	"larkspur/lab/witness"
)

// endGracePeriod is how long processes get to end by themselves, and write their CPU profiles, once a run is over.
const endGracePeriod = time.Second

// Options configure an Agent.
type Options struct {
	// Binary is larkspur's own, and Env the environment that it is started in.
	Binary string
	Env    []string
	// Carry, if set, joins a cloud for good. Otherwise the agent works for the bench at Bench.
	Carry *Carry
	Bench string

	// The rest is for a bench.
	Profile
	Build string
	// Advertise is the name or address under which other hosts reach this one.
	Advertise string
	Ports     PortRange
	// Dir gets a folder for the run, with each role's disk and log. The next run deletes it.
	Dir string
	// Ended is called after each run, and after a bench has refused the agent.
	Ended func(err error)
}

// Agent runs one host's processes. They die with it.
type Agent struct {
	env     node.Env
	opts    Options
	session uint64
	bench   *employer // nil without one
	// lastExit is when the last of the halted processes is to be killed.
	lastExit time.Duration
	counters map[node.Role]roleCounters
	*shift
}

// shift is what an agent holds for one run.
type shift struct {
	folder   string            // empty without a bench
	named    map[string]*child // the latest process of each name, ended or not
	running  map[*child]bool
	spent    map[node.Role]Usage // by ended processes
	carrier  *carrier
	noise    noise.Rules // in force, on this host's Clock
	reserved []io.Closer // locks on its folder and ports
}

// child is one process.
type child struct {
	*proc.Child
	node   node.Peer
	asked  bool // to end
	paused bool
	detail proc.Detail // as last measured
	// onExit replaces the event that says so.
	onExit func(crash string)
}

// NewAgent starts an agent.
func NewAgent(env node.Env, opts Options) *Agent {
	a := &Agent{env: env, opts: opts, session: env.Rand().Uint64(), shift: newShift(""), counters: map[node.Role]roleCounters{}}
	if opts.Carry != nil {
		a.carrier = newCarrier(a, *opts.Carry)
	} else {
		a.bench = newEmployer(a)
	}
	return a
}

func newShift(folder string) *shift {
	return &shift{folder: folder, named: map[string]*child{}, running: map[*child]bool{}, spent: map[node.Role]Usage{}}
}

// Stop ends every process, and calls done when they have all gone. Without a bench, it first lets the machines be replaced.
func (a *Agent) Stop(done func()) {
	if a.bench == nil && a.carrier != nil {
		a.carrier.leave(func() { a.endShift(done) })
		return
	}
	if a.bench != nil {
		a.bench.tether.stop()
	}
	a.endShift(done)
}

func (a *Agent) endShift(done func()) {
	old := a.shift
	a.shift = newShift("")
	if old.carrier != nil {
		old.carrier.tether.stop()
	}
	children := slices.Collect(maps.Keys(old.running))
	a.env.Go(func() {
		var all sync.WaitGroup
		limit := time.Now().Add(endGracePeriod)
		for _, c := range children {
			all.Go(func() { c.End(limit) })
		}
		all.Wait()
		for _, lock := range old.reserved {
			_ = lock.Close()
		}
	}, done)
}

// spawn starts a process, once the last one of its name has gone.
func (a *Agent) spawn(n node.Peer, spec proc.Spec) *child {
	s, c, previous, prepare := a.shift, &child{node: n}, a.named[n.Name], spec.Prepare
	if previous != nil {
		previous.signal(Kill)
	}
	spec.Path, spec.Env = a.opts.Binary, slices.Concat(a.opts.Env, spec.Env)
	spec.Args = append(spec.Args, "--control-pipe", "--name="+n.Name)
	var counterErr error
	if a.bench != nil && n.Role != witness.Role {
		var counter roleCounters
		counter, counterErr = a.countersOf(n.Role)
		spec.Args = append(spec.Args, "--counters="+counter.path)
	}
	spec.Prepare = func() error {
		if previous != nil {
			<-previous.Done()
		}
		if counterErr != nil || prepare == nil {
			return counterErr
		}
		return prepare()
	}
	spec.Exited = func(cpu time.Duration, err error) {
		a.env.Post(func() {
			delete(s.running, c)
			spent := s.spent[n.Role]
			spent.Add(Usage{CPU: cpu, Detail: c.detail})
			s.spent[n.Role] = spent
			if s == a.shift {
				a.exited(c, spec.Log, err)
			}
		})
	}
	c.Child = proc.Start(spec)
	s.named[n.Name], s.running[c] = c, true
	if len(s.noise) > 0 {
		a.sendNoise(c)
	}
	return c
}

func (a *Agent) exited(c *child, log string, err error) {
	crash := ""
	if !c.asked {
		err = cmp.Or(err, errors.New("exit status 0"))
		crash = err.Error() + tail(log)
		a.env.Log().Warn("a process ended by itself", "name", c.node.Name, "how", err)
	}
	switch {
	case c.onExit != nil:
		c.onExit(crash)
	case a.named[c.node.Name] == c || a.named[c.node.Name] == nil:
		a.tell(Event{Node: c.node, Exited: true, Crash: crash})
	}
}

var signals = map[Signal]syscall.Signal{Kill: syscall.SIGKILL, Stop: syscall.SIGTERM, Pause: syscall.SIGSTOP, Resume: syscall.SIGCONT}

func (c *child) signal(s Signal) {
	if sig, ok := signals[s]; ok {
		c.asked = c.asked || s == Kill || s == Stop
		c.paused = s == Pause || c.paused && s != Resume
		c.Signal(sig)
	}
}

func (c *child) send(v any) {
	line, _ := json.Marshal(v) // orders hold nothing that JSON can't
	c.Send(line)
}

// tell passes an event to the bench, if there is one.
func (a *Agent) tell(e Event) {
	if a.bench != nil {
		if e.At == 0 {
			e.At = Clock()
		}
		a.bench.channel.add(e)
	}
}

// tail returns the end of a log, indented, for a message.
func tail(path string) string {
	f, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer func() { _ = f.Close() }()
	end := make([]byte, 4096)
	size, _ := f.Seek(0, io.SeekEnd)
	n, _ := f.ReadAt(end, max(size-int64(len(end)), 0))
	return strings.ReplaceAll("\n"+strings.TrimSpace(string(end[:n])), "\n", "\n    ")
}

// measure reads every process's usage, off the loop: there may be thousands.
func (a *Agent) measure(done func(map[node.Role]Usage)) {
	usage := maps.Clone(a.spent)
	for role, c := range a.counters {
		u := usage[role]
		u.Main, u.Fronts, u.Machines = c.main.read(), c.fronts.read(), c.machines.Read()
		usage[role] = u
	}
	children := slices.Collect(maps.Keys(a.running))
	details := map[*child]proc.Detail{}
	a.env.Go(func() {
		for _, c := range children {
			if got, err := c.Usage(); err == nil {
				detail := proc.Detail{Kernel: got.Kernel}
				if c.node.Role != node.Worker { // they have too many threads to read
					detail.Ready, detail.DiskBytes = c.Waits()
				}
				details[c] = detail
				sum := usage[c.node.Role]
				sum.Add(Usage{Processes: 1, CPU: got.CPU, Detail: detail, Resident: got.Resident, Largest: got.Resident, LargestOwn: got.Own})
				usage[c.node.Role] = sum
			}
		}
	}, func() {
		for c, detail := range details {
			c.detail = detail
		}
		done(usage)
	})
}

// Add adds other processes' usage.
func (u *Usage) Add(o Usage) {
	u.Processes, u.CPU, u.Resident = u.Processes+o.Processes, u.CPU+o.CPU, u.Resident+o.Resident
	u.Largest, u.LargestOwn = max(u.Largest, o.Largest), max(u.LargestOwn, o.LargestOwn)
	u.Detail.Add(o.Detail, 1)
	u.Machines.Add(o.Machines, 1)
	u.Main.Add(&o.Main, 1)
	u.Fronts.Add(&o.Fronts, 1)
}
