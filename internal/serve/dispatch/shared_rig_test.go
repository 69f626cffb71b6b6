package dispatch_test

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
	"larkspur/internal/serve/uplink"
	"larkspur/internal/serve/worker"
	"larkspur/lab/machine"
	"larkspur/lab/scenario"
	"larkspur/lab/twotower"
)

// sharedRig is cells of shared machines, with the catalog and the classes of many-models. The test places the models itself.
type sharedRig struct {
	*rig
	cells   []string
	loading machine.Loading
	boxes   []*sharedBox
	random  *rand.Rand
	checked bool // queries have real rows, whose scores are checked
	wrap    func(seat int, env node.Env, b *machine.Backend) worker.Loader
	asked   []sharedAsk

	oneServer bool // as in wire.Holdings
}

type sharedBox struct {
	*worker.Worker
	name  string
	kind  *catalog.Type
	order wire.Order
}

type sharedAsk struct {
	model         int
	version       string // empty if it names none
	due, deadline time.Duration
	products      int
	rows          *wire.Rows
	ended, inTime bool
	short         bool
	outcome       wire.Outcome
}

func modelName(model int) string { return fmt.Sprint("model-", model) }

// newSharedRig lists that many models, each in versions 1 and 2, with all the weight on the first.
func newSharedRig(t *testing.T, seed uint64, models int, cells ...string) *sharedRig {
	t.Helper()
	s, err := scenario.Read("many-models")
	must(t, err)
	r := &sharedRig{rig: newCells(t, seed, cells...), cells: cells, loading: machine.Loading(s.Loading()), random: rand.New(rand.NewPCG(seed, 0))}
	r.snapshot.Catalog, r.snapshot.Workload = s.Catalog, s.Workload
	r.snapshot.SharesMachines = true
	for model := range models {
		versions := []config.ModelVersion{{Version: "1", Weight: config.WholeWeight}, {Version: "2"}}
		r.snapshot.Models = append(r.snapshot.Models, config.Model{Name: modelName(model), Workload: &r.snapshot.Workload, Versions: versions})
	}
	r.publishToAll()
	r.client = r.start(node.Client, "client")
	r.router = route.New(r.client, route.Options{
		Seeds: []string{r.dispatchers["a"].Addr()}, Done: r.ended,
		Stray: func(res *route.Result) { t.Errorf("query %d got a second outcome, %v", res.Handle, res.Outcome) },
	})
	r.world.RunFor(100 * time.Millisecond)
	return r
}

func (r *sharedRig) publishToAll() {
	r.snapshot.Version++
	r.nodes["controller"].Post(func() {
		for _, name := range r.cells {
			uplink.SendSnapshot(r.links[name], &r.snapshot)
		}
	})
}

// rent starts empty machines of a family, whose first orders take no time, and lets them attach.
func (r *sharedRig) rent(family string, count int) {
	kind := r.snapshot.Catalog.Type(r.snapshot.Catalog.Named(family)[0])
	for seat := range count {
		name := fmt.Sprint(family, "-", seat)
		env := r.start(node.Worker, name)
		backend := machine.NewBackend(env, *kind, 1)
		backend.Share(r.loading, true)
		var loader worker.Loader = backend
		if r.wrap != nil {
			loader = r.wrap(seat, env, backend)
		}
		o := worker.Options{Type: kind.Name, Seat: seat, Membership: r.snapshot.Membership, Backend: loader, Loader: loader, MemoryGB: kind.MemoryGB, OneServer: r.oneServer}
		r.boxes = append(r.boxes, &sharedBox{Worker: worker.New(env, o), name: name, kind: kind})
	}
	r.world.RunFor(2 * time.Second)
}

// sendOrders gives each of the boxes its list, through every cell.
func (r *sharedRig) sendOrders(boxes ...*sharedBox) {
	var orders []config.Order
	for _, b := range boxes {
		b.order.Number++
		orders = append(orders, config.Order{Machine: b.name, Order: b.order})
	}
	r.nodes["controller"].Post(func() {
		for _, name := range r.cells {
			uplink.SendOrders(r.links[name], orders)
		}
	})
}

