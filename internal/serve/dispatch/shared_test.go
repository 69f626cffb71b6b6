package dispatch_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/worker"
	"larkspur/lab/machine"
)

// faultyLoader fails the jobs that a test picks.
type faultyLoader struct {
	*machine.Backend
	env   node.Env
	real  bool
	fault func(*worker.Job) error
}

func (l faultyLoader) Model() wire.Model { return wire.Model{Real: l.real} }

func (l faultyLoader) Load(v wire.Wanted, done func(wire.Model, error)) {
	l.Backend.Load(v, func(m wire.Model, err error) {
		m.Real = l.real
		done(m, err)
	})
}

func (l faultyLoader) Unload(m wire.Model, done func()) {
	m.Real = false
	l.Backend.Unload(m, done)
}

func (l faultyLoader) Check(j *worker.Job) error {
	j.Model.Real = false
	return l.Backend.Check(j)
}

func (l faultyLoader) Start(j *worker.Job) {
	if err := l.fault(j); err != nil {
		l.env.NewTimer(func() { j.Finish(l.env.Now(), err) }).Set(l.env.Now() + time.Millisecond)
	} else {
		l.Backend.Start(j)
	}
}

// The rig checks every answer against the model and the version that its query named.
func TestNoQueryGetsAnotherVersionsScoresWhateverHappensToSharedMachines(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		const models, length = 4, 5 * time.Second
		r := newSharedRig(t, seed, models, "a", "b")
		r.checked, r.loading = true, machine.Loading{Fixed: 20 * time.Millisecond, SlowsCallsBy: 1.2}
		r.snapshot.RealModel = seed%2 == 1
		r.publish()
		r.wrap = func(_ int, env node.Env, b *machine.Backend) worker.Loader {
			return faultyLoader{b, env, r.snapshot.RealModel, func(*worker.Job) error {
				ends := []wire.BatchEnd{wire.Failed, wire.Erred, wire.Crashed, wire.Unsent}
				if i := env.Rand().IntN(100); i < len(ends) {
					return worker.Fail(ends[i], errors.New("by chance"))
				}
				return nil
			}}
		}
		r.rent("gpu", 4)
		r.rent("mid", 4)
		r.holdEverywhere(0, 0, 0, 0)
		for model := range models {
			for _, version := range []string{"", "1", "2"} {
				r.offer(stream{model: model, version: version, qps: 60, until: length})
			}
		}
		for end := r.world.Now() + length; r.world.Now() < end; r.world.RunFor(30 * time.Millisecond) {
			r.upset()
		}
		r.world.RunFor(4 * time.Second)
		for model, m := range r.tallies() {
			if m.share() < 0.7 {
				t.Errorf("seed %d: model %d has only %.2f in time, which is too few answers to check", seed, model, m.share())
			}
		}
		for name, s := range r.summaries {
			if s.Waiting+s.InFlight != 0 {
				t.Errorf("seed %d: at rest, %s has %d queries and %d batches open", seed, name, s.Waiting, s.InFlight)
			}
		}
	}
}

// upset pauses a machine, for long enough to be hedged or to lose its connection, moves a model's weight, or sends a new order.
func (r *sharedRig) upset() {
	b := r.boxes[r.random.IntN(len(r.boxes))]
	switch r.random.IntN(40) {
	case 0:
		r.pauseFor(b.name, 2500*time.Millisecond)
	case 1, 2, 3, 4:
		r.pauseFor(b.name, 80*time.Millisecond)
	case 5:
		m := &r.snapshot.Membership
		m.Version, m.Cells = m.Version+1, 1+r.random.IntN(2)
		r.publish()
	case 6, 7:
		versions := r.snapshot.Models[r.random.IntN(len(r.snapshot.Models))].Versions
		versions[0].Weight, versions[1].Weight = versions[1].Weight, versions[0].Weight
		r.publish()
	default:
		b.order.Versions = nil
		for _, i := range r.random.Perm(2 * len(r.snapshot.Models))[:r.random.IntN(9)] {
			b.order.Versions = append(b.order.Versions, wire.Wanted{Name: modelName(i / 2), Version: fmt.Sprint(1 + i%2), MemoryGB: 3})
		}
		r.sendOrders(b)
	}
}

