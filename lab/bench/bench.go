// Package bench is the stage of real processes: a cluster on this host, or on the hosts whose agents join it.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/internal/control/admin"
	"larkspur/internal/control/plan"
	"larkspur/lab/host"
	"larkspur/lab/machine"
	"larkspur/lab/play"
	"larkspur/lab/proc"
	"larkspur/lab/reference"
	result "larkspur/lab/report"
)

const (
	// clockError covers a line's way through a pipe, and a frame's between hosts, on a busy machine.
	clockError = 100 * time.Millisecond
	// endPatience is how long hosts get to hear that the run is over. One that misses it finds the port closed.
	endPatience = 200 * time.Millisecond
)

// Options configure a cluster.
type Options struct {
	// Play says what to play, and Plan is its first pool.
	Play play.Options
	Plan plan.Plan
	// Agent has the Binary, Env, Build and Ports of the local agent.
	Agent host.Options
	// Dir is where the local agent keeps disks and logs. Without one they are deleted at the end.
	Dir string
	// Listen, if set, is where Hosts agents that someone else starts will join, and no local one is started.
	Listen string
	Hosts  int
	// Credentials is a folder. Without one, the cluster gets new credentials.
	Credentials string
	Pack        int  // the most machines in a worker process; 0 leaves that to choosePacks
	Scatter     bool // see host.Fleet
	Generators  int  // 0 chooses by the load
	// Outside names a file that lists, by the end of the run, the faults that someone else caused.
	Outside string
	// WitnessIdle is how long the witnesses measure the idle hosts, both before the cluster starts and after it ends.
	WitnessIdle time.Duration
	// Up is called when an idle play's first pool serves. The cluster then runs until the context ends.
	Up func(admin.Target) error

	packCores float64 // as in host.Carry
}

// Run is a finished play.
type Run struct {
	*play.Outcome
	usage    *result.Bench
	writes   map[node.Role]float64
	machines machine.Use
	notes    []string
}

// Annotate adds to a result what only real processes show.
func (r *Run) Annotate(to *result.Result) {
	to.Bench, to.Notes = r.usage, append(to.Notes, r.notes...)
	to.CountWrites(r.writes)
	to.CountMachines(r.machines, &r.Run.Scenario.Actual, r.Facts.Ledger)
}

