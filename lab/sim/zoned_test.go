package sim_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"larkspur/lab/check"
	"larkspur/lab/long"
)

// loadReturns is how long a zone's load takes to move back after the zone has returned.
const loadReturns = 30 * time.Second

// zonedScenario plays random faults on a cluster in three zones, whose callers sit unevenly in them. A quarter of the faults
// lose a zone, and a quarter move the load.
func zonedScenario(seed uint64, storm bool) (text string, end time.Duration) {
	s := &schedule{Rand: rand.New(rand.NewPCG(seed, 2)), storm: storm}
	demand := oneOf(s, 2000, 3000, 4000)
	s.budget = float64(demand) * oneOf(s, 0.0025, 0.004)
	lostZone := false
	end = s.play(func() ([]string, time.Duration) {
		switch lasts := s.span(oneOf(s, 2*time.Second, 40*time.Second)); s.IntN(4) {
		case 0:
			if storm && lostZone { // a scenario may not lose a zone that hasn't returned, or the last whole one
				break
			}
			lostZone = true
			return []string{fmt.Sprintf("lose_zone: {zone: %s, silent: %v, for: %v}", oneOf(s, "a", "b", "c"), s.IntN(2) == 0, lasts)}, lasts + loadReturns
		case 1:
			over := oneOf(s, 0, lasts)
			return []string{fmt.Sprintf("client_zones: {%s, over: %v}", s.zoneShares(), over)}, over
		}
		return s.fault()
	})
	load := oneOf(s, 0.5, 0.9, 0.97)
	return fmt.Sprintf(`name: zoned
catalog: wide-rows
seed: %d
budget_usd_per_hour: %.2f
demand_qps: %d
controllers: %d
dispatchers: %d
clients: {count: 12, zipf: 0.5}
client_zones: {%s}
classes: %s
load: [{at: 0s, rated: %v}, {at: %v, rated: %v}]
events:
  - {at: 0s, resend: {share: 0.02, after: %v, for: %v}}
%s
`, seed, s.budget, demand, oneOf(s, 3, 3, 5), oneOf(s, 3, 4, 6), s.zoneShares(), classes(60, 1000), load, end, load,
		s.span(4500*time.Millisecond), end, strings.Join(s.events, "\n")), end
}

func (s *schedule) zoneShares() string {
	shares := oneOf(s, []float64{0.4, 0.35, 0.25}, []float64{0.5, 0.3, 0.2}, []float64{0.7, 0.15, 0.15})
	order := s.Perm(len(shares))
	return fmt.Sprintf("a: %v, b: %v, c: %v", shares[order[0]], shares[order[1]], shares[order[2]])
}

func TestZonesKeepEveryPromiseUnderOneFaultAtATime(t *testing.T) {
	long.Test(t)
	eachSeed(t, wantZonesKept)
}

// In this schedule a zone is lost for a second while its machines boot, and the leader's zone is lost soon after.
func TestMachinesThatBootInALostZoneAreSoonGivenUp(t *testing.T) {
	long.Test(t)
	t.Parallel()
	wantZonesKept(t, 24)
}

// In this schedule one zone has no cell, so all its queries cross, and the cell that takes them is full.
func TestAQueryCrossesAgainRatherThanBeRefused(t *testing.T) {
	long.Test(t)
	t.Parallel()
	wantZonesKept(t, 21)
}

func wantZonesKept(t *testing.T, seed uint64) {
	text, _ := zonedScenario(seed, false)
	r, _ := playText(t, text, 1)
	for _, v := range r.Violations {
		t.Error(v)
	}
}

func TestStormsOverZonesAreSafeAndEndInRecovery(t *testing.T) {
	long.Test(t)
	eachSeed(t, func(t *testing.T, seed uint64) {
		text, end := zonedScenario(seed, true)
		r, _ := playText(t, text, 1)
		checkSafe(t, r)
		checkRecovered(t, r, end-check.Window)
	})
}
