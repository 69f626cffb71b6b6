package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/health"
	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/provider"
	"larkspur/internal/control/provider/ec2"
	"larkspur/internal/serve/worker"
	"larkspur/internal/serve/worker/oipbackend"
	"larkspur/lab/machine"
)

func init() {
	register("worker", groupRole, "Bring a machine of your own: a model server, or a simulated one.", &workerCmd{})
}

// tensorFlags say which of a model's tensors is which.
type tensorFlags struct {
	ShopperInput  string `placeholder:"NAME" help:"The model's input for shopper IDs, if it has one. Default: shopper."`
	ProductsInput string `placeholder:"NAME" help:"The model's input for product IDs, if it has one. Default: products."`
	FeaturesInput string `placeholder:"NAME" help:"The model's input for features. Default: its only floating-point input."`
	RankingInputs string `placeholder:"LIST" help:"For a model that declares no inputs: which it takes, in order, each with an optional datatype, as in features,products:INT64. Without it, such a model gets only queries that bring their own tensors."`
	ScoresOutput  string `placeholder:"NAME" help:"The model's output. Default: its only one."`
}

func (f *tensorFlags) names(version string) oipbackend.Names {
	return oipbackend.Names{Shopper: f.ShopperInput, Products: f.ProductsInput, Features: f.FeaturesInput, Scores: f.ScoresOutput, Order: f.RankingInputs, Version: version}
}

func (f *tensorFlags) connect(ctx context.Context, url, version string) (*oipbackend.Model, error) {
	return oipbackend.Connect(ctx, url, f.names(version))
}

type workerCmd struct {
	Dispatchers   []string      `placeholder:"ADDR" help:"One or more dispatchers' addresses. The first to answer names the rest."`
	Catalog       string        `placeholder:"FILE" help:"The catalog that the cluster uses."`
	Type          string        `help:"This machine's type. Default: the catalog's only one."`
	Seat          *int          `placeholder:"N" help:"This machine's number within its type. Seats that count from 0 give the dispatchers exactly like shares. Default: the number that ends --name, or else a hash of the name."`
	EC2Metadata   string        `name:"ec2-metadata" placeholder:"URL" help:"On a rented EC2 instance: its metadata service, whose tags give the name, type, seat and dispatchers."`
	Pod           bool          `help:"In a rented Pod: take the name, type, seat and model version from its environment, and take SIGTERM for a notice."`
	OrphanTimeout time.Duration `default:"10m" help:"End a rented machine's worker after this long without a dispatcher. 0 means never."`
	Model         string        `xor:"backend" placeholder:"URL" help:"The model to serve, such as http://127.0.0.1:8000/v2/models/ranker."`
	Simulate      bool          `xor:"backend" help:"Simulate the machine instead."`
	ModelVersion  string        `placeholder:"VERSION" help:"The model's version, if its server names none. Without it, such a server's answers name the version (unknown)."`
	Runs          string        `xor:"runs" placeholder:"NAME/VERSION" help:"With --simulate or a start command: the model version to run. Default: the catalog's."`
	Shared        bool          `xor:"runs" help:"Hold whichever versions the leader orders, in a cluster whose models share machines. A --model with {model} in it implies this."`
	TrialShopper  uint64        `default:"1" placeholder:"ID" help:"The shopper in trial batches, which the model must accept. Default: 1."`
	TrialProduct  uint64        `default:"1" placeholder:"ID" help:"The product in trial batches. Default: 1."`
	TrialFeatures []float64     `placeholder:"X" help:"That product's features. Default: all 0."`
	tensorFlags
	nodeFlags
	Yield    string `hidden:"" enum:"never,waking,always" default:"never" help:"With --rented: when to give way to the host's other processes."`
	Announce bool   `hidden:"" help:"With --rented: print a line once a dispatcher has taken the machine."`
	Rented   bool   `xor:"backend" hidden:"" help:"Run the one machine that the control pipe boots."`
	Pack     bool   `xor:"backend" hidden:"" help:"Run the machines that the control pipe boots, each with a socket of its own."`

	server  realMachine // once the model has loaded
	failure error       // why the worker ended itself
	notice  reclaimNotice
	ordered *provider.Runs // what a Pod was rented to run, if not the catalog's version
	// podPicksVersion says that the worker is in a Pod whose template has {version}, as in the tag of the server's image.
	podPicksVersion bool
}

