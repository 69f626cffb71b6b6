package dispatch_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/policy"
	"larkspur/internal/serve/worker"
	"larkspur/lab/machine"
)

// supervised is a server that is back at once from each crash.
type supervised struct {
	realPicky
	crashes *int
}

func (s supervised) Start(j *worker.Job) {
	if !s.spoiled(j) {
		s.Backend.Start(j)
		return
	}
	*s.crashes++
	s.env.NewTimer(func() { j.Finish(s.env.Now(), &worker.Failure{End: wire.Erred, HungUp: true, Cause: errDown}) }).Set(s.env.Now() + s.after)
}

// newSupervised returns a rig whose servers crash under one shopper, and their count of crashes.
func newSupervised(t *testing.T, servers int, fatal uint64) (*rig, *int) {
	return newSupervisedAfter(t, servers, fatal, 5*ms)
}

// newSupervisedAfter is for servers that take so long to crash.
func newSupervisedAfter(t *testing.T, servers int, fatal uint64, after time.Duration) (*rig, *int) {
	r, crashes := newServers(t, 1, policy.Default, 0, &habits{fatal: new(fatality)}), new(int)
	r.addBackends(map[string]int{"cpu": servers}, 0, func(env node.Env, b *machine.Backend) worker.Backend {
		return supervised{realPicky{picky{b, env, after, func(shopper uint64) bool { return shopper == fatal }}}, crashes}
	})
	r.world.RunFor(3 * time.Second)
	return r, crashes
}

func TestAFatalQueryCrashesSupervisedServersTwiceAtMostThoughItsBatchCannotBeTriedOneByOne(t *testing.T) {
	t.Parallel()
	for servers := 1; servers <= 6; servers++ {
		for _, fatal := range []uint64{0, 20, 47} {
			r, crashes := newSupervised(t, servers, fatal)
			for i := range 48 {
				r.send(0, fmt.Sprint("q", i), 20, 120*ms, "")
			}
			r.world.RunFor(time.Second)
			scored := slices.DeleteFunc(slices.Clone(r.sent), func(s sent) bool { return s.result.Outcome != wire.Predicted })
			if *crashes > 2 || len(scored) < 32 {
				t.Errorf("%d servers, place %d: %d crashes, and %d queries were scored", servers, fatal, *crashes, len(scored))
			}
		}
	}
}

func TestASplitFatalQueryCrashesSupervisedServersTwiceAtMost(t *testing.T) {
	t.Parallel()
	for servers := 1; servers <= 4; servers++ {
		r, crashes := newSupervised(t, servers, 0)
		r.send(0, "fatal", 1500, time.Second, "")
		r.world.RunFor(2 * time.Second)
		if *crashes > 2 {
			t.Errorf("%d servers: %d crashes", servers, *crashes)
		}
	}
}

func TestAFatalQueryInAMergedBatchCrashesSupervisedServersTwiceAtMost(t *testing.T) {
	t.Parallel()
	for servers := 1; servers <= 6; servers++ {
		const queries, fatal = 10, 7
		r, crashes := newSupervised(t, servers, fatal)
		for i := range queries {
			r.send(0, fmt.Sprint("q", i), 20, serverDeadline, "")
		}
		r.world.RunFor(time.Second)
		for i, s := range r.sent {
			if want := [queries]wire.Outcome{fatal: wire.ModelError}[i]; s.result.Outcome != want || *crashes > 2 {
				t.Fatalf("%d servers: query %d ended as %v, after %d crashes", servers, i, s.result.Outcome, *crashes)
			}
		}
	}
}

func TestAFatalQueryCrashesASupervisedServerTwiceAtMostThoughThereMayBeAnother(t *testing.T) {
	t.Parallel()
	r, crashes := newSupervised(t, 2, 0)
	r.nodes["cpu-1"].Kill()
	r.world.RunFor(58 * time.Second) // so the other is forgotten while the query is open
	r.send(0, "fatal", 20, 5*time.Second, "")
	r.world.RunFor(6 * time.Second)
	if got := r.sent[0].result.Outcome; got != wire.ModelError || *crashes > 2 {
		t.Errorf("it ended as %v, after %d crashes", got, *crashes)
	}
}

func TestAFatalQueryWhoseHedgeHangsUpTooGetsTheModelsReason(t *testing.T) {
	t.Parallel()
	for _, queries := range []int{1, 10} {
		r, crashes := newSupervisedAfter(t, 4, 0, 150*ms)
		for i := range queries {
			r.send(0, fmt.Sprint("q", i), 20, time.Second, "")
		}
		r.world.RunFor(2 * time.Second)
		for i, s := range r.sent {
			if want := [10]wire.Outcome{wire.ModelError}[i]; s.result.Outcome != want || *crashes > 2 {
				t.Errorf("query %d of %d ended as %v, after %d crashes", i, queries, s.result.Outcome, *crashes)
			}
		}
	}
}
