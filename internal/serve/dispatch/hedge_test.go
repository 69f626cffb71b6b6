package dispatch_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/dispatch"
	"larkspur/internal/serve/match"
	"larkspur/internal/serve/match/flow"
	"larkspur/internal/serve/policy"
	"larkspur/internal/serve/worker"
	"larkspur/lab/long"
	"larkspur/lab/machine"
)

// totals are sums over the dispatchers' summaries.
type totals struct{ products, hedged uint64 }

// total keeps adding up the summaries that come from now on.
func (r *rig) total() *totals {
	sum := new(totals)
	r.nodes["controller"].EachTurn(func() {
		for name, s := range r.summaries {
			for i := range s.Types {
				sum.products, s.Types[i].Products = sum.products+s.Types[i].Products, 0
			}
			sum.hedged, s.Hedged = sum.hedged+s.Hedged, 0
			r.summaries[name] = s
		}
	})
	return sum
}

// newRigWith has no machines yet. It restarts the dispatchers, which keep the first policy that they are given.
func newRigWith(t *testing.T, seed uint64, policy string) *rig {
	t.Helper()
	r := newCells(t, seed, "a", "b")
	r.snapshot.Policy = policy
	for _, d := range r.snapshot.Membership.Dispatchers {
		r.nodes[d.Name].Kill()
		var err error
		r.dispatchers[d.Name], err = dispatch.New(r.start(node.Dispatcher, d.Name), dispatch.Options{Listen: d.Addr, Controllers: []string{"127.0.0.1:7000"}})
		must(t, err)
	}
	r.world.RunFor(500 * ms)
	return r
}

func asItIs(_ node.Env, b *machine.Backend) worker.Backend { return b }

// freeze stops some of the machines again and again for three seconds, each time for up to longest.
func (r *rig) freeze(random *rand.Rand, names []string, atOnce int, longest, gap time.Duration) {
	for end := r.world.Now() + 3*time.Second; r.world.Now() < end; r.world.RunFor(gap) {
		frozen := random.Perm(len(names))[:atOnce]
		for _, i := range frozen {
			r.nodes[names[i]].Pause()
		}
		r.world.RunFor(longest - time.Duration(random.Int64N(int64(longest/2))))
		for _, i := range frozen {
			r.nodes[names[i]].Resume()
		}
	}
}

// unhedged is the default policy, leaving each overdue batch to its machine.
type unhedged struct{ *flow.Policy }

func (unhedged) Hedges() bool { return false }

func init() {
	policy.Register("unhedged", func(c *catalog.Catalog, w *catalog.Workload) match.Policy {
		return unhedged{flow.New(c, w).(*flow.Policy)}
	})
}

func TestHedgingSavesTheQueriesOfFrozenMachines(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for seed := range uint64(2) {
		missed := func(policy string) float64 {
			r := newRigWith(t, seed, policy)
			names := r.addBackends(pool, 0, asItIs)
			r.connect()
			return 1 - r.play(2000, func() { r.freeze(rand.New(rand.NewPCG(seed, 1)), names, 3, 150*ms, 50*ms) }, 0)
		}
		with, without := missed("pack"), missed("unhedged")
		t.Logf("seed %d: %.2f%% missed with hedging, and %.2f%% without", seed, 100*with, 100*without)
		if with >= without*2/3 {
			t.Error("hedging saved less than a third")
		}
	}
}

func TestHedgesStayWithinTheirBudget(t *testing.T) {
	for name, c := range map[string]struct {
		atOnce   int
		min, max float64 // of the products
	}{
		"calm": {0, 0, 0.001},
		// The freezes are too short to make a machine silent. The budget is 3%, and 30 ms of the cells' capacity.
		"short freezes": {26, 0.005, 0.03 + 0.03*4060/(4*3400)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, nil)
			names, sum := r.addBackends(pool, 0, asItIs), r.total()
			r.world.RunFor(time.Second)
			r.play(3400, func() { r.freeze(rand.New(rand.NewPCG(1, 1)), names, c.atOnce, 25*ms, 10*ms) }, 0)
			share := float64(sum.hedged) / float64(sum.products)
			t.Logf("%.2f%% of the products were hedged", 100*share)
			if share < c.min || share > c.max {
				t.Fail()
			}
		})
	}
}

// fickle is a model that fails a batch now and then, whatever is in it.
type fickle struct{ picky }

func (f fickle) Start(j *worker.Job) {
	if f.env.Rand().IntN(50) > 0 {
		f.picky.Start(j)
		return
	}
	f.env.NewTimer(func() { j.Finish(f.env.Now(), errDown) }).Set(f.env.Now() + ms)
}

// fickleUpgrade is the second version of a fickle model.
type fickleUpgrade struct{ fickle }

func (fickleUpgrade) Model() wire.Model { return secondVersion }

func (f fickleUpgrade) Start(j *worker.Job) {
	f.fickle.Start(j)
	j.Scores = upgrade(j.Scores)
}

// The rig checks every score, that no query gets a second outcome, and that nothing is open at rest.
func TestHedgesAmongOtherFaultsGiveOnlyRightAnswers(t *testing.T) {
	for seed := range uint64(*storms) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			r, random := newRigWith(t, seed, "pack"), rand.New(rand.NewPCG(seed, 1))
			bad := func(shopper uint64) bool { return shopper%37 == 36 }
			model := func(env node.Env, b *machine.Backend) fickle {
				return fickle{picky{b, env, time.Duration(seed%3) * 4 * ms, bad}}
			}
			half := map[string]int{"accel": 1 + random.IntN(2), "mid": 2, "small": 4}
			names := r.addBackends(half, 0, func(env node.Env, b *machine.Backend) worker.Backend { return model(env, b) })
			names = append(names, r.addBackends(half, 100, func(env node.Env, b *machine.Backend) worker.Backend { return fickleUpgrade{model(env, b)} })...)
			r.byVersion()
			sum, long := r.total(), time.Duration(1+random.IntN(10))*100*ms
			for i := range 100 {
				r.send(time.Duration(i)*40*ms, fmt.Sprint("long", i), 1+random.IntN(5000), long, "")
			}
			r.play(600, func() {
				r.world.At(r.world.Now()+time.Duration(random.IntN(3000))*ms, r.nodes[names[random.IntN(len(names))]].Kill)
				r.freeze(random, names, 1+random.IntN(len(names)), time.Duration(20+random.IntN(400))*ms, time.Duration(5+random.IntN(100))*ms)
			}, 0)
			for i, s := range r.sent {
				if s.result == nil {
					t.Fatalf("query %d has no outcome", i)
				}
				if o := s.result.Outcome; (o == wire.Invalid && !bad(uint64(i))) || (o == wire.Predicted && bad(uint64(i))) {
					t.Fatalf("query %d was %v", i, o)
				}
			}
			if working := r.working("a") + r.working("b"); sum.hedged == 0 || working != len(names)-1 {
				t.Errorf("%d products were hedged, and %d of %d machines are back at work", sum.hedged, working, len(names)-1)
			}
		})
	}
}
