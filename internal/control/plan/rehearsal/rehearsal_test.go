package rehearsal

import (
	"math"
	"reflect"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/match"
	"larkspur/internal/serve/match/flow"
)

// inTurn sends each query whole to the next machine, at once, and refuses those of one size.
type inTurn struct {
	machines []*match.Machine
	waiting  []match.Part
	next     int
	refuse   func(size int) bool
}

func (p *inTurn) Add(m *match.Machine)                { p.machines = append(p.machines, m) }
func (p *inTurn) Remove(*match.Machine)               {}
func (p *inTurn) Freed(time.Duration, *match.Machine) {}
func (p *inTurn) Retry(time.Duration, match.Part)     {}

func (p *inTurn) Admit(_ time.Duration, q *match.Query) bool {
	if p.refuse != nil && p.refuse(q.Size) {
		return false
	}
	p.waiting = append(p.waiting, match.Part{Query: q, Count: q.Size})
	return true
}

func (p *inTurn) Match(_ time.Duration, out match.Sink) time.Duration {
	for i := range p.waiting {
		out.Send(p.machines[p.next%len(p.machines)], p.waiting[i:i+1])
		p.next++
	}
	p.waiting = p.waiting[:0]
	return node.Never
}

const service = 10 * time.Millisecond

// oneServer has one slot that takes 10 ms for any batch, and lets a query wait that long for it.
func oneServer(wait time.Duration) Cell {
	return Cell{
		Catalog: &catalog.Catalog{Types: []catalog.Type{{Name: "t", Slots: 1, Curve: catalog.Curve{{Products: 10_000, Time: service}}}}},
		Workload: &catalog.Workload{GapCV: 1, Classes: []catalog.Class{
			{Share: 1, Deadline: Overhead(catalog.Delay{}) + service + wait, Sizes: []catalog.Size{{Products: 100, Weight: 1}}},
		}},
		Policy: func(*catalog.Catalog, *catalog.Workload) match.Policy { return new(inTurn) },
		Counts: []int{1},
	}
}

// In an M/D/1 queue, the share that waits at most t ≤ D is (1 − ρ) e^(λt).
func TestMissesMatchQueueingTheory(t *testing.T) {
	for _, qps := range []float64{30, 60} {
		want := 1 - (1-qps*service.Seconds())*math.Exp(qps*service.Seconds())
		if r := oneServer(service).Run(qps); math.Abs(r.Misses-want) > 0.01 || math.Abs(r.Types[0].Busy-qps/100) > 0.01 || r.Held {
			t.Errorf("at %v a second: got %+v, want %.3f missed", qps, r, want)
		}
	}
}

func TestTheSameCellGivesTheSameResult(t *testing.T) {
	c := oneServer(service)
	c.Catalog.Types[0].NoiseCV, c.Catalog.Types[0].SpeedSpread, c.Counts = 0.2, 0.1, []int{3}
	if a, b := c.Run(200), c.Run(200); !reflect.DeepEqual(a, b) {
		t.Errorf("%+v, then %+v", a, b)
	}
}

func TestBurstsCostCapacity(t *testing.T) {
	c := oneServer(10 * service)
	smooth := c.Capacity(100)
	c.Workload.GapCV = 2
	if bursty := c.Capacity(100); smooth < 50 || bursty > 0.7*smooth || bursty == 0 {
		t.Errorf("Poisson arrivals got %.0f, and bursts %.0f", smooth, bursty)
	}
}

func TestStartingCreditIsNotCapacity(t *testing.T) {
	c := oneServer(time.Second)
	c.Catalog.Types[0].Burst = &catalog.Burst{SustainedShare: 0.5, Credit: 10 * time.Hour, ThrottledSpeed: 0.3}
	if got := c.Capacity(100); got > 50 || got < 40 {
		t.Errorf("a machine that sustains 50 a second got %.1f", got)
	}
}

func TestRefusingTheLargestQueriesHoldsOnlyByThePapersCount(t *testing.T) {
	c := oneServer(time.Second)
	c.Workload.Classes[0].Sizes = []catalog.Size{{Products: 10, Weight: 0.996}, {Products: 5000, Weight: 0.004}}
	c.Policy = func(*catalog.Catalog, *catalog.Workload) match.Policy {
		return &inTurn{refuse: func(size int) bool { return size > 10 }}
	}
	promised := c.Capacity(100)
	c.ByQueries = true
	if paper := c.Capacity(100); promised != 0 || paper < 80 {
		t.Errorf("got %.0f by the promise, and %.0f by queries", promised, paper)
	}
}

func TestCellsThatPassBurstsOnHoldMoreEach(t *testing.T) {
	c := oneServer(4 * service)
	c.Catalog.Types[0].Curve = catalog.Curve{{Products: 1, Time: service / 100}, {Products: 100, Time: service}}
	c.Policy, c.Queries = flow.New, 20_000
	alone := c.Capacity(100)
	c.Neighbours = 2
	if each := c.Capacity(300) / 3; each < 1.2*alone || each > 100 {
		t.Errorf("a cell holds %.0f alone, and %.0f as one of three", alone, each)
	}
}
