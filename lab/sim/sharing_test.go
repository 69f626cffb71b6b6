package sim_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"larkspur/lab/check"
	"larkspur/lab/known"
	"larkspur/lab/long"
)

// sharingScenario is zonedScenario for models that share machines, and are renewed meanwhile. Most take short answers.
func sharingScenario(seed uint64, storm bool) (text string, end time.Duration) {
	const apart = 1 << 20 // so that its faults aren't those of the schedules with one model
	s := &schedule{Rand: rand.New(rand.NewPCG(seed, 3))}
	text, end = zonedScenario(seed+apart, storm)
	text = strings.Replace(text, "catalog: wide-rows\n", fmt.Sprintf(`catalog: market
request_bytes: 512
models: {count: %d, zipf: %v, memory_gb: %s, load: {fixed: 1s, per_gb: 1s, slows_calls_by: 1.2}, refresh_every: %v, min_zones: 2}
`, oneOf(s, 3, 8, 20), oneOf(s, 0.5, 1, 1.3), oneOf(s, "[4, 1, 8, 0.5, 2]", "[1]", "[3, 5]"), oneOf(s, 4*time.Minute, 20*time.Minute)), 1)
	if s.IntN(3) > 0 {
		text = takingShortAnswers(text, seed)
	}
	return text, end
}

func wantSharingKept(t *testing.T, seed uint64) {
	text, _ := sharingScenario(seed, false)
	r, _ := playText(t, text, 1)
	wantNoViolation(t, r)
}

// knownSharingSeeds are those of the first 50 that break promise 2.
var knownSharingSeeds = []uint64{1, 6, 12, 15, 20, 22, 31, 32, 36, 39}

func TestSharedMachinesKeepEveryPromiseThroughRandomFaults(t *testing.T) {
	long.Test(t)
	eachSeed(t, func(t *testing.T, seed uint64) {
		if !slices.Contains(knownSharingSeeds, seed) {
			wantSharingKept(t, seed)
			return
		}
		text, _ := sharingScenario(seed, false)
		r, _ := playText(t, text, 1)
		checkSafe(t, r)
	})
}

func TestACopyThatStandsByCountsForItsModelsZones(t *testing.T) {
	long.Test(t)
	t.Parallel()
	wantSharingKept(t, 4)
}

func TestKnownIssueSomeSchedulesOnSmallSharedPoolsBreakPromise2(t *testing.T) {
	known.Issue(t, "for a few seconds a model has 97 to 99%, is refused before it is cut, or is rated too low")
	for _, seed := range knownSharingSeeds {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			wantSharingKept(t, seed)
		})
	}
}

func TestOverlappingFaultsOnSharedMachinesAreSafeAndEndInRecovery(t *testing.T) {
	long.Test(t)
	eachSeed(t, func(t *testing.T, seed uint64) {
		text, end := sharingScenario(seed, true)
		r, _ := playText(t, text, 1)
		checkSafe(t, r)
		checkRecovered(t, r, end-check.Window)
	})
}

func TestKnownIssueALargeModelThatSoonBecomesTheBusiestKeepsPromise2(t *testing.T) {
	known.Issue(t, "its load outgrows its copies before more have been loaded")
	const swap = "load: [{at: 0s, rated: 0.95}, {at: 40s, rated: 0.95}]\nevents: [{at: 5s, swap_shares: {models: [1, 13], over: 30s}}]"
	r, _ := playText(t, fmt.Sprintf(thirtyModels, 0.3, swap), 1)
	wantNoViolation(t, r)
}
