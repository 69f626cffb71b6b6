package sim_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"larkspur/lab/long"
)

// togetherScenario plays random faults on every feature at once: three zones, models that share machines and are renewed,
// rows of 32 or 128 features, and short answers. Half of the schedules are storms, and half replace members meanwhile.
func togetherScenario(seed uint64) (text string, storm bool) {
	s := &schedule{Rand: rand.New(rand.NewPCG(seed, 4))}
	storm = s.IntN(2) == 0
	text, _ = sharingScenario(seed, storm)
	if !strings.Contains(text, "least_scored") {
		text = takingShortAnswers(text, seed)
	}
	if s.IntN(2) == 0 {
		text = strings.Replace(text, "catalog: market\n", "catalog: wide-rows\n", 1)
	}
	if s.IntN(2) == 0 {
		text, _ = withReplacements(text, seed)
	}
	return text, storm
}

// With -v, each schedule logs the promises that it broke, so that a long run can be counted. Only the second may be broken.
func TestAllFeaturesTogetherAreSafeThroughRandomFaults(t *testing.T) {
	long.Test(t)
	eachSeed(t, func(t *testing.T, seed uint64) {
		text, storm := togetherScenario(seed)
		r, _ := playText(t, text, 1)
		checkSafe(t, r)
		kind := "one at a time"
		if storm {
			kind = "storm"
		}
		t.Logf("seed %d: %s: played", seed, kind)
		logged := map[int]bool{}
		for _, v := range r.Violations {
			if !logged[v.Promise] {
				t.Logf("seed %d: %s: broke promise %d: %v", seed, kind, v.Promise, v)
			}
			logged[v.Promise] = true
		}
	})
}
