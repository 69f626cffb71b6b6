package pack_test

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/plan/rehearsal"
	"larkspur/internal/serve/match"
	"larkspur/internal/serve/match/flow"
	"larkspur/lab/policies/pack"
	"larkspur/lab/scenario"
)

// ledger is a Sink that checks each batch, and counts how often each product leaves the policy.
type ledger struct {
	t    *rapid.T
	now  time.Duration
	left map[*match.Query][]int
}

func (l *ledger) Drop(p match.Part) {
	for i := range p.Count {
		l.left[p.Query][p.From+i]++
	}
}

func (l *ledger) Send(m *match.Machine, parts []match.Part) {
	size := 0
	for _, p := range parts {
		l.Drop(p)
		size += p.Count
	}
	if size < 1 || size > m.Type.Curve.Max() {
		l.t.Fatalf("a batch of %d products on a machine that takes %d", size, m.Type.Curve.Max())
	}
	finish := m.FreeAt(l.now) + m.Predict(size)
	for _, p := range parts {
		if finish > p.Query.Deadline {
			l.t.Fatalf("a batch of %d products ends at %v, and holds a query that is due at %v", size, finish, p.Query.Deadline)
		}
	}
	m.Book(l.now, size, 1)
}

func randomType(t *rapid.T) catalog.Type {
	kind := catalog.Type{Slots: rapid.IntRange(1, 4).Draw(t, "slots"), NoiseCV: rapid.Float64Range(0, 0.2).Draw(t, "noise")}
	products := 0
	for range rapid.IntRange(1, 5).Draw(t, "points") {
		products += rapid.IntRange(1, 500).Draw(t, "step")
		kind.Curve = append(kind.Curve, catalog.Point{Products: products, Time: time.Duration(rapid.IntRange(1, 90).Draw(t, "ms")) * time.Millisecond})
	}
	return kind
}

func TestEveryProductLeavesOnceAndInACallThatIsInTime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		types := rapid.SliceOfN(rapid.Custom(randomType), 1, 3).Draw(t, "types")
		workload := catalog.Workload{GapCV: 1, Classes: []catalog.Class{{Share: 1, Deadline: 60 * time.Millisecond, Sizes: []catalog.Size{{Products: 200, Weight: 1}}}}}
		if rapid.Bool().Draw(t, "a longer class") {
			workload.Classes[0].Share = 0.5
			workload.Classes = append(workload.Classes, catalog.Class{Share: 0.5, Deadline: 200 * time.Millisecond, Sizes: workload.Classes[0].Sizes})
		}
		options := pack.Options{NoMerge: rapid.Bool().Draw(t, "no merge"), OldestFirst: rapid.Bool().Draw(t, "oldest first"), MinCost: rapid.Bool().Draw(t, "min cost")}
		factory := pack.Factory(options)
		if rapid.Bool().Draw(t, "the default policy") {
			factory = flow.New
		}
		p, out := factory(&catalog.Catalog{Types: types}, &workload), &ledger{t: t, left: map[*match.Query][]int{}}
		for i := range rapid.IntRange(1, 12).Draw(t, "machines") {
			p.Add(match.NewMachine(&types[i%len(types)], &match.Link{}, 0))
		}
		for range rapid.IntRange(1, 60).Draw(t, "queries") {
			out.now += time.Duration(rapid.IntRange(0, 3000).Draw(t, "gap")) * time.Microsecond
			q := &match.Query{Arrived: out.now, Size: rapid.IntRange(1, 2000).Draw(t, "size")}
			q.Deadline = out.now + time.Duration(rapid.IntRange(1, 200).Draw(t, "deadline"))*time.Millisecond
			if p.Admit(out.now, q) {
				out.left[q] = make([]int, q.Size)
			}
			p.Match(out.now, out)
		}
		for next := p.Match(out.now, out); next != node.Never; next = p.Match(out.now, out) {
			out.now = max(next, out.now+time.Microsecond)
		}
		for q, counts := range out.left {
			for i, n := range counts {
				if n != 1 {
					t.Fatalf("product %d of %d left %d times", i, q.Size, n)
				}
			}
		}
	})
}

// both is this policy and the default, which must pass the same tests.
var both = []match.Factory{pack.Factory(pack.Options{}), flow.New}

// peakCell returns a cell of the reference pool at scale 0.02, and its limit.
func peakCell(t testing.TB, f match.Factory) (rehearsal.Cell, float64) {
	t.Helper()
	s, err := scenario.Read("peak")
	if err != nil {
		t.Fatal(err)
	}
	cell, limit := rehearsal.Cell{Catalog: &s.Catalog, Workload: &s.Workload, Policy: f, Counts: []int{8, 6, 60}}, 0.0
	for i, n := range cell.Counts {
		limit += float64(n) * s.Catalog.Types[i].Limit(s.Workload.Classes[0].Deadline, 1) / s.Workload.MeanSize()
	}
	return cell, limit
}

func TestGoodputStaysNearTheLimitAtAnyLoad(t *testing.T) {
	for _, f := range both {
		cell, limit := peakCell(t, f)
		for _, load := range []float64{0.96, 1.1, 3} {
			r := cell.Run(load * limit)
			if r.SustainedQPS < 0.95*limit || r.Types[2].ThrottledBatches > 0 {
				t.Errorf("offered %v of the limit, it served %.3f, with %d batches throttled", load, r.SustainedQPS/limit, r.Types[2].ThrottledBatches)
			}
		}
	}
}

func TestAQuietCellAnswersEarly(t *testing.T) {
	for _, f := range both {
		cell, limit := peakCell(t, f)
		if r := cell.Run(0.3 * limit); r.Misses > 0 || r.Median > 25*time.Millisecond {
			t.Errorf("the median is %v, and %.4f missed", r.Median, r.Misses)
		}
	}
}

func BenchmarkMatch(b *testing.B) {
	for name, f := range map[string]match.Factory{
		"pack": flow.New, "pack-by-load": pack.Factory(pack.Options{}),
		"pack-oldest-first": pack.Factory(pack.Options{OldestFirst: true}), "pack-min-cost": pack.Factory(pack.Options{MinCost: true}),
	} {
		b.Run(name, func(b *testing.B) {
			cell, limit := peakCell(b, f)
			for b.Loop() {
				cell.Run(0.96 * limit)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/rehearsal.DefaultQueries, "ns/query")
		})
	}
}