// Play starts a cluster, plays on it, and stops it.
func Play(ctx context.Context, opts Options) (*Run, error) {
	if err := opts.check(); err != nil {
		return nil, err
	}
	opts.choosePacks(runtime.GOMAXPROCS(0))
	if err := opts.checkThreads(proc.ThreadLimits(os.DirFS("/"))); err != nil {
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
	if len(opts.Play.Scenario.Tenants) > 0 && !opts.Play.Idle {
		// The load generators hold the client token too, and derive the same tokens from it.
		client, err := auth.Load(opts.Credentials, node.Client)
		if err != nil {
			return nil, err
		}
		opts.Play.Scenario = opts.Play.Scenario.WithTokens(client.Token())
	}
	loop, err := opts.newLoop(node.Peer{Role: node.Operator, Name: "bench"})
	if err != nil {
		return nil, err
	}
	defer loop.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c := &cluster{ctx: ctx, env: loop, opts: &opts, members: map[string]*member{}, accounts: map[time.Duration]*leaderAccount{}}
	c.crew, err = host.NewCrew(loop, host.CrewOptions{
		Listen: cmp.Or(opts.Listen, "127.0.0.1:0"), Hosts: opts.Hosts, Build: opts.Agent.Build, Joined: c.joined, Event: c.event,
	})
	if err != nil {
		return nil, err
	}
	c.meter = newMeter(loop, c.crew)
	if opts.Listen == "" {
		stop, err := opts.startAgent(c.crew.Addr, func(err error) { loop.Post(func() { c.player.Fail(err) }) })
		if err != nil {
			return nil, err
		}
		defer stop()
	}
	return c.run(loop, cancel)
}

// fillFolders puts the run's folder and new credentials in a scratch folder, unless they were given.
func (o *Options) fillFolders(scratch string) error {
	o.Dir = cmp.Or(o.Dir, scratch)
	if o.Credentials != "" {
		return nil
	}
	o.Credentials = filepath.Join(scratch, "credentials")
	return auth.Generate(o.Credentials)
}

// dismiss tells the hosts that the run is over, and then stops the loop.
func dismiss(loop *netloop.Loop, crew *host.Crew) {
	for _, r := range crew.Remotes {
		r.Ask(host.Request{End: true}, nil)
	}
	loop.NewTimer(loop.Stop).Set(loop.Now() + endPatience)
}

// run runs the loop until the play is over or interrupted, and the hosts have been told so.
func (c *cluster) run(loop *netloop.Loop, end func()) (run *Run, err error) {
	c.opts.Play.ClockError = clockError
	c.player = play.Play(loop, c, c.opts.Play, func(o *play.Outcome, failure error) {
		switch {
		case failure != nil:
			err = failure
			end()
		case c.opts.Play.Idle:
			run, err = (&Run{Outcome: o}), c.opts.Up(c.target())
			if err != nil {
				end()
			}
		default:
			c.meter.await(o.Zero, loop.Now()+samplePatience, func() {
				run = c.conclude(o)
				c.hearWitnesses(run, end)
			})
		}
	})
	node.Every(loop, time.Second, c.watch)
	defer context.AfterFunc(c.ctx, func() {
		loop.Post(func() {
			c.player.Fail(errors.New("interrupted"))
			dismiss(loop, c.crew)
		})
	})()
	loopErr := loop.Run(context.WithoutCancel(c.ctx))
	return run, errors.Join(err, loopErr)
}

func (c *cluster) conclude(o *play.Outcome) *Run {
	if c.opts.Outside != "" {
		faults, err := c.outsideFaults(o.Zero)
		o.Facts.Faults = append(o.Facts.Faults, faults...)
		if err != nil {
			// The run is still worth having, and without its excuses it is only judged more strictly.
			c.notes = append(c.notes, "the outside faults were not counted: "+err.Error())
		}
	}
	c.noteStockLimits()
	c.noteDispatchersCauses(o.Zero)
	usage := c.meter.summary(o.Zero)
	usage.TimeZero = time.Now().Add(o.Zero - c.env.Now())
	return &Run{o, usage, c.meter.writes(o), c.meter.machines(o.Zero), c.notes}
}

func (o *Options) check() error {
	switch {
	case o.Pack < 0 || o.Generators < 0 || o.WitnessIdle < 0:
		return errors.New("--pack, --generators and --witness-idle can't be negative")
	case o.Generators > 0 && o.Generators < len(o.Play.Scenario.CallerZones()):
		return fmt.Errorf("--generators must be %d or more, since each zone's callers need one", len(o.Play.Scenario.CallerZones()))
	case o.Listen == "" && o.Hosts != 0:
		return errors.New("--hosts needs --listen")
	case o.Listen != "" && (o.Hosts < 1 || o.Credentials == ""):
		return errors.New("--listen needs --hosts, and the --credentials that the hosts have")
	}
	if err := reference.Check(o.Play.Scenario); err != nil && !o.Play.Idle {
		return err
	}
	o.Hosts = max(o.Hosts, 1)
	for _, e := range o.Play.Scenario.Events {
		if o.Pack > 1 && !o.Play.Idle && needsOwnProcess(e) {
			return fmt.Errorf("the event at %v needs a process for each worker, so it can't be played with --pack", e.At)
		}
	}
	if o.Outside == "" {
		return nil
	}
	_, err := readOutside(o.Outside, time.Now())
	return err
}

// counts is the number of processes in each role but the workers'.
func (o *Options) counts() map[node.Role]int {
	counts := map[node.Role]int{
		node.Controller: o.Play.Scenario.Controllers, node.Registrar: registrars, node.Dispatcher: o.Play.Dispatchers, node.Client: o.generators(),
	}
	if !o.Play.NoCloud {
		counts[node.Cloud] = 1
	}
	return counts
}

func (o *Options) generators() int {
	if o.Play.Idle {
		return 0
	}
	rated := o.Plan.RatedQPS
	if o.Play.FindCapacity {
		rated = o.Plan.LimitQPS
	}
	return cmp.Or(o.Generators, o.Play.Generators(rated))
}

func (o *Options) newLoop(self node.Peer) (*netloop.Loop, error) {
	creds, err := auth.Load(o.Credentials, self.Role)
	if err != nil {
		return nil, err
	}
	log := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError}))
	return netloop.New(netloop.Options{Self: self, Credentials: creds, Log: log})
}

// startAgent runs this host's agent, which joins the bench as any other would. Stop returns once its processes have gone.
func (o *Options) startAgent(bench string, fail func(error)) (stop func(), err error) {
	loop, err := o.newLoop(node.Peer{Role: node.Host, Name: "local"})
	if err != nil {
		return nil, err
	}
	opts := o.Agent
	opts.Bench, opts.Dir, opts.Advertise, opts.Cores = bench, o.Dir, "127.0.0.1", runtime.GOMAXPROCS(0)
	opts.Env = append(opts.Env, "LARKSPUR_CREDENTIALS="+o.Credentials)
	opts.Ended = func(err error) {
		if err != nil {
			fail(err)
		}
	}
	agent := host.NewAgent(loop, opts)
	go func() { opts.Ended(loop.Run(context.Background())) }()
	return func() {
		loop.Post(func() { agent.Stop(loop.Stop) })
		<-loop.Done()
	}, nil
}