func (c *workerCmd) Run(ctx context.Context) error {
	start := c.startOwn
	if c.Seat == nil {
		c.Seat = seatIn(c.Name)
	}
	switch {
	case (c.Pack || c.Rented) && !c.ControlPipe:
		return errors.New("--rented and --pack need --control-pipe")
	case c.Pack:
		start = c.startPack
	case c.Rented:
		start = c.startRented
	case c.Pod:
		startPod, err := c.becomePod()
		if err != nil {
			return err
		}
		start = startPod
	case c.EC2Metadata != "":
		id, err := ec2.ReadIdentity(ctx, c.EC2Metadata)
		if err != nil {
			return err
		}
		c.Name, c.Seat, c.Dispatchers = id.Name, &id.Seat, append(c.Dispatchers, id.Dispatchers...)
		c.Type, c.Runs = catalog.Untagged(id.Type)
	}
	c.need = workerNeed
	err := c.run(ctx, node.Worker, 0, func(loop *netloop.Loop) (running, error) {
		defer staggerCollections(loop) // not when a rented machine boots, which hundreds do at once
		if c.EC2Metadata != "" {
			go ec2.WatchReclaim(ctx, c.EC2Metadata, func(left time.Duration) { loop.Post(func() { c.notice.hear(loop, left) }) })
		}
		return start(ctx, loop)
	})
	return errors.Join(err, c.failure)
}

func (c *workerCmd) startRented(ctx context.Context, loop *netloop.Loop) (running, error) {
	if c.Yield != "never" {
		yieldCPU(c.Yield == "always")
	}
	var m *machine.Machine
	attached := func() bool { return (m != nil && m.Dispatcher() != "") || c.serverAttached() }
	loop.EachTurn(func() {
		if c.Announce && attached() {
			c.Announce = false
			_, _ = fmt.Fprintln(roleOut, `{"ready":true}`)
		}
	})
	booted, stop := false, func(done func()) { done() }
	return running{Stop: func(done func()) { stop(done) }, Control: func(line []byte) {
		switch o, err := machine.ReadOrder(line); {
		case err != nil && !booted:
			c.failure = err
			loop.Stop()
		case err != nil:
			loop.Log().Error("ignoring an order", "error", err)
		case m != nil:
			m.Obey(o)
		case o.Warn != nil && booted:
			c.notice.hear(loop, *o.Warn)
		case o.Boot == nil || booted:
		case o.Boot.Type.HasServer():
			s := o.Boot
			booted, stop = true, c.startServer(ctx, loop, &s.Type, s.Runs, cmp.Or(s.Described, catalog.FirstModel), s.Features, worker.Options{Seat: s.Seat, Membership: s.Membership, LargestBatch: s.Type.Curve.Max()})
		default:
			addThreadsForBytes(o.Boot)
			o.Boot.Counters = c.counters.Machines()
			m = machine.New(loop, *o.Boot)
			booted, stop = true, m.Stop
		}
	}}, nil
}

func (c *workerCmd) startPack(_ context.Context, loop *netloop.Loop) (running, error) {
	// Machines with features take their first batches at once, and on one thread each would wait for the others' new pages.
	const warmBytes = 64 << 20
	warm := sync.OnceFunc(func() { warmHeap(warmBytes, warmBytes) })
	runtime.GOMAXPROCS(2) // a loop that has the only one pays several system calls for each rest
	p, err := machine.NewPack(netloop.Options{
		Self: loop.Self(), Credentials: loop.Credentials(), AlwaysTLS: c.AlwaysTLS, Log: loop.Log(), NewMeter: c.counters.Meters(node.Worker),
	})
	if err != nil {
		return running{}, err
	}
	return running{Stop: func(done func()) { loop.Go(p.Stop, done) }, Control: func(line []byte) {
		if o, err := machine.ReadOrder(line); err != nil {
			loop.Log().Error("ignoring an order", "error", err)
		} else {
			if o.Boot != nil {
				o.Boot.Counters = c.counters.Machines()
			}
			if o.Boot != nil && o.Boot.Features > 0 {
				warm()
			}
			p.Obey(o)
		}
	}}, nil
}

