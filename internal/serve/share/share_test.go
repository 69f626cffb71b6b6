package share

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
)

const rate = 1e6

// play offers each account that part of the rate, in queries of its size, and returns the part that each was admitted.
func play(r *rand.Rand, weights, loads, sizes []float64) []float64 {
	const step, span = 100 * time.Microsecond, 20 * time.Second
	pool, sum := Pool{Supply: Supply{Rate: rate, Deadline: 60 * time.Millisecond, Variance: 100}}, 0.0
	accounts, next, got := make([]Account, len(weights)), make([]float64, len(weights)), make([]float64, len(weights))
	for _, w := range weights {
		sum += w
	}
	for i, w := range weights {
		accounts[i] = Account{Weight: w, Share: w / sum}
	}
	for now := step; now < span; now += step {
		if pool.Due(now) {
			pool.Drain(now, 0)
		}
		for i := range accounts {
			for ; next[i] < now.Seconds(); next[i] += r.ExpFloat64() * sizes[i] / (loads[i] * rate) {
				if pool.Admits(&accounts[i], sizes[i], 0) {
					pool.Charge(&accounts[i], sizes[i])
					got[i] += sizes[i] / rate / span.Seconds()
				}
			}
		}
	}
	return got
}

// The pool and Level reach the weighted max-min allocation in different ways, so each checks the other.
func TestAccountsGetTheirWeightedMaxMinShares(t *testing.T) {
	for seed := range uint64(20) {
		r := rand.New(rand.NewPCG(seed, 1))
		weights, loads, sizes := []float64{1}, []float64{0.01 + r.Float64()}, []float64{100}
		for range 1 + r.IntN(5) {
			weights, loads = append(weights, float64(r.IntN(4))), append(loads, 0.01+math.Pow(r.Float64(), 3)*2)
			sizes = append(sizes, float64(20+r.IntN(80)))
		}
		level := Level(1, loads, weights)
		for i, got := range play(r, weights, loads, sizes) {
			if want := min(loads[i], Allowance(weights[i], level)); math.Abs(got-want) > 0.015 {
				t.Errorf("seed %d: of weights %v and loads %.2f, account %d got %.3f, want %.3f", seed, weights, loads, i, got, want)
			}
		}
	}
}

func TestLevel(t *testing.T) {
	// The first needs 1 of its 4. The next two divide 9 as 2 to 1, and nothing is spare.
	weights := []float64{2, 2, 1, 0}
	level := Level(10, []float64{1, 50, 50, 50}, weights)
	for i, want := range []float64{6, 6, 3, 0} {
		if got := Allowance(weights[i], level); math.Abs(got-want) > 1e-6 {
			t.Errorf("account %d may have %v, want %v", i, got, want)
		}
	}
}

func TestAGreedyAccountLeavesRoomForTheOthers(t *testing.T) {
	const limit = 1000
	shares, held, total := []float64{0, 0.25, 0.75}, make([]int64, 3), int64(0)
	for i, want := range []int64{750, 63, 187} {
		for Fits(held[i], total, limit, shares[i]) {
			held[i], total = held[i]+1, total+1
		}
		if held[i] != want {
			t.Errorf("account %d holds %d, want %d", i, held[i], want)
		}
	}
}

func TestAShortDeadlineCostsMore(t *testing.T) {
	const ms = time.Millisecond
	var p Prices
	p.Reset(64*ms, 1)
	p.Add(&catalog.Type{Slots: 1, Curve: catalog.Curve{{Products: 100, Time: 16 * ms}, {Products: 1600, Time: 64 * ms}}}, 0)
	for deadline, want := range map[time.Duration]float64{time.Second: 1, 61 * ms: 1, 16 * ms: 4, ms: maxPrice} {
		if got := p.Of(deadline); math.Abs(got-want) > 1e-9 {
			t.Errorf("a product due in %v costs %v, want %v", deadline, got, want)
		}
	}
}

func TestADeadlineFarUnderTheWorkloadsCostsOnlyWhatItsBatchesLose(t *testing.T) {
	const ms = time.Millisecond
	var p Prices
	p.Reset(5*time.Second, 1)
	p.Add(&catalog.Type{Slots: 1, Curve: catalog.Curve{{Products: 100, Time: 16 * ms}, {Products: 1600, Time: 64 * ms}}}, 0)
	if got := p.Of(100 * ms); got != 1 {
		t.Errorf("a product with time for the best batch costs %v", got)
	}
}

// BenchmarkQuery is what sharing adds to each of 100,000 queries a second, from four accounts.
func BenchmarkQuery(b *testing.B) {
	pool, accounts := Pool{Supply: Supply{Rate: 2e7, Deadline: 60 * time.Millisecond, Variance: 400}}, make([]Account, 4)
	for i := range accounts {
		accounts[i] = Account{Weight: 1, Share: 0.25}
	}
	b.ReportAllocs()
	for i := range b.N {
		if now := time.Duration(i) * 10 * time.Microsecond; pool.Due(now) {
			pool.Drain(now, 0.2)
		}
		if a := &accounts[i&3]; pool.Admits(a, 244, 0) {
			pool.Charge(a, 244)
		}
	}
}
