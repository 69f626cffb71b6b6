package baseline_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"larkspur/internal/base/catalog"
	"larkspur/internal/serve/match"
	"larkspur/lab/policies/baseline"
	"larkspur/lab/scenario"
)

const msec = time.Millisecond

// Indexes of the reference catalog's types. In a rig with one machine of each, they index the machines too.
const (
	accel = iota
	mid
	small
)

var policies = map[string]match.Factory{"kairos": baseline.Kairos, "guarded": baseline.Guarded, "least-request": baseline.LeastRequest}

func peak(t testing.TB) (*catalog.Catalog, *catalog.Workload) {
	t.Helper()
	s, err := scenario.Read("../../../scenarios/peak.yaml")
	if err != nil {
		t.Fatal(err)
	}
	return &s.Catalog, &s.Workload
}

func (r *rig) expectSent(t *testing.T, want ...string) {
	t.Helper()
	var got []string
	for _, c := range r.sent {
		got = append(got, fmt.Sprint(c.machine.Type.Name, c.sizes))
	}
	if !slices.Equal(got, want) {
		t.Fatalf("sent %v, want %v", got, want)
	}
}

func TestKairosKeepsTheFastTypeForLargeQueries(t *testing.T) {
	c, w := peak(t)
	r := newRig(baseline.Kairos, c, w, 1, 0, 1)
	r.offer(60*msec, 50, 900)
	r.expectSent(t, "small[50]", "accel[900]")
}

func TestKairosWaitsForABusyMachineRatherThanBeLate(t *testing.T) {
	c, w := peak(t)
	r := newRig(baseline.Kairos, c, w, 1, 0, 1)
	r.offer(60*msec, 1000)
	r.offer(60*msec, 900)
	r.expectSent(t, "accel[1000]")
	r.RunFor(60 * msec)
	r.expectSent(t, "accel[1000]", "accel[900]")
}

func TestKairosSeesOnlyTheOldestTwoQueriesAMachine(t *testing.T) {
	c, w := peak(t)
	r := newRig(baseline.Kairos, c, w, 1)
	r.offer(60*msec, 300, 200, 100)
	r.expectSent(t, "accel[200]")
}

func TestOnlyGuardedDropsAQueryThatCannotBeInTime(t *testing.T) {
	c, w := peak(t)
	plain, guarded := newRig(baseline.Kairos, c, w, 0, 0, 1), newRig(baseline.Guarded, c, w, 0, 0, 1)
	plain.offer(60*msec, 1000)
	guarded.offer(60*msec, 1000)
	plain.expectSent(t, "small[1000]")
	guarded.expectSent(t)
	if guarded.departed != 1 {
		t.Fatal("the query still waits")
	}
}

func TestOnlyGuardedCoolsDownBeforeTheKnee(t *testing.T) {
	c, w := peak(t)
	class := &catalog.Class{Deadline: 60 * msec, Sizes: []catalog.Size{{Products: 100, Weight: 1}}}
	for name, f := range policies {
		r := newRig(f, c, w, 0, 0, 4)
		r.stream(class, 500, 5*time.Second)
		if (r.throttled == 0) != (name == "guarded") {
			t.Errorf("%s: %d batches were throttled", name, r.throttled)
		}
	}
}

func TestLeastRequestBatchesWhatWaits(t *testing.T) {
	c, w := peak(t)
	r := newRig(baseline.LeastRequest, c, w, 1)
	r.offer(60*msec, 10)
	r.offer(60*msec, 1000, 1000, 1000)
	r.RunFor(60 * msec)
	r.expectSent(t, "accel[10]", "accel[1000 1000]", "accel[1000]")
}

func TestBatchWindowHoldsAFreeSlot(t *testing.T) {
	c, w := peak(t)
	r := newRig(baseline.Batching{Window: 0.1, Longest: 0.5}.LeastRequest, c, w, 1)
	r.offer(60*msec, 10)
	r.RunFor(5 * msec)
	r.offer(60*msec, 20)
	r.RunFor(msec)
	r.expectSent(t, "accel[10 20]")
}

// The rates are design figures for each policy, in queries a second for each dollar an hour, from an independent simulation.
func TestBaselinesReachTheirKnownRates(t *testing.T) {
	c, w := peak(t)
	for _, want := range []struct {
		policy string
		pool   []int
		rate   float64
	}{
		{"kairos", []int{accel: 2, mid: 10}, 407},
		{"guarded", []int{accel: 2, mid: 2, small: 30}, 505},
		{"least-request", []int{accel: 8}, 393},
	} {
		qps := 0.0
		for i, n := range want.pool {
			qps += want.rate * float64(n) * c.Types[i].Price.USD()
		}
		if got := newRig(policies[want.policy], c, w, want.pool...).stream(&w.Classes[0], qps, 10*time.Second); got < 0.99 {
			t.Errorf("%s: %.4f in time at %.0f queries a second", want.policy, got, qps)
		}
	}
}

func TestEveryQueryLeavesExactlyOnce(t *testing.T) {
	c, w := peak(t)
	for name, f := range policies {
		t.Run(name, rapid.MakeCheck(func(t *rapid.T) {
			r := newRig(f, c, w, 1, 1, 2)
			removed := map[*match.Machine]bool{}
			for range rapid.IntRange(1, 40).Draw(t, "steps") {
				m := rapid.SampledFrom(r.machines).Draw(t, "machine")
				switch action := rapid.IntRange(0, 4).Draw(t, "action"); {
				case action > 0:
					r.offer(60*msec, rapid.SliceOfN(rapid.IntRange(1, 5000), 1, 20).Draw(t, "sizes")...)
				case removed[m]:
					r.policy.Add(m)
					removed[m] = false
				case m.InFlight() == 0:
					r.policy.Remove(m)
					removed[m] = true
				}
				r.RunFor(time.Duration(rapid.IntRange(0, 50).Draw(t, "wait")) * msec)
			}
			r.RunFor(time.Second)
			r.match()
			if r.departed != r.offered {
				t.Fatalf("%d queries came, and %d left", r.offered, r.departed)
			}
			for _, batch := range r.sent {
				size := 0
				for _, n := range batch.sizes {
					size += n
				}
				if size > batch.machine.Type.Curve.Max() {
					t.Fatalf("sent %v to %s", batch.sizes, batch.machine.Type.Name)
				}
			}
		}))
	}
}

// BenchmarkGuardedCell reports the share of a core that matching takes on a cell of 37 machines, which holds 2,450
// queries a second. It matches after every event, which a dispatcher under load doesn't.
func BenchmarkGuardedCell(b *testing.B) {
	c, w := peak(b)
	for _, qps := range []float64{2000, 2400, 7000} {
		b.Run(fmt.Sprint(qps), func(b *testing.B) {
			r := newRig(baseline.Guarded, c, w, 4, 3, 30)
			for b.Loop() {
				r.stream(&w.Classes[0], qps, 3*time.Second)
			}
			b.ReportMetric(b.Elapsed().Seconds()/r.Now().Seconds(), "cores")
		})
	}
}
