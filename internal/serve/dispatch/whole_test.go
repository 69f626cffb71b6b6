package dispatch_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/plan"
	"larkspur/internal/serve/policy"
	"larkspur/internal/serve/worker"
	"larkspur/lab/machine"
	"larkspur/lab/twotower"
)

// listwise is a real model that takes its queries whole, and takes longer over some shoppers than its profile says.
type listwise struct {
	*machine.Backend
	*rig
	env   node.Env
	curve catalog.Curve
	extra func(shopper uint64) time.Duration
}

var wholeRanking = (&tensor.Signature{Ranker: true, Whole: true, Ranking: tensor.Ranking{Whole: true}}).Encode()

func (l listwise) Model() wire.Model {
	m := l.Backend.Model()
	m.Real, m.Signature = true, wholeRanking
	return m
}

func (listwise) Check(*worker.Job) error { return nil }

func (l listwise) Start(j *worker.Job) {
	p := &j.Parts[0]
	if len(j.Parts) > 1 || (p.Shopper < uint64(len(l.sent)) && 4*p.Count != len(l.sent[p.Shopper].want)) {
		l.t.Errorf("a batch has %d parts, the first with %d products", len(j.Parts), p.Count)
	}
	j.Scores = twotower.Append(j.Scores, p)
	end := l.env.Now() + l.curve.Time(j.Products) + l.extra(p.Shopper)
	l.env.NewTimer(func() { j.Finish(end, nil) }).Set(end)
}

var wholeSizes = []int{20, 200, 1500} // the last is over the largest batch

func newListwise(t *testing.T, policyName string, count int, extra func(shopper uint64) time.Duration) *rig {
	r := newCellsUnder(t, policyName, 1, "a", "b")
	kind := catalog.Type{Name: "cpu", Slots: 1, NoiseCV: 0.02, Whole: true, Curve: catalog.Curve{{Products: 1, Time: 11 * ms}, {Products: 1000, Time: 31 * ms}}}
	class := catalog.Class{Share: 1, Deadline: serverDeadline}
	for _, size := range wholeSizes {
		class.Sizes = append(class.Sizes, catalog.Size{Products: size, Weight: 1 / float64(len(wholeSizes))})
	}
	r.snapshot.Catalog.Types, r.snapshot.Workload = []catalog.Type{kind}, catalog.Workload{GapCV: 1, Classes: []catalog.Class{class}}
	r.snapshot.Membership.Cells, r.snapshot.RealModel = 1, true
	r.publish()
	r.world.RunFor(100 * ms)
	r.addBackends(map[string]int{"cpu": count}, 0, func(env node.Env, b *machine.Backend) worker.Backend {
		return listwise{b, r, env, kind.Curve, extra}
	})
	r.connect()
	return r
}

func onTime(uint64) time.Duration { return 0 }

func TestWholeQueriesHoldTheirRatingAndAnOverloadIsRefused(t *testing.T) {
	for _, count := range []int{2, 12} {
		r := newListwise(t, policy.Default, count, onTime)
		rating := plan.Rating(plan.Request{Catalog: &r.snapshot.Catalog, Workload: &r.snapshot.Workload, Dispatchers: 1}, plan.Pool{"cpu": count})
		if share := r.offer(rating, 20*time.Second, wholeSizes...); share < 0.99 {
			t.Errorf("%d machines: %.4f are in time at their rating of %.0f", count, share, rating)
		}
		first := len(r.sent)
		share, late, products := r.offer(3*rating, 10*time.Second, wholeSizes...), 0, 0
		for _, s := range r.sent[first:] {
			if s.result.Outcome == wire.Predicted && s.took <= serverDeadline {
				products += len(s.want) / 4
			} else if s.result.Outcome != wire.Overloaded || s.took > serverDeadline/10 {
				late++
			}
		}
		kept := float64(products) / 10 / r.snapshot.Workload.MeanSize() / rating
		t.Logf("%d machines, rated for %.0f: %.3f in time, %.3f of the rating", count, rating, share, kept)
		if kept < 0.97 || late > (len(r.sent)-first)/200 {
			t.Errorf("%d machines: an overload leaves %.3f of the rating, and %d queries are neither in time nor refused at once", count, kept, late)
		}
	}
}

func TestNoPolicyMergesOrSplitsAWholeQuery(t *testing.T) {
	for _, name := range policy.Names() {
		if share := newListwise(t, name, 3, onTime).offer(60, 2*time.Second, wholeSizes...); share < 0.99 {
			t.Errorf("under %s, %.3f are in time", name, share)
		}
	}
}

func TestHeavyQueriesAreAnsweredAndLeaveThePoolAsItWas(t *testing.T) {
	for _, takes := range []time.Duration{600 * ms, 4 * time.Second} {
		var heavy []uint64
		r := newListwise(t, policy.Default, 3, func(shopper uint64) time.Duration {
			if slices.Contains(heavy, shopper) {
				return takes
			}
			return 0
		})
		r.offer(30, time.Second, 20)
		r.world.RunFor(3 * time.Second)
		for i := range 8 {
			heavy = append(heavy, uint64(r.send(0, fmt.Sprint("heavy", i), 16, 30*time.Second, "")))
			r.world.RunFor(3*takes + time.Second)
			if s := r.sent[heavy[i]]; s.result == nil || s.result.Outcome != wire.Predicted {
				t.Fatalf("a query that takes %v got %+v", takes, s.result)
			}
		}
		if share := r.offer(100, 3*time.Second, 20); share < 0.99 {
			t.Errorf("after queries of %v, %.3f of the usual ones are in time", takes, share)
		}
	}
}