func (r *sharedRig) pauseFor(name string, length time.Duration) {
	r.nodes[name].Pause()
	r.client.NewTimer(r.nodes[name].Resume).Set(r.client.Now() + length)
}

func TestAVersionThatFailsOnAMachineLeavesItServingTheOthers(t *testing.T) {
	t.Parallel()
	r := newSharedRig(t, 1, 2, "a")
	broken, started := true, map[string]int{}
	r.wrap = func(seat int, env node.Env, b *machine.Backend) worker.Loader {
		return faultyLoader{b, env, false, func(j *worker.Job) error {
			if seat > 0 {
				return nil
			}
			started[j.Model.Name]++
			if broken && j.Model.Name == modelName(0) {
				return errors.New("its weights are damaged")
			}
			return nil
		}}
	}
	r.rent("mid", 2)
	r.holdEverywhere(0.15, 0.75)
	r.offer(stream{model: 0, qps: 100, until: 10 * time.Second})
	r.offer(stream{model: 1, qps: 800, until: 10 * time.Second}) // too much for one machine
	r.world.RunFor(5 * time.Second)
	if failed := started[modelName(0)]; failed > 20 {
		t.Errorf("the machine was sent %d batches of the version that fails", failed)
	}
	broken, started = false, map[string]int{}
	r.world.RunFor(6 * time.Second)
	for model, m := range r.tallies() {
		if m.share() < 0.99 {
			t.Errorf("model %d has %.4f in time", model, m.share())
		}
	}
	if cured := started[modelName(0)]; cured < 30 {
		t.Errorf("once cured, the machine got only %d batches of the version", cured)
	}
}

func TestAFloodedModelTakesOnlySpareTimeAndShortensOnlyItsOwnAnswers(t *testing.T) {
	t.Parallel()
	for _, family := range []string{"gpu", "mid"} {
		for _, least := range []float64{0, 0.3} {
			const length = 5 * time.Second
			r := newSharedRig(t, 1, 3, "a")
			r.rent(family, 4)
			r.holdEverywhere(0.6, 0.05, 0.05)
			r.offer(stream{model: 0, qps: 1400, until: length, least: least})
			r.offer(stream{model: 1, qps: 100, until: length, least: least})
			r.offer(stream{model: 2, qps: 5000, products: 200, from: time.Second, until: length, least: least})
			r.world.RunFor(length + time.Second)
			tallies := r.tallies()
			for model, m := range tallies[:2] {
				if full := (m.inTime - m.short) / m.queries; full < 0.99 {
					t.Errorf("%s, least %v: beside the flood, model %d has %.4f in full and in time", family, least, model, full)
				}
			}
			// Its share is 150 queries a second, and 1,000 or more are spare.
			if flooded := tallies[2]; flooded.inTime < 4*600 || (flooded.short > 0) != (least > 0) {
				t.Errorf("%s, least %v: the flooded model has %+v", family, least, flooded)
			}
		}
	}
}

func TestALoadTakesItsTimeAndIsReportedWhileTheMachineServes(t *testing.T) {
	t.Parallel()
	r := newSharedRig(t, 1, 2, "a")
	r.rent("gpu", 1)
	r.holdEverywhere(0.6)
	r.offer(stream{qps: 350, until: 8 * time.Second})
	b := r.boxes[0]
	next, tooLarge := wire.Wanted{Name: modelName(0), Version: "2", MemoryGB: 2}, wire.Wanted{Name: modelName(1), Version: "1", MemoryGB: 22}
	b.order.Versions = append(b.order.Versions, next, tooLarge)
	r.sendOrders(b)
	var reports []config.Holdings
	var at []time.Duration
	for passed := time.Duration(0); passed < 9*time.Second; passed += 250 * time.Millisecond {
		r.world.RunFor(250 * time.Millisecond)
		for _, h := range r.summaries["a"].Holdings {
			reports, at = append(reports, h), append(at, passed.Round(time.Second))
		}
	}
	if !slices.Equal(at, []time.Duration{0, 6 * time.Second}) {
		t.Fatalf("a load of 2 s and 2 s a GB was reported at %v: %+v", at, reports)
	}
	if last := reports[1]; reports[0].Loading != next || len(last.Held) != 2 || len(last.Failed) != 1 || last.Failed[0].Wanted != tooLarge {
		t.Errorf("the reports are %+v", reports)
	}
	if share := r.tallies()[0].share(); share < 0.99 {
		t.Errorf("through the load, %.4f were in time", share)
	}
}

