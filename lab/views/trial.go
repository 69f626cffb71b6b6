package views

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/match"
	"larkspur/lab/load"
	"larkspur/lab/record"
	"larkspur/lab/scenario"
	"larkspur/lab/virtual"
)

const hop = virtual.Hop

// dispatcher is what differs between designs.
type dispatcher interface {
	// admit takes a query, and in time ends it through the trial.
	admit(q *query)
	// weight is the share of the load that it asks clients for.
	weight() float64
}

// trial is one run at one rate. Designs work on the world's true time.
type trial struct {
	Setup
	world      *virtual.World
	rand       *rand.Rand // for designs' choices
	machines   []*machine
	membership config.Membership
	deadline   time.Duration // the shortest
	querySize  float64       // the mean

	from, to                     time.Duration // the measured part
	offered, answered            tally
	batches, throttled, messages float64
}

type tally struct{ queries, products float64 }

// machine is a machine as it really is, which no design may look into.
type machine struct {
	profile *catalog.Type // as designs know it
	seat    int
	actual  *catalog.Box
}

func newTrial(s Setup) *trial {
	sc := s.Scenario
	t := &trial{Setup: s, world: virtual.NewWorld(sc.Seed), rand: rand.New(rand.NewPCG(sc.Seed, 0)), from: node.Never}
	t.deadline, _ = s.deadlines()
	t.querySize = sc.Workload.MeanSize()
	for i := range sc.Catalog.Types {
		actual := &sc.Actual.Types[i]
		for seat := range s.Pool[actual.Name] {
			random := rand.New(rand.NewPCG(sc.Seed, uint64(len(t.machines)+1)))
			t.machines = append(t.machines, &machine{&sc.Catalog.Types[i], seat, catalog.NewBox(actual, 0, random.Float64(), random)})
		}
	}
	return t
}

func (t *trial) run(ctx context.Context, qps float64) (Result, error) {
	sc := *t.Scenario
	_, longest := t.deadlines()
	end := t.WarmUp + t.Span + longest // the last measured query has company until its deadline
	sc.Clients, sc.Events, sc.Load = t.clients(), nil, scenario.Load{{QPS: qps}, {At: end, QPS: qps}}

	clients, fronts := t.world.Start(node.Peer{Role: node.Client, Name: "clients"}), make([]front, t.active())
	t.membership.Version = 1
	for i := range fronts {
		env := t.world.Start(node.Peer{Role: node.Dispatcher, Name: fmt.Sprint("dispatcher-", i)})
		addr, err := env.Listen(env.Self().Name+":0", func(node.Conn) node.Handler { return &fronts[i] })
		if err != nil {
			return Result{}, err
		}
		t.membership.Dispatchers = append(t.membership.Dispatchers, config.Dispatcher{Name: env.Self().Name, Addr: addr})
	}
	for i, d := range t.Design.build(t, len(fronts)) {
		fronts[i] = front{trial: t, dispatcher: d, clientOrigin: clients.Origin()}
	}

	seeds := []string{t.membership.Dispatchers[0].Addr}
	generator := load.New(clients, load.Options{Dispatchers: seeds, Scenario: &sc, RealEvery: math.MaxInt, ByID: t.Design.byID})
	if !t.world.RunUntil(time.Second, generator.Ready) {
		return Result{}, errors.New("no machine in the pool can meet the deadline")
	}
	t.from = t.now() + t.WarmUp
	t.to = t.from + t.Span
	generator.Play(&record.Run{Scenario: &sc}, clients.Now(), discard{}, func() {})
	for stop := t.to + longest; t.now() < stop; t.world.Run(min(stop, t.now()+longest)) {
		if err := ctx.Err(); err != nil {
			return Result{}, err
		}
	}

	return Result{
		Active:     len(fronts),
		GoodputQPS: t.answered.products / sc.Workload.MeanSize() / t.Span.Seconds(),
		InTime:     min(t.answered.queries/max(t.offered.queries, 1), t.answered.products/max(t.offered.products, 1)),
		Throttled:  t.throttled / max(t.batches, 1),
		Messages:   t.messages / max(t.offered.queries, 1),
	}, nil
}

// discard drops the generator's rows, since the trial counts for itself.
type discard struct{}

func (discard) Add(*record.Query) {}

func (t *trial) now() time.Duration { return t.world.Now() }

func (t *trial) measures(at time.Duration) bool { return at >= t.from && at < t.to }

// count notes that n messages are sent now.
func (t *trial) count(n int) {
	if t.measures(t.now()) {
		t.messages += float64(n)
	}
}

// runBatch runs a batch that reaches the machine at that time.
func (t *trial) runBatch(m *machine, at time.Duration, products, queries int) (start, finish time.Duration) {
	start, finish = m.actual.Batch(at, products, queries)
	if t.measures(start) {
		t.batches++
		if m.actual.Throttled() {
			t.throttled++
		}
	}
	return start, finish
}

// deliver notes that the parts' scores have reached their dispatchers.
func (t *trial) deliver(parts []match.Part) {
	for _, p := range parts {
		q := p.Query.Owner.(*query)
		q.unscored -= p.Count
		if q.unscored == 0 {
			t.end(p.Query, t.now() <= q.Deadline+replyMargin)
		}
	}
}
