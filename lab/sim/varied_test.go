package sim_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"larkspur/lab/check"
	"larkspur/lab/known"
	"larkspur/lab/long"
)

// variedScenario plays random faults on traffic that is unlike the main job's: long and mixed deadlines, large queries,
// tenants with floods, two versions in a rollout, and clients that each use only some of the dispatchers.
func variedScenario(seed uint64, storm bool) (text string, end time.Duration) {
	s := &schedule{Rand: rand.New(rand.NewPCG(seed, 1)), storm: storm}
	mix, products := s.mix()
	demand := oneOf(s, 300_000, 450_000, 700_000) / products
	s.budget = float64(demand*products) * oneOf(s, 1.2e-5, 2e-5)
	tenants := ""
	if s.IntN(3) == 0 {
		tenants = "tenants: [{name: web, weight: 3, traffic: 0.75}, {name: app, weight: 1, traffic: 0.25}, {name: bulk, weight: 0, traffic: 0}]\n"
	}
	if s.IntN(3) == 0 {
		s.rollout()
	}
	end = s.play(func() ([]string, time.Duration) {
		switch lasts := s.span(15 * time.Second); s.IntN(6) {
		case 0:
			return []string{s.cutLink(lasts), s.cutLink(lasts)}, lasts
		case 1:
			if tenants != "" {
				return []string{s.flood(demand*products, lasts)}, lasts
			}
		}
		return s.fault()
	})
	load := oneOf(s, 0.5, 0.9, 0.97)
	return fmt.Sprintf(`name: varied
catalog: larkspur
seed: %d
budget_usd_per_hour: %.2f
demand_qps: %d
dispatchers: %d
clients: {count: 4, zipf: 1}
classes: %s
%sload: [{at: 0s, rated: %v}, {at: %v, rated: %v}]
events:
  - {at: 0s, resend: {share: 0.05, after: %v, for: %v}}
%s
`, seed, s.budget, demand, oneOf(s, 2, 3, 4, 10), mix, tenants, load, end, load,
		s.span(oneOf(s, 100*time.Millisecond, 4500*time.Millisecond, 9*time.Second)), end, strings.Join(s.events, "\n")), end
}

// mix returns a list of classes, and their mean size.
func (s *schedule) mix() (classes string, products int) {
	const usual, large = "[[30, 3], [150, 4], [400, 2], [1000, 1]]", "[[100, 5], [1000, 4], [10000, 1]]"
	const usualMean, largeMean = 249, 1450
	long := oneOf(s, 250*time.Millisecond, time.Second, 5*time.Second, 10*time.Second)
	switch s.IntN(3) {
	case 0:
		return fmt.Sprintf("[{name: ranking, share: 1, deadline: %v, sizes: %s}]", long, usual), usualMean
	case 1:
		return fmt.Sprintf("[{name: ranking, share: 1, deadline: %v, sizes: %s}]", long, large), largeMean
	}
	return fmt.Sprintf("[{name: ranking, share: 0.9, deadline: 60ms, sizes: %s}, {name: batch, share: 0.1, deadline: %v, sizes: %s}]", usual, long, large),
		(9*usualMean + largeMean) / 10
}

// cutLink parts one node from one role, and leaves all its other links up.
func (s *schedule) cutLink(lasts time.Duration) string {
	link := oneOf(s, [2]string{"dispatcher", "registrar"}, [2]string{"dispatcher", "client"}, [2]string{"dispatcher", "worker"},
		[2]string{"dispatcher", "dispatcher"}, [2]string{"dispatcher", "controller"}, [2]string{"leader", "cloud"}, [2]string{"leader", "dispatcher"})
	return fmt.Sprintf("partition: {role: %s, count: 1, from: [%s], for: %v}", link[0], link[1], lasts)
}

// flood offers up to twice the demand's products.
func (s *schedule) flood(products int, lasts time.Duration) string {
	size := oneOf(s, 100, 1000, 10_000)
	return fmt.Sprintf("flood: {tenant: %s, qps: %d, deadline: %v, sizes: [[%d, 1]], for: %v}", oneOf(s, "app", "bulk"),
		products*oneOf(s, 1, 4)/2/size, oneOf(s, 100*time.Millisecond, 2*time.Second), size, lasts)
}

// rollout starts one before the first fault, and may take it back later.
func (s *schedule) rollout() {
	s.events = append(s.events, fmt.Sprintf(`  - {at: 500ms, rollout: {version: "2", canary: %v, bake: %ds}}`, oneOf(s, 0.05, 0.3), oneOf(s, 2, 20)))
	if s.IntN(2) == 0 {
		s.over = time.Second + s.span(time.Minute)
		s.events = append(s.events, fmt.Sprintf("  - {at: %v, rollback: {now: %v}}", s.over, s.IntN(2) == 0))
	}
}

func TestVariedTrafficIsSafeUnderOneFaultAtATime(t *testing.T) {
	long.Test(t)
	eachSeed(t, func(t *testing.T, seed uint64) {
		text, end := variedScenario(seed, false)
		r, _ := playText(t, text, 1)
		checkSafe(t, r)
		checkRecovered(t, r, end-check.Window)
	})
}

func TestKnownIssueVariedTrafficKeepsPromise2(t *testing.T) {
	known.Issue(t, "rollouts on small pools break promise 2")
	wantVariedTrafficKept(t, 31, 34, 71, 96)
}

func TestVariedTrafficThatOnceBrokePromise2(t *testing.T) {
	long.Test(t)
	t.Parallel()
	wantVariedTrafficKept(t, 2, 59, 102, 119)
}

func wantVariedTrafficKept(t *testing.T, seeds ...uint64) {
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			text, _ := variedScenario(seed, false)
			r, _ := playText(t, text, 1)
			for _, v := range r.Violations {
				t.Error(v)
			}
		})
	}
}

func TestStormsOnVariedTrafficAreSafeAndEndInRecovery(t *testing.T) {
	long.Test(t)
	eachSeed(t, func(t *testing.T, seed uint64) {
		text, end := variedScenario(seed, true)
		r, _ := playText(t, text, 1)
		checkSafe(t, r)
		checkRecovered(t, r, end-check.Window)
	})
}