func TestAModelKeepsItsShareThroughAnyShapeOfFlood(t *testing.T) {
	t.Parallel()
	floods := map[string]stream{
		"usual":   {qps: 4000, products: 200},
		"urgent":  {qps: 8000, products: 100, within: 15 * ms},
		"patient": {qps: 200, products: 8000, within: 2 * time.Second},
	}
	for name, flood := range floods {
		for _, signature := range []string{"", wholeRanking} {
			for _, family := range []string{"gpu", "mid"} {
				const length = 10 * time.Second
				r := newSharedRig(t, 1, 3, "a")
				r.useRealModels(signature)
				r.rent(family, 4)
				r.holdEverywhere(0.05, 0.5, 0.05)
				flood.from, flood.until = 2*time.Second, 6*time.Second
				r.offer(flood)
				r.offer(stream{model: 1, qps: 600, until: length})
				r.offer(stream{model: 2, qps: 100, until: length})
				r.world.RunFor(length + time.Second)
				for model, m := range r.tallies() {
					if (model > 0 && m.share() < 0.99) || m.inTime == 0 {
						t.Errorf("%s flood on %s, whole %v: model %d has %.4f in time", name, family, signature != "", model, m.share())
					}
				}
			}
		}
	}
}

// useRealModels has the machines that are rented from now on declare real models with that signature.
func (r *sharedRig) useRealModels(signature string) {
	r.snapshot.RealModel = true
	r.publishToAll()
	r.wrap = func(_ int, env node.Env, b *machine.Backend) worker.Loader {
		return signedLoader{faultyLoader{b, env, true, func(j *worker.Job) error {
			asked := j.Parts[0].Shopper
			if signature == wholeRanking && asked < uint64(len(r.asked)) && j.Products != r.asked[asked].products {
				r.t.Errorf("query %d must go whole, and is in a batch of %d products", asked, j.Products)
			}
			return nil
		}}, signature}
	}
}

// signedLoader gives its models a signature, and takes batches of any size.
type signedLoader struct {
	faultyLoader
	signature string
}

func (signedLoader) Check(*worker.Job) error { return nil }

func (l signedLoader) Load(v wire.Wanted, done func(wire.Model, error)) {
	l.faultyLoader.Load(v, func(m wire.Model, err error) {
		m.Signature = l.signature
		done(m, err)
	})
}

func TestAVersionIsRenewedInPlaceWithoutAMiss(t *testing.T) {
	t.Parallel()
	r := newSharedRig(t, 1, 2, "a", "b")
	r.checked = true
	r.rent("gpu", 4)
	r.holdEverywhere(0.4, 0.4)
	r.offer(stream{model: 0, qps: 600, until: 7 * time.Second})
	r.offer(stream{model: 1, qps: 600, until: 7 * time.Second})
	r.offer(stream{model: 0, version: "2", qps: 100, from: 5 * time.Second, until: 7 * time.Second})
	for _, b := range r.boxes {
		b.order.Versions = append(b.order.Versions, wire.Wanted{Name: modelName(0), Version: "2", MemoryGB: 1, Share: 0.4})
	}
	r.sendOrders(r.boxes...)
	r.world.RunFor(5 * time.Second)
	versions := r.snapshot.Models[0].Versions
	versions[0].Weight, versions[1].Weight = 0, config.WholeWeight
	r.publishToAll()
	for _, b := range r.boxes {
		b.order.Versions = b.order.Versions[1:]
	}
	r.sendOrders(r.boxes...) // at once, while the old version's queries still wait and run
	r.world.RunFor(3 * time.Second)
	for model, m := range r.tallies() {
		if m.inTime != m.queries {
			t.Errorf("model %d has %+v", model, m)
		}
	}
}

