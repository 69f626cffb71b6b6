package reserve

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"larkspur/internal/control/plan"
)

const (
	target = 1 - DefaultInTime
	seeds  = 300
)

// hosts says what share of the queries is missed with a share of capacity spare.
type hosts struct {
	incurable float64 // at any size
	atZero    float64 // curable, with nothing spare
	decay     float64 // the spare capacity that divides those by e
	wasted    float64 // capacity that the hosts lose outright
}

func (h hosts) missed(spare float64) float64 {
	return min(1, h.incurable+h.atZero*math.Exp(-max(0, spare)/h.decay)+max(0, h.wasted-spare))
}

// cluster stands in for a pool that follows the reserve: it rents after a boot, and releases at once.
type cluster struct {
	hosts
	rng        *rand.Rand
	law        Law
	state      State
	qps        float64
	spare      float64
	affordable float64
	boot, left int // seconds
	// alter, if set, changes each sample. A new leader comes once in leaderSeconds, if that is set.
	alter         func(*Sample)
	leaderSeconds int
	seen          map[Phase]bool
}

func newCluster(seed uint64) *cluster {
	rng := rand.New(rand.NewPCG(seed, 0))
	c := &cluster{rng: rng, state: Initial(), spare: plan.StartingReserve, affordable: 1, boot: 30 + rng.IntN(31), seen: map[Phase]bool{}}
	c.qps, c.decay = c.between(5000, 300_000), 1
	return c
}

// between draws evenly on a logarithmic scale.
func (c *cluster) between(low, high float64) float64 {
	return low * math.Pow(high/low, c.rng.Float64())
}

// run returns the mean spare capacity, and the highest share that the hosts miss with it.
func (c *cluster) run(t *testing.T, seconds int) (meanSpare, worst float64) {
	t.Helper()
	for range seconds {
		wanted := min(c.state.Share, c.affordable)
		c.left--
		if wanted <= c.spare || c.left == 0 {
			c.spare, c.left = wanted, 0
		} else if c.left < 0 {
			c.left = c.boot
		}
		share := c.missed(c.spare)
		meanSpare, worst = meanSpare+c.spare/float64(seconds), max(worst, share)
		share *= math.Exp(0.15 * c.rng.NormFloat64())
		if c.rng.IntN(20) == 0 {
			share += 0.05 // a long freeze
		}
		s := Sample{Queries: c.qps, Missed: math.Round(share * c.qps), Target: target, Spare: c.spare, Loaded: true, Booting: c.left > 0, Jitter: 10 * time.Millisecond}
		if c.alter != nil {
			c.alter(&s)
		}
		next, reason := c.law.Observe(c.state, s)
		if (next != c.state) != (reason != "") || !(next.Share >= 0 && next.Share <= plan.MaxReserve) {
			t.Fatalf("from %+v to %+v, because %q", c.state, next, reason)
		}
		c.state, c.seen[next.Phase] = next, true
		if c.leaderSeconds > 0 && c.rng.IntN(c.leaderSeconds) == 0 {
			saved, err := json.Marshal(c.state)
			c.law, c.state = (Law{}), (State{})
			if err != nil || json.Unmarshal(saved, &c.state) != nil || c.state != next {
				t.Fatalf("%+v was saved as %s: %v", next, saved, err)
			}
		}
	}
	return meanSpare, worst
}

func forSeeds(t *testing.T, check func(c *cluster) (ok bool)) {
	t.Helper()
	for seed := range uint64(seeds) {
		if c := newCluster(seed); !check(c) {
			t.Errorf("seed %d: on %+v, %.4f is missed with %.3f spare, in %+v", seed, c.hosts, c.missed(c.spare), c.spare, c.state)
		}
	}
}

func (c *cluster) curable() {
	c.hosts = hosts{atZero: c.between(0.005, 0.08), decay: c.between(0.005, 0.03), wasted: 0.05 * c.rng.Float64()}
	c.atZero = max(c.atZero, 5*target*math.Exp(plan.StartingReserve/c.decay)) // the starting reserve isn't enough
}