func (c *workerCmd) startOwn(ctx context.Context, loop *netloop.Loop) (running, error) {
	if len(c.Dispatchers) == 0 || c.Catalog == "" {
		return running{}, errors.New("a worker needs --dispatchers and --catalog")
	}
	var runs catalog.ModelID
	if c.Shared {
		runs = catalog.SharedModels
	}
	if c.Runs != "" {
		runs = catalog.ParseModelID(c.Runs)
		if runs.Check() != nil {
			return running{}, fmt.Errorf("--runs: %w", runs.Check())
		}
	}
	cat, err := catalog.Read(cmp.Or(runs, catalog.FirstModel).Expand(c.Catalog))
	if err != nil {
		return running{}, err
	}
	if c.Type == "" && len(cat.Types) == 1 {
		c.Type = cat.Types[0].Name
	}
	t := cat.Type(c.Type)
	if t == nil {
		return running{}, fmt.Errorf("--type must be one of %s's: %s", c.Catalog, strings.Join(cat.TypeNames(), ", "))
	}
	if c.ordered != nil {
		*t, cat.Features = c.ordered.On(*t), c.ordered.Features
	}
	options := worker.Options{Type: t.Name, Seat: c.seat(), Own: c.EC2Metadata == "" && !c.Pod, LargestBatch: t.Curve.Max()}
	for _, addr := range c.Dispatchers {
		options.Membership.Dispatchers = append(options.Membership.Dispatchers, config.Dispatcher{Name: addr, Addr: addr})
	}
	switch {
	case c.Simulate, c.Model == "" && !t.HasServer() && !cat.Real && simulateVariable():
		backend := machine.NewBackend(loop, *t, 1)
		backend.Run(runs)
		options.Backend = backend
		if runs == catalog.SharedModels {
			backend.Share(machine.Loading{}, false)
			options.Loader, options.MemoryGB = backend, t.MemoryGB
		}
		w := worker.New(loop, options)
		c.notice.listen(loop, w.Warn)
		c.endIfOrphaned(loop, options, func() bool { return w.Dispatcher() != "" })
		obstacle := func() string { return cmp.Or(unless(w.Dispatcher() != "", unattached), unless(w.Warm(), unloaded)) }
		return running{Stop: w.Stop, Health: health.Role{Obstacle: obstacle}}, nil
	case c.Model != "":
		t.Start, t.ModelURL = nil, c.Model
		if c.Runs == "" && options.Own && strings.Contains(c.Model, catalog.ModelPlace) {
			runs = catalog.SharedModels
		}
	case !t.HasServer():
		return running{}, fmt.Errorf("a worker needs --model or --simulate, since type %s has no start command", t.Name)
	}
	stop := c.startServer(ctx, loop, t, runs, cat.First(), cat.Features, options)
	return running{Stop: stop, Health: health.Role{Obstacle: c.serverObstacle}}, nil
}

// seatIn returns the number that ends a name such as a StatefulSet gives, or nil if there is none.
func seatIn(name string) *int {
	number := name[strings.LastIndex(name, "-")+1:]
	seat, err := strconv.ParseUint(number, 10, 20)
	if err != nil {
		return nil
	}
	return new(int(seat))
}

// seat returns the machine's seat. A hash spreads machines over the cells as chance does, and the cells' weights follow.
func (c *workerCmd) seat() int {
	if c.Seat != nil {
		return *c.Seat
	}
	return int(xxhash.Sum64String(c.Name) % (1 << 20))
}

// limitThreads gives a worker in front of a model server one thread for each slot, unless GOMAXPROCS is set. More would
// only wake each other and spin, on the model's cores.
func limitThreads(slots int) {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(slots, runtime.GOMAXPROCS(0)))
	}
}

// addThreadsForBytes gives a simulated machine, which starts with one thread, as many as its features need.
// Such a machine also gets warm memory for the batches that it holds, since the first would otherwise wait for every page.
func addThreadsForBytes(s *machine.Spec) {
	const warmBytes = 128 << 20
	if threads := s.Threads(s.Features); threads > runtime.GOMAXPROCS(0) {
		runtime.GOMAXPROCS(min(threads, runtime.NumCPU()))
		warmHeap(warmBytes, warmBytes)
	}
}

// trial returns the model's trial batch, if the model and the flags agree with the catalog's number of features.
func (c *workerCmd) trial(model *oipbackend.Model, features int) (oipbackend.Trial, error) {
	trial := oipbackend.Trial{Shopper: c.TrialShopper, Product: c.TrialProduct, Features: c.TrialFeatures}
	source := cmp.Or(c.Catalog, "the catalog")
	if n := model.Features(); n > 0 && n != features {
		return trial, fmt.Errorf("the model takes %d features for each product, and %s says %d", n, source, features)
	}
	n := len(trial.Features)
	wrongWidth := features > 0 && n > 0 && n != features
	switch {
	case n == 0 && model.Features() != 0:
		trial.Features = make([]float64, max(features, 1))
	case n > wire.MaxFeatures || wrongWidth:
		return trial, fmt.Errorf("--trial-features has %d values, and %s says %d", n, source, features)
	}
	return trial, nil
}