func TestSharedMachinesTakeTheirModelsToAnotherCell(t *testing.T) {
	t.Parallel()
	r := newSharedRig(t, 1, 2, "a", "b")
	r.rent("gpu", 4)
	r.holdEverywhere(0.4, 0.4)
	r.nodes["b"].Kill()
	for model := range 2 {
		r.offer(stream{model: model, qps: 1100, from: time.Second, until: 3 * time.Second}) // which takes three machines
	}
	r.world.RunFor(4 * time.Second)
	for model, m := range r.tallies() {
		if m.share() < 0.99 {
			t.Errorf("model %d has %+v", model, m)
		}
	}
}

func TestALoadDoesNotMakeAMachineLookSlowToTheControllers(t *testing.T) {
	t.Parallel()
	r := newSharedRig(t, 1, 2, "a")
	r.loading.SlowsCallsBy = 2.5
	r.rent("mid", 1)
	r.holdEverywhere(0.6)
	r.offer(stream{qps: 150, until: 12 * time.Second})
	r.world.RunFor(2 * time.Second)
	b := r.boxes[0]
	b.order.Versions = append(b.order.Versions, wire.Wanted{Name: modelName(1), Version: "1", MemoryGB: 1})
	r.sendOrders(b)
	for range 40 {
		r.world.RunFor(250 * time.Millisecond)
		if s := r.summaries["a"]; s.Types[0].Speed < 0.95 || len(s.Machines) > 0 {
			t.Fatalf("the summary has %+v and %+v", s.Types, s.Machines)
		}
	}
}

func TestAPatientModelLeavesAnUrgentOneTimeOnItsMachine(t *testing.T) {
	t.Parallel()
	const length, urgent, patient = 10 * time.Second, 25 * ms, 500 * ms
	r := newSharedRig(t, 1, 2, "a")
	for model, within := range []time.Duration{urgent, patient} {
		class := catalog.Class{Share: 1, Deadline: within, Sizes: []catalog.Size{{Products: 50 + 4000*model, Weight: 1}}}
		r.snapshot.Models[model].Workload = &catalog.Workload{GapCV: 1, Classes: []catalog.Class{class}}
	}
	r.publishToAll()
	r.rent("gpu", 1)
	r.holdEverywhere(0.3, 0.6)
	r.offer(stream{model: 0, qps: 200, products: 50, within: urgent, until: length})
	r.offer(stream{model: 1, qps: 15, products: 4050, within: patient, until: length})
	r.world.RunFor(length + 2*time.Second)
	for model, m := range r.tallies() {
		if m.share() < 0.99 {
			t.Errorf("model %d has %+v", model, m)
		}
	}
}

func TestABusyMachineThatLoadsIsNotRestedAsIfItWereThrottled(t *testing.T) {
	t.Parallel()
	r := newSharedRig(t, 1, 2, "a")
	r.rent("mid", 1)
	r.holdEverywhere(0.3, 0.3)
	r.offer(stream{model: 0, qps: 2000, until: 8 * time.Second})
	r.offer(stream{model: 1, qps: 150, until: 8 * time.Second})
	r.world.RunFor(2 * time.Second)
	b := r.boxes[0]
	b.order.Versions = append(b.order.Versions, wire.Wanted{Name: modelName(1), Version: "2", MemoryGB: 1})
	r.sendOrders(b)
	r.world.RunFor(7 * time.Second)
	if m := r.tallies()[1]; m.share() < 0.995 {
		t.Errorf("through the load, the model within its rating has %+v", m)
	}
}
