package dispatch_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/policy"
	"larkspur/internal/serve/worker"
	"larkspur/lab/long"
	"larkspur/lab/machine"
)

func TestAQueryThatKillsSlowlyCostsTwoServersAndNeverTheLast(t *testing.T) {
	for _, killsWorker := range []bool{false, true} {
		for servers := 2; servers <= 6; servers++ {
			for _, c := range []struct {
				qps  float64
				size int
			}{{0.1, 20}, {200, 20}, {0.1, 3000}, {200, 3000}} {
				r, f := newMortalServers(t, servers)
				f.worker, f.after = killsWorker, 3*time.Second
				f.shopper = uint64(r.send(100*time.Millisecond, "fatal", c.size, 10*time.Second, ""))
				share, most := r.offer(c.qps, 12*time.Second, 20), servers-1
				if c.size == 20 {
					most = min(most, 2)
				}
				if f.crashes > most || (c.qps > 1 && share < 0.95) {
					t.Errorf("%+v, workers too: %v: it crashed %d of %d servers, and %.3f were in time", c, killsWorker, f.crashes, servers, share)
				}
			}
		}
	}
}

func TestAQueryThatOnlyOverranItsDeadlineIsServedWhenItIsGivenMore(t *testing.T) {
	const heavy = 1 << 41
	r := newListwise(t, policy.Default, 4, func(shopper uint64) time.Duration {
		if shopper == heavy {
			return 3 * time.Second
		}
		return 0
	})
	r.offer(30, time.Second, 20)
	for _, within := range []time.Duration{500 * ms, 30 * time.Second} {
		got := r.resendWithin("", heavy, within, 10*time.Second)
		if want := within > 3*time.Second; (got == wire.Predicted) != want {
			t.Errorf("with a deadline of %v, it ended as %v", within, got)
		}
	}
}

// lastOfItsVersion is a real model whose server goes down, for reasons of its own, under its first query.
type lastOfItsVersion struct{ cutShy }

func (l lastOfItsVersion) Model() wire.Model {
	m := l.cutShy.Model()
	m.Version = "0"
	return m
}

func (l lastOfItsVersion) Start(j *worker.Job) {
	*l.batches++
	l.env.Post(func() { j.Finish(l.env.Now(), worker.Fail(wire.Crashed, errDown)) })
}

func TestTheSuspectsOfAVersionsLastServerGoToAnotherVersion(t *testing.T) {
	r, crashes, drains := newRig(t, nil), 0, false
	r.snapshot.Membership.Cells, r.snapshot.RealModel = 1, true
	r.publish()
	r.addBackends(map[string]int{"mid": 3}, 0, func(env node.Env, b *machine.Backend) worker.Backend {
		return draining{cutShy{Backend: b, env: env}, &drains}
	})
	r.addBackends(map[string]int{"mid": 1}, 3, func(env node.Env, b *machine.Backend) worker.Backend {
		return lastOfItsVersion{cutShy{Backend: b, env: env, batches: &crashes}}
	})
	r.world.RunFor(2 * time.Second)
	if share := r.offer(100, time.Second, 20); share < 1 || crashes == 0 {
		t.Errorf("%.3f were in time, with %d crashes", share, crashes)
	}
}

func TestASlowlyFatalQueryThatFitsInABatchCostsTwoServersHoweverItIsCutOrHedged(t *testing.T) {
	for _, later := range []time.Duration{0, 500 * ms} {
		for _, size := range []int{1, 500, 1000} {
			for _, within := range []time.Duration{60 * ms, 400 * ms, 10 * time.Second} {
				r, f := newMortalServers(t, 6)
				f.after, f.laterAfter = 3*time.Second, later
				f.shopper = uint64(r.send(100*ms, "fatal", size, within, ""))
				r.offer(300, 12*time.Second, 20, 300)
				if f.crashes > 2 {
					t.Errorf("%d products due in %v crashed %d servers, the later ones after %v", size, within, f.crashes, later)
				}
			}
		}
	}
}

func TestTheNeighboursOfASlowlyFatalQueryAreAnswered(t *testing.T) {
	r, f := newMortalServers(t, 6)
	first := len(r.sent)
	for i := range 16 {
		r.send(0, fmt.Sprint("burst", i), 20, 5*time.Second, "")
	}
	f.shopper, f.after = uint64(first+5), 1500*ms
	r.world.RunFor(10 * time.Second)
	for i, s := range r.sent[first:] {
		if i != 5 && s.result.Outcome != wire.Predicted {
			t.Errorf("query %d ended as %v", i, s.result.Outcome)
		}
	}
}

