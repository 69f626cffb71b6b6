package sim_test

import (
	"fmt"
	"testing"

	"larkspur/lab/known"
)

func TestKnownIssueAFewRandomSchedulesStillBreakPromise2(t *testing.T) {
	known.Issue(t, "a long path with stalls leaves a busy pool just under 99%, and a release can cross an unannounced fault")
	for _, seed := range []uint64{990201, 990912, 7300033, 7300390, 7300419, 7300718} {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			text, _ := randomScenario(seed, false, false)
			r, _ := playText(t, text, 1)
			wantNoViolation(t, r)
		})
	}
}
