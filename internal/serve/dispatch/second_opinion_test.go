package dispatch_test

import (
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/policy"
	"larkspur/internal/serve/worker"
	"larkspur/lab/machine"
)

func TestOneMachineThatRejectsEveryQueryMakesNoneInvalid(t *testing.T) {
	for _, machines := range []int{2, 3, 6} {
		r, made := newServers(t, 1, policy.Default, 0, &habits{fatal: new(fatality)}), 0
		bad := uint64(1 << 40)
		r.addBackends(map[string]int{"cpu": machines}, 0, func(env node.Env, b *machine.Backend) worker.Backend {
			made++
			sick := made == 1
			return realPicky{picky{b, env, 5 * ms, func(shopper uint64) bool { return shopper == bad || (sick && shopper != wire.Trial(1).Shopper) }}}
		})
		r.world.RunFor(2 * time.Second)
		if share := r.offer(60, 20*time.Second, 20); share < 1 {
			t.Errorf("%d machines: %.3f are in time", machines, share)
		}
		bad = uint64(r.send(0, "bad", 20, serverDeadline, ""))
		r.world.RunFor(time.Second)
		if r.sent[bad].result.Outcome != wire.Invalid {
			t.Errorf("%d machines: a query that all reject ended as %v", machines, r.sent[bad].result.Outcome)
		}
	}
}

// newJudges returns a rig whose machines each take so long to reject the shoppers for which bad holds.
func newJudges(t *testing.T, machines int, takes time.Duration, bad func(seat int, shopper uint64) bool) *rig {
	r, made := newServers(t, 1, policy.Default, 0, &habits{fatal: new(fatality)}), 0
	r.addBackends(map[string]int{"cpu": machines}, 0, func(env node.Env, b *machine.Backend) worker.Backend {
		seat := made
		made++
		return realPicky{picky{b, env, takes, func(shopper uint64) bool { return shopper != wire.Trial(1).Shopper && bad(seat, shopper) }}}
	})
	r.world.RunFor(2 * time.Second)
	return r
}

func TestTwoSickMachinesAreNoWitnessesForEachOther(t *testing.T) {
	r := newJudges(t, 6, ms, func(seat int, _ uint64) bool { return seat < 2 })
	r.offer(100, 5*time.Second, 20)
	if share := r.offer(100, 10*time.Second, 20); share < 1 {
		t.Errorf("%.3f are in time", share)
	}
}

func TestAQueryWithNoTimeForASecondOpinionGetsTheFirstMachinesReason(t *testing.T) {
	r := newJudges(t, 2, 200*ms, func(int, uint64) bool { return true })
	i := r.send(0, "bad", 20, serverDeadline, "")
	r.world.RunFor(time.Second)
	if got := r.sent[i].result; got.Outcome != wire.DeadlineExceeded || !strings.Contains(string(got.Body), errUnknown.Error()) {
		t.Errorf("it ended as %v: %s", got.Outcome, got.Body)
	}
}

// callsNoneInvalid has that many machines take so long to reject every query, from the first on.
func callsNoneInvalid(t *testing.T, machines, sick int, takes time.Duration) {
	r := newJudges(t, machines, takes, func(seat int, _ uint64) bool { return seat < sick })
	r.offer(100, 10*time.Second, 20)
	for i, s := range r.sent {
		if s.result.Outcome == wire.Invalid {
			t.Errorf("%d machines, %v: query %d is invalid", machines, takes, i)
		}
	}
}

func TestOneSickMachineMakesNoQueryInvalidHoweverLateItsVerdict(t *testing.T) {
	for takes := 200 * ms; takes <= 280*ms; takes += 5 * ms {
		callsNoneInvalid(t, 2, 1, takes)
		callsNoneInvalid(t, 6, 1, takes)
	}
}

func TestAMachineThatIsSlowToRejectGoodQueriesIsEjected(t *testing.T) {
	r := newJudges(t, 2, 300*ms, func(seat int, _ uint64) bool { return seat == 0 })
	r.offer(40, 10*time.Second, 20)
	if share := r.offer(40, 10*time.Second, 20); share < 0.99 {
		t.Errorf("%.3f are in time", share)
	}
}