// holdEverywhere has every machine hold version 1 of the first models, with those shares.
func (r *sharedRig) holdEverywhere(shares ...float64) {
	for _, b := range r.boxes {
		for model, share := range shares {
			b.order.Versions = append(b.order.Versions, wire.Wanted{Name: modelName(model), Version: "1", MemoryGB: 1, Share: share})
		}
	}
	r.sendOrders(r.boxes...)
	r.world.RunFor(time.Second)
}

// stream is Poisson load for one model.
type stream struct {
	model       int
	version     string
	qps         float64
	from, until time.Duration // from now
	products    int           // 0 draws from the workload
	within      time.Duration // the deadline of those products, or 0 for the usual one
	least       float64       // the share of a list that its callers take, or 0 for all
}

func (r *sharedRig) offer(s stream) {
	var timer node.Timer
	at, end := r.client.Now()+s.from, r.client.Now()+s.until
	next := func() {
		at += time.Duration(r.random.ExpFloat64() / s.qps * float64(time.Second))
		if at < end {
			timer.Set(at)
		}
	}
	timer = r.client.NewTimer(func() {
		r.ask(&s)
		next()
	})
	next()
}

func (r *sharedRig) draw() (products int, within time.Duration) {
	left := r.random.Float64()
	for _, c := range r.snapshot.Workload.Classes {
		for _, s := range c.Sizes {
			left -= c.Share * s.Weight
			if left <= 0 {
				return s.Products, c.Deadline
			}
		}
	}
	return 1, deadline
}

func (r *sharedRig) ask(s *stream) {
	handle := uint64(len(r.asked))
	a := sharedAsk{model: s.model, version: s.version, due: r.client.Now(), products: s.products, deadline: cmp.Or(s.within, deadline)}
	if s.products == 0 {
		a.products, a.deadline = r.draw()
	}
	q := route.Query{Key: wire.Key(fmt.Sprint(handle)), Deadline: a.deadline, Rows: wire.Rows{Shopper: handle, Count: a.products}}
	if r.checked {
		ids := make([]uint64, a.products)
		for i := range ids {
			ids[i] = r.random.Uint64()
		}
		packed, err := route.Pack(fmt.Sprint(handle), handle, ids, nil, a.deadline)
		must(r.t, err)
		q, a.rows = packed, &packed.Rows
	}
	q.Handle, q.Due, q.ModelVersion, q.Least = handle, a.due, wire.Target(modelName(s.model), s.version), int(s.least*float64(a.products))
	r.asked = append(r.asked, a)
	r.router.Send(&q)
}

func (r *sharedRig) ended(res *route.Result) {
	a := &r.asked[res.Handle]
	a.ended, a.outcome = true, res.Outcome
	if res.Outcome != wire.Predicted {
		return
	}
	a.inTime, a.short = r.client.Now()-a.due <= a.deadline, res.Scored > 0 && res.Scored < a.products
	if res.Model.Name != modelName(a.model) || (a.version != "" && a.version != res.Model.Version) {
		r.t.Errorf("query %d asked for %s/%s, and %v answered", res.Handle, modelName(a.model), a.version, res.Model)
	}
	if a.rows != nil && !bytes.Equal(res.Body, twotower.AppendAs(res.Model, nil, a.rows)) {
		r.t.Errorf("query %d has scores that %v didn't give", res.Handle, res.Model)
	}
}

// modelTally counts one model's queries.
type modelTally struct{ queries, inTime, short, refused, products float64 }

func (m modelTally) share() float64 { return m.inTime / m.queries }

// tallies counts the queries so far, by model. All must have ended.
func (r *sharedRig) tallies() []modelTally {
	r.t.Helper()
	all := make([]modelTally, len(r.snapshot.Models))
	for i, a := range r.asked {
		m := &all[a.model]
		m.queries++
		switch {
		case !a.ended:
			r.t.Fatalf("query %d has no outcome", i)
		case a.inTime:
			m.inTime, m.products = m.inTime+1, m.products+float64(a.products)
		case a.outcome == wire.Overloaded:
			m.refused++
		}
		if a.short {
			m.short++
		}
	}
	return all
}
