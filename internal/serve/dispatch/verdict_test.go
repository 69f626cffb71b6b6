package dispatch_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/worker"
	"larkspur/lab/machine"
)

// onPlatform is a judge whose description of its model names a platform.
type onPlatform struct {
	judge
	platform int
}

func (p onPlatform) Model() wire.Model {
	m := p.judge.Model()
	m.Signature = (&tensor.Signature{Ranker: true, Platform: fmt.Sprint(p.platform)}).Encode()
	return m
}

func (onPlatform) Check(*worker.Job) error { return nil } // a query that goes whole may be of any size

func TestSickMachinesMakeNoQueryInvalidWhileOneOfTheirVersionIsWell(t *testing.T) {
	t.Parallel()
	for seed := range uint64(120) {
		random := rand.New(rand.NewPCG(seed, 5))
		cells, machines, platforms := 1+random.IntN(2), 2+random.IntN(4), 1+random.IntN(3)
		sick, from := 1+random.IntN(machines-1), uint64(random.IntN(2)*20)
		const bad = 60 // which every machine rejects
		var c *court
		c = newCourt(t, seed, cells, 0, func(seat int, shopper uint64) wire.BatchEnd {
			if shopper == bad || (seat < sick && c.world.Now() >= c.sent[from].at) {
				return wire.Rejected
			}
			return wire.Scored
		})
		c.addBackends(map[string]int{"cpu": machines}, 0, func(env node.Env, b *machine.Backend) worker.Backend {
			c.machines++
			return onPlatform{judge{cutShy{Backend: b, env: env}, c, c.machines - 1}, c.machines % platforms}
		})
		c.world.RunFor(5 * time.Second)
		c.offer(25, 5*time.Second, 5, 20, 1200)
		what := fmt.Sprintf("seed %d, with %d of %d machines sick, on %d platforms in %d cells", seed, sick, machines, platforms, cells)
		for i, s := range c.sent {
			if got := s.result.Outcome; i != bad && (got == wire.Invalid || got == wire.ModelError) {
				t.Errorf("%s: query %d ended as %v after %v", what, i, got, c.said[uint64(i)])
			}
		}
		if got := c.sent[bad].result; cells == 1 && got.Outcome != wire.Invalid {
			t.Errorf("%s: the bad query got %s", what, got.Body)
		}
		c.checkAtRest(what)
	}
}

func TestAPoolThatFallsSickAsAWholeBlamesNoQuery(t *testing.T) {
	t.Parallel()
	for machines := 1; machines <= 7; machines++ {
		end := wire.Scored
		c := newCourt(t, 1, 1+machines%2, machines, func(int, uint64) wire.BatchEnd { return end })
		c.offer(20, 2*time.Second, 20)
		end = wire.Rejected
		c.offer(20, 70*time.Second, 20)
		for i, s := range c.sent {
			if s.result.Outcome == wire.Invalid {
				t.Fatalf("%d machines: query %d is invalid", machines, i)
			}
		}
		end = wire.Scored
		if share := c.offer(20, time.Second, 20); share < 1 {
			t.Errorf("%d machines: once they are cured, %.3f are in time", machines, share)
		}
	}
}

func TestABadQueryGetsTheModelsReasonInTimeThoughNothingHasBeenScored(t *testing.T) {
	t.Parallel()
	r := newJudges(t, 5, 11*ms, func(int, uint64) bool { return true })
	i := r.send(0, "bad", 20, 55*ms, "")
	r.world.RunFor(time.Second)
	if got := r.sent[i].result; got.Outcome != wire.ModelError || !strings.Contains(string(got.Body), errUnknown.Error()) {
		t.Errorf("it ended as %v: %s", got.Outcome, got.Body)
	}
}

func TestASickPoolThatCachesScoresBlamesNoQuery(t *testing.T) {
	t.Parallel()
	cached, sick := map[uint64]bool{}, false
	var c *court
	c = newCourt(t, 1, 1, 3, func(_ int, shopper uint64) wire.BatchEnd {
		if sick && (c.control || !cached[shopper]) {
			return wire.Rejected
		}
		cached[shopper] = true
		return wire.Scored
	})
	for _, sick = range []bool{false, true} {
		for i := range uint64(100) { // callers repeat a third of the queries, and those are still scored
			cached[3*i] = true
		}
		c.offer(20, 2*time.Second, 20)
	}
	c.checkNoneInvalid("a sick pool")
}

func TestTwoSickMachinesMakeNoQueryInvalidWhileTheThirdIsOutOfReach(t *testing.T) {
	t.Parallel()
	for cells := 1; cells <= 2; cells++ {
		for well := range 3 {
			c := newCourt(t, 1, cells, 3, func(seat int, shopper uint64) wire.BatchEnd {
				if seat != well && shopper >= 40 && shopper%10 == 9 {
					return wire.Rejected
				}
				return wire.Scored
			})
			c.offer(20, time.Second, 20)
			c.nodes[fmt.Sprint("cpu-", well)].Pause()
			c.offer(20, 10*time.Second, 20)
			c.checkNoneInvalid(fmt.Sprintf("machine %d paused in %d cells", well, cells))
		}
	}
}

func TestTwoSickMachinesMakeNoQueryInvalidThatHasNoTimeForAThird(t *testing.T) {
	t.Parallel()
	for takes := 60 * ms; takes <= 120*ms; takes += 10 * ms {
		r := newJudges(t, 3, takes, func(seat int, shopper uint64) bool { return seat < 2 && shopper%10 == 9 })
		r.offer(30, 3*time.Second, 20)
		r.checkNoneInvalid(fmt.Sprint("a rejection takes ", takes))
	}
}

func (r *rig) checkNoneInvalid(what string) {
	r.t.Helper()
	if i := slices.IndexFunc(r.sent, func(s sent) bool { return s.result.Outcome == wire.Invalid }); i >= 0 {
		r.t.Errorf("%s: query %d is invalid", what, i)
	}
}

func TestTwoMachinesThatAreSickForAFewQueriesMakeNoneInvalid(t *testing.T) {
	t.Parallel()
	twoAreSickForAFew(t, func(uint64) bool { return false })
}

func TestTwoSickMachinesMakeNoQueryInvalidAmongManyBadOnes(t *testing.T) {
	t.Parallel()
	twoAreSickForAFew(t, func(shopper uint64) bool { return shopper%2 == 0 })
}

func twoAreSickForAFew(t *testing.T, bad func(shopper uint64) bool) {
	for seed := range uint64(20) {
		c := newCourt(t, seed, 1, 3, func(seat int, shopper uint64) wire.BatchEnd {
			if bad(shopper) || (seat < 2 && shopper%10 == 9) {
				return wire.Rejected
			}
			return wire.Scored
		})
		c.offer(30, 2*time.Second, 20)
		for i, s := range c.sent {
			if s.result.Outcome == wire.Invalid && !bad(uint64(i)) {
				t.Fatalf("seed %d: query %d is invalid", seed, i)
			}
		}
	}
}
