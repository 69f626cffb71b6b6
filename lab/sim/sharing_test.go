package sim_test

import (
	"fmt"
	"math/rand/v2"
	"regexp"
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

// knownSharingSeeds are those of the first 50 that are known to break promise 2, each with the clauses that it breaks.
var knownSharingSeeds = map[uint64][]check.Clause{
	15: {"2.under-rated"}, 22: {"2.under-rated"}, 24: {"2.under-rated"}, 32: {"2.under-rated"}, 39: {"2.shorten-first"},
}

func TestSharedMachinesKeepEveryPromiseThroughRandomFaults(t *testing.T) {
	long.Test(t)
	eachSeed(t, func(t *testing.T, seed uint64) {
		text, _ := sharingScenario(seed, false)
		r, _ := playText(t, text, 1)
		for _, v := range r.Violations {
			if !slices.Contains(knownSharingSeeds[seed], v.Clause) || under96.MatchString(v.Detail) {
				t.Error(v)
			}
		}
	})
}

// under96 matches a window that is worse than any which is known.
var under96 = regexp.MustCompile(`: ([0-8]?\d|9[0-5])(\.\d+)?%, under`)

func TestACopyThatStandsByCountsForItsModelsZones(t *testing.T) {
	long.Test(t)
	t.Parallel()
	wantSharingKept(t, 4)
}

func TestKnownIssueSomeSchedulesOnSmallSharedPoolsBreakPromise2(t *testing.T) {
	known.Issue(t, "for a few seconds a model has 97 to 99%, is refused before it is cut, or is rated too low")
	for seed := range knownSharingSeeds {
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
