package observe_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/observe"
)

const bootSeconds = 34

// followOrigins plays a load whose share in zone a follows a curve, with the noise of so many queries a second. Zone b has the
// rest. It returns the shares in force at each second, and how often they changed.
func followOrigins(seed uint64, qps float64, seconds int, inA func(second int) float64) (inForce []catalog.ZoneShares, changes int) {
	var origins observe.Origins
	random, shares := rand.New(rand.NewPCG(seed, 0)), catalog.ZoneShares{"a": inA(0), "b": 1 - inA(0)}
	for second := range seconds {
		a := inA(second)
		a = min(1, max(0, a+random.NormFloat64()*math.Sqrt(2*a*(1-a)/qps)))
		sample := observe.Sample{Queries: qps, Origins: map[string]float64{"a": a, "b": 1 - a}}
		next, changed := origins.Observe(sample, []string{"a", "b"}, bootSeconds*time.Second, shares)
		if changed {
			changes++
		}
		shares, inForce = next, append(inForce, next)
	}
	return inForce, changes
}

func TestNoiseHardlyMovesTheZonesShares(t *testing.T) {
	for _, qps := range []float64{20, 1000, 3000, 10_000, 100_000} {
		inForce, changes := followOrigins(1, qps, 10*3600, func(int) float64 { return 0.4 })
		worst := 0.0
		for _, shares := range inForce {
			worst = max(worst, math.Abs(shares["a"]-0.4), shares.Total()-1)
		}
		if changes > 10 || worst > 0.03 {
			t.Errorf("at %.0f queries a second, the shares changed %d times in 10 hours, and were off by up to %.3f", qps, changes, worst)
		}
	}
}

func TestAZonesShareRisesAheadOfItsLoadAndFallsBehindIt(t *testing.T) {
	inA := func(second int) float64 { return 0.2 + 0.15*min(1, max(0, float64(second-100)/120)) }
	for seed := range uint64(20) {
		inForce, _ := followOrigins(seed, 100_000, 400, inA)
		for second := 130; second < 400; second++ {
			if s := inForce[second]; s["a"] < inA(second+bootSeconds)-0.02 || s["b"] < 1-inA(second)-0.01 {
				t.Fatalf("seed %d: at %d s the shares are %v", seed, second, s)
			}
		}
		if last := inForce[399]; math.Abs(last["a"]-0.35) > 0.015 || last.Total() > 1.03 {
			t.Errorf("seed %d: the shares end at %v", seed, last)
		}
	}
}

func TestAJumpIsFollowedButNotExtrapolated(t *testing.T) {
	inForce, _ := followOrigins(1, 10_000, 200, func(second int) float64 {
		if second >= 100 || (second >= 50 && second < 53) {
			return 0.7
		}
		return 0.4
	})
	for second, s := range inForce {
		if s["a"] > 0.72 || (second < 100 && s["a"] != 0.4) || (second >= 105 && s["a"] < 0.68) {
			t.Fatalf("at %d s the shares are %v", second, s)
		}
	}
}

func TestCallersWithoutAZoneCountForEveryZoneAlike(t *testing.T) {
	settle := func(products map[string]float64) (shares catalog.ZoneShares) {
		var origins observe.Origins
		for range 60 {
			shares, _ = origins.Observe(observe.Sample{Queries: 1e4, Origins: products}, []string{"a", "b"}, time.Minute, shares)
		}
		return shares
	}
	if got := settle(map[string]float64{"": 100}); got != nil {
		t.Errorf("callers with no zone gave %v", got)
	}
	if got := settle(map[string]float64{"": 50, "office": 30, "a": 20}); got["a"] != 0.6 || got["b"] != 0.4 {
		t.Errorf("got %v", got)
	}
}