func TestOneOfThreeServersThatDrainsCostsNoQuery(t *testing.T) {
	r, f := newMortalServers(t, 3)
	f.cause, f.once = wire.TurnedAway, true
	if outcome := r.resend(f.shopper); outcome != wire.Predicted || f.crashes != 1 {
		t.Errorf("after %d drains, it ended as %v", f.crashes, outcome)
	}
}

func TestAQueryIsRefusedForServersThatMayNotHaveCrashedOnlyWhileTheyAreAway(t *testing.T) {
	for _, cause := range []wire.BatchEnd{wire.TurnedAway, wire.Stalled} {
		r, f := newMortalServers(t, 5)
		f.cause = cause
		for range 3 {
			r.resend(f.shopper)
		}
		f.sound = 1
		if f.crashes != 2 {
			t.Errorf("%v: %d servers went", cause, f.crashes)
		}
		for seat := range 5 {
			r.nodes[fmt.Sprint("cpu-", seat)].Kill()
		}
		r.addBackends(map[string]int{"cpu": 5}, 0, func(env node.Env, b *machine.Backend) worker.Backend {
			return draining{cutShy{Backend: b, env: env}, new(bool)}
		})
		r.world.RunFor(2 * time.Second)
		if r.resend(f.shopper) != wire.Predicted {
			t.Errorf("%v: it is still refused once they are back", cause)
		}
	}
}

func TestASlowlyFatalQueryCostsTwoServersThatStallOnNewSizes(t *testing.T) {
	long.Test(t)
	for seed := range uint64(4) {
		for _, size := range []int{20, 300, 500, 1000} {
			for _, within := range []time.Duration{serverDeadline, 400 * ms, 10 * time.Second} {
				f := &fatality{shopper: 1 << 40, after: 3 * time.Second}
				r := newServers(t, seed, policy.Default, 6, &habits{newShape: 300 * ms, fatal: f})
				r.offer(300, 10*time.Second, 20, 50, 100)
				f.shopper = uint64(r.send(100*ms, "fatal", size, within, ""))
				r.offer(300, 12*time.Second, 20, 50, 100)
				if f.crashes > 2 {
					t.Errorf("seed %d: %d products due in %v crashed %d servers", seed, size, within, f.crashes)
				}
			}
		}
	}
}

func TestAQueryThatFitsInABatchGetsAsManyServersAsItsDeadlineNeeds(t *testing.T) {
	for _, fixed := range []time.Duration{60 * ms, 75 * ms, 90 * ms} {
		h := &habits{fatal: &fatality{shopper: 1 << 40}}
		r := newServers(t, 1, policy.Default, 0, h)
		curve := catalog.Curve{{Products: 1, Time: fixed}, {Products: 450, Time: 300 * ms}}
		r.snapshot.Catalog.Types[0].Curve, r.snapshot.Workload.Classes[0].Sizes[0].Products = curve, 450
		r.publish()
		r.addBackends(map[string]int{"cpu": 16}, 0, func(env node.Env, b *machine.Backend) worker.Backend {
			return &habitualServer{b, h, env, curve, 0, map[int]bool{}, false}
		})
		r.world.RunFor(2 * time.Second)
		if share := r.offer(2, 30*time.Second, 450); share < 1 {
			t.Errorf("with a fixed time of %v, %.3f are in time", fixed, share)
		}
	}
}

func TestASlowlyFatalQueryNeverCrashesAThirdServer(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 7))
		r, f := newMortalServers(t, 4+random.IntN(5))
		f.after, f.laterAfter = time.Duration(20+random.IntN(3000))*ms, time.Duration(random.IntN(3000))*ms
		size, within := 1+random.IntN(1000), []time.Duration{serverDeadline, 400 * ms, 10 * time.Second}[random.IntN(3)]
		f.shopper = uint64(r.send(100*ms, "fatal", size, within, ""))
		r.offer(300, 8*time.Second, 20, 300)
		if f.crashes > 2 {
			t.Fatalf("seed %d: %d products due in %v crashed %d servers", seed, size, within, f.crashes)
		}
	}
}