func TestCurableMissesAreCuredAndStayCured(t *testing.T) {
	forSeeds(t, func(c *cluster) bool {
		c.curable()
		c.run(t, 240)
		needed := max(c.wasted, c.decay*math.Log(c.atZero/target))
		spare, worst := c.run(t, 3600)
		return worst < 1-MinInTime && c.missed(spare) < 3*target && spare < needed+0.04
	})
}

func TestANewLeaderCarriesOn(t *testing.T) {
	forSeeds(t, func(c *cluster) bool {
		c.curable()
		c.leaderSeconds = 60
		c.run(t, 300)
		_, worst := c.run(t, 600)
		return worst < 1-MinInTime && c.seen[Holding]
	})
}

func TestIncurableMissesKeepNoMachines(t *testing.T) {
	forSeeds(t, func(c *cluster) bool {
		c.incurable = c.between(0.003, 0.05)
		spare, _ := c.run(t, 3600)
		return c.seen[Futile] && spare < 0.03
	})
}

func TestQuietHostsGetItAllBack(t *testing.T) {
	forSeeds(t, func(c *cluster) bool {
		c.curable()
		c.run(t, 300)
		c.hosts = hosts{decay: 1}
		c.run(t, retrySeconds+600)
		return c.state.Share == 0
	})
}

// These hosts give no warning: nothing is missed until the capacity runs out.
func TestGivingBackKeepsThePromise(t *testing.T) {
	forSeeds(t, func(c *cluster) bool {
		c.wasted = 0.1 * c.rng.Float64()
		c.spare, c.state.Share = 0.2, 0.2
		_, worst := c.run(t, 3600)
		return worst < 1-MinInTime && c.spare < c.wasted+0.04
	})
}

func TestALightLoadOnTheSameHostsGivesNothingBack(t *testing.T) {
	forSeeds(t, func(c *cluster) bool {
		c.curable()
		c.run(t, 300)
		c.alter = func(s *Sample) { s.Missed, s.Loaded, s.Spare = 0, false, 1 }
		c.run(t, 120) // a step that was on its way is cancelled
		held := c.state.Share
		c.run(t, 1800)
		return held > plan.StartingReserve && c.state.Share == held
	})
}

func TestOverloadsAndFaultsRentNothing(t *testing.T) {
	forSeeds(t, func(c *cluster) bool {
		second, period := 0, 20+c.rng.IntN(60)
		c.alter = func(s *Sample) {
			second++
			s.Missed = 0
			switch {
			case second/period%2 == 0:
			case second/period%4 == 1:
				s.Missed, s.Overloaded = s.Queries/3, true
			case second%period < faultSeconds:
				s.Missed, s.Fault = s.Queries/3, second%period == 2
			}
		}
		c.run(t, 1200)
		return !c.seen[Growing] && !c.seen[Futile]
	})
}

func TestHostsThatTurnBadGetAStepWithinSevenSeconds(t *testing.T) {
	forSeeds(t, func(c *cluster) bool {
		c.run(t, 20+c.rng.IntN(20))
		c.hosts = hosts{wasted: 0.05, decay: 1}
		c.run(t, 7)
		return c.state.Phase == Growing && c.state.Share > c.wasted
	})
}

func TestTheBudgetLimitsItUntilItIsRaised(t *testing.T) {
	forSeeds(t, func(c *cluster) bool {
		c.curable()
		c.wasted, c.affordable = 0.06, plan.StartingReserve
		c.run(t, 200)
		limited := c.state.Phase == Limited
		c.affordable = 1
		c.run(t, 200)
		_, worst := c.run(t, 600)
		return limited && worst < 1-MinInTime
	})
}

func TestFewQueriesAreCountedForLonger(t *testing.T) {
	c, second := newCluster(1), 0
	c.alter = func(s *Sample) {
		second++
		if second%5 == 0 {
			s.Queries, s.Missed = 10, 1
		} else {
			s.Queries, s.Missed = 10, 0
		}
	}
	c.run(t, 120)
	if !c.seen[Growing] {
		t.Errorf("with 2%% missed, and none in most seconds: %+v", c.state)
	}
}