func TestASickMachineStaysOutUntilItIsCured(t *testing.T) {
	for _, takes := range []time.Duration{ms, 230 * ms, time.Second} {
		for _, idle := range []bool{false, true} {
			sick := true
			r := newJudges(t, 3, takes, func(seat int, _ uint64) bool { return sick && seat == 0 })
			r.offer(60, 10*time.Second, 20)
			for range 40 {
				if share := r.offer(60, time.Second, 20); share < 1 || r.working("a") != 2 {
					t.Fatalf("a rejection takes %v: %.3f are in time, on %d machines", takes, share, r.working("a"))
				}
			}
			sick = false
			if idle {
				r.world.RunFor(10 * time.Second)
			} else {
				r.offer(60, 5*time.Second, 20)
			}
			if r.working("a") != 3 {
				t.Errorf("a rejection took %v, idle: %v: it isn't back", takes, idle)
			}
		}
	}
}

func TestQueriesThatEveryMachineIsSlowToRejectEjectNone(t *testing.T) {
	r := newJudges(t, 3, 300*ms, func(int, uint64) bool { return true })
	r.offer(5, 20*time.Second, 20)
	r.world.RunFor(time.Second)
	if r.working("a") != 3 {
		t.Errorf("%d machines work", r.working("a"))
	}
}

func TestASickMachineThatIsAloneInItsCellMakesNoQueryInvalid(t *testing.T) {
	r := newJudges(t, 2, ms, func(seat int, _ uint64) bool { return seat == 0 })
	r.snapshot.Membership.Cells = 2
	r.snapshot.Membership.Version++
	r.publish()
	r.world.RunFor(5 * time.Second)
	if share := r.offer(20, 5*time.Second, 20); share < 1 {
		t.Errorf("%.3f are in time, with %d and %d machines in the cells", share, r.working("a"), r.working("b"))
	}
}

// givesUp is a worker that gives a bad query's call up, and finds its server well.
type givesUp struct{ realPicky }

func (g givesUp) Start(j *worker.Job) {
	if !g.spoiled(j) {
		g.Backend.Start(j)
		return
	}
	g.env.NewTimer(func() { j.Finish(g.env.Now(), worker.Fail(wire.Erred, errDown)) }).Set(g.env.Now() + g.after)
}

func TestTheCheckOfALateVerdictTakesAQueryToNoThirdServerNorTheLast(t *testing.T) {
	for machines := 2; machines <= 6; machines++ {
		r, reached := newServers(t, 1, policy.Default, 0, &habits{fatal: new(fatality)}), map[node.Env]bool{}
		slow := uint64(1 << 40)
		r.addBackends(map[string]int{"cpu": machines}, 0, func(env node.Env, b *machine.Backend) worker.Backend {
			return givesUp{realPicky{picky{b, env, 2 * time.Second, func(shopper uint64) bool {
				if shopper == slow {
					reached[env] = true
				}
				return shopper == slow
			}}}}
		})
		r.world.RunFor(2 * time.Second)
		slow = uint64(r.send(0, "slow", 1, serverDeadline, ""))
		r.world.RunFor(10 * time.Second)
		if len(reached) > min(2, machines-1) {
			t.Errorf("it reached %d of %d servers", len(reached), machines)
		}
	}
}

func TestOneOfTwoMachinesWhoseCallsTimeOutIsEjected(t *testing.T) {
	r, made := newServers(t, 1, policy.Default, 0, &habits{fatal: new(fatality)}), 0
	r.addBackends(map[string]int{"cpu": 2}, 0, func(env node.Env, b *machine.Backend) worker.Backend {
		made++
		sick := made == 1
		return givesUp{realPicky{picky{b, env, 300 * ms, func(shopper uint64) bool { return sick && shopper != wire.Trial(1).Shopper }}}}
	})
	r.world.RunFor(2 * time.Second)
	r.offer(40, 10*time.Second, 20)
	if share := r.offer(40, 10*time.Second, 20); share < 0.99 {
		t.Errorf("%.3f are in time", share)
	}
}
