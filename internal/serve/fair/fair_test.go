package fair

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"larkspur/internal/serve/share"
)

const capacity = 1e6

// party offers a part of the capacity, in queries of one size, until some time or for good.
type party struct {
	weight, load, size float64
	until              time.Duration
	cuts               bool

	admitted, refused, short float64 // parts of the capacity
	lostAt                   time.Duration
}

// play runs a Queue in front of machines that score their capacity, and take whatever it admits.
func play(r *rand.Rand, senders bool, parties []party) {
	const step, span, fullQueue = 200 * time.Microsecond, 10 * time.Second, capacity * 0.005
	q, sum, waiting := Queue{Senders: senders}, 0.0, 0.0
	tenants, members, next := make([]*Tenant, len(parties)), make([]*Account, len(parties)), make([]float64, len(parties))
	for _, p := range parties {
		sum += p.weight
	}
	for i, p := range parties {
		tenants[i] = q.NewTenant()
		tenants[i].Weight, tenants[i].Share = p.weight, p.weight/sum
		if senders {
			tenants[i] = tenants[0]
			tenants[i].Share = 1
		}
		members[i] = (&Account{Weight: 1}).Under(&tenants[i].Account)
	}
	for now := step; now < span; now += step {
		waiting = max(0, waiting-capacity*step.Seconds())
		if q.Due(now) {
			q.Serve(now, Supply{Capacity: capacity, Most: 1.5 * capacity, Load: waiting / fullQueue, Variance: 100})
		}
		for i := range parties {
			p := &parties[i]
			for ; next[i] < now.Seconds() && (p.until == 0 || now < p.until); next[i] += r.ExpFloat64() * p.size / (p.load * capacity) {
				v := q.Judge(now, tenants[i], members[i], Query{Work: p.size, Proportional: true, MayBeCut: p.cuts})
				work, part := p.size, p.size/capacity/span.Seconds()
				switch {
				case v.Refused:
					work, p.refused, p.lostAt = 0, p.refused+part, now
				case p.cuts && v.Portion < 1:
					work, p.short, p.lostAt = p.size*max(0.2, v.Portion), p.short+part, now
				}
				q.Settle(now, tenants[i], members[i], p.size, work, v.Refused)
				waiting, p.admitted = waiting+work, p.admitted+part*work/p.size
			}
		}
	}
}

// The Queue and share.Level reach the weighted max-min allocation in different ways, so each checks the other.
func TestTenantsGetTheirWeightedMaxMinShares(t *testing.T) {
	for seed := range uint64(20) {
		r := rand.New(rand.NewPCG(seed, 1))
		parties := []party{{weight: 1, load: 0.01 + r.Float64(), size: 100}}
		for range 1 + r.IntN(5) {
			parties = append(parties, party{weight: float64(r.IntN(4)), load: 0.01 + math.Pow(r.Float64(), 3)*2, size: float64(20 + r.IntN(80))})
		}
		var loads, weights []float64
		for _, p := range parties {
			loads, weights = append(loads, p.load), append(weights, p.weight)
		}
		level := share.Level(1, loads, weights)
		play(r, false, parties)
		for i, p := range parties {
			if want := min(p.load, share.Allowance(p.weight, level)); math.Abs(p.admitted-want) > 0.015 {
				t.Errorf("seed %d: of weights %v and loads %.2f, tenant %d got %.3f, want %.3f", seed, weights, loads, i, p.admitted, want)
			}
		}
	}
}

func TestNoFloodCostsATenantWithinItsShareAnything(t *testing.T) {
	for seed := range uint64(20) {
		r := rand.New(rand.NewPCG(seed, 2))
		part := 0.1 + 0.8*r.Float64()
		parties := []party{
			{weight: part, load: 0.9 * part, size: 100, cuts: r.IntN(2) == 0},
			{weight: 1 - part, load: 1 + 4*r.Float64(), size: float64(int(50) << r.IntN(8)), cuts: r.IntN(2) == 0},
		}
		play(r, false, parties)
		if calm, flood := parties[0], parties[1]; calm.refused+calm.short > 0 || math.Abs(calm.admitted+flood.admitted-1) > 0.05 {
			t.Errorf("seed %d: %+v beside %+v", seed, calm, flood)
		}
	}
}

func TestListsAreCutBeforeAnyQueryIsRefused(t *testing.T) {
	for _, senders := range []bool{false, true} {
		parties := []party{{weight: 1, load: 2, size: 100, cuts: true}, {weight: 1, load: 1, size: 100, cuts: true}}
		play(rand.New(rand.NewPCG(1, 3)), senders, parties)
		if a, b := parties[0], parties[1]; a.refused+b.refused > 0 || a.short == 0 || math.Abs(a.admitted+b.admitted-1) > 0.02 {
			t.Errorf("senders %v: %+v and %+v", senders, a, b)
		}
	}
}

func TestTheHeaviestSenderLosesFirstAndOnlyWhileItFloods(t *testing.T) {
	parties := []party{{weight: 1, load: 3, size: 100, until: 5 * time.Second}}
	for range 6 {
		parties = append(parties, party{weight: 1, load: 0.1, size: 100})
	}
	play(rand.New(rand.NewPCG(1, 4)), true, parties)
	for i, p := range parties {
		if flooded := i == 0; flooded != (p.refused > 0.001) || p.lostAt > parties[0].until+100*time.Millisecond {
			t.Errorf("sender %d: %+v", i, p)
		}
	}
}

func TestServingConservesWorkAndKeepsAParentTheSumOfItsChildren(t *testing.T) {
	for seed := range uint64(50) {
		r := rand.New(rand.NewPCG(seed, 5))
		var root Account
		var leaves []*Account
		for range 1 + r.IntN(4) {
			tenant := (&Account{Weight: float64(r.IntN(4))}).Under(&root)
			for range 1 + r.IntN(4) {
				leaves = append(leaves, (&Account{Weight: float64(r.IntN(3))}).Under(tenant))
			}
		}
		owed := 0.0
		for range 200 {
			work, offered := 100*r.Float64(), 100*r.Float64()
			leaves[r.IntN(len(leaves))].Charge(work)
			unused := root.Serve(offered)
			owed += work - (offered - unused)
			sum := 0.0
			for _, leaf := range leaves {
				sum += leaf.debt
			}
			if math.Abs(sum-owed) > 1e-6 || math.Abs(root.debt-owed) > 1e-6 || unused > 0 && root.debt > 0 {
				t.Fatalf("seed %d: %v is owed, the leaves have %v and the root %v, and %v was unused", seed, owed, sum, root.debt, unused)
			}
		}
	}
}

// BenchmarkQuery is what the Queue adds to each of 100,000 queries a second, from four tenants.
func BenchmarkQuery(b *testing.B) {
	var q Queue
	var tenants [4]*Tenant
	var members [4]*Account
	for i := range tenants {
		tenants[i] = q.NewTenant()
		tenants[i].Weight, tenants[i].Share = 1, 0.25
		members[i] = (&Account{Weight: 1}).Under(&tenants[i].Account)
	}
	b.ReportAllocs()
	for i := range b.N {
		now := time.Duration(i) * 10 * time.Microsecond
		if q.Due(now) {
			q.Serve(now, Supply{Capacity: 2.5e7, Most: 3e7, Load: 0.2, Variance: 400})
		}
		q.Judge(now, tenants[i&3], members[i&3], Query{Work: 244})
		q.Settle(now, tenants[i&3], members[i&3], 244, 244, false)
	}
}
