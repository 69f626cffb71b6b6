package sim_test

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"larkspur/internal/lab/check"
	"larkspur/internal/lab/play"
	"larkspur/internal/lab/report"
	"larkspur/internal/lab/scenario"
	"larkspur/internal/lab/sim"
)

// schedulesEnv sets how many random schedules each of the two fault tests plays.
const schedulesEnv = "LARKSPUR_SCHEDULES"

// playRandom returns the run's report, and shows its scenario if the test fails.
func playRandom(t *testing.T, seed uint64, storm bool) (r *report.Result, turns uint64, end time.Duration) {
	t.Helper()
	text, end := randomScenario(seed, storm)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("to play it again, give this to `larkspur sim --policy pack --score-every 50`:\n%s", text)
		}
	})
	path := filepath.Join(t.TempDir(), "random.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	s, err := scenario.Read(path)
	if err != nil {
		t.Fatal(err)
	}
	result, err := sim.Run(t.Context(), sim.Options{Options: play.Options{Scenario: s, Policy: "pack", Dispatchers: s.Dispatchers}, ScoreEvery: 50})
	if err != nil {
		t.Fatal(err)
	}
	if r = report.New(result.Run, result.Tally, result.Facts); !r.Valid {
		t.Fatal(r.Err())
	}
	return r, result.Turns, end
}

func eachSeed(t *testing.T, test func(t *testing.T, seed uint64)) {
	count, err := strconv.Atoi(cmp.Or(os.Getenv(schedulesEnv), "3"))
	if err != nil {
		t.Fatalf("%s: %v", schedulesEnv, err)
	}
	t.Parallel()
	for seed := range uint64(count) {
		t.Run(fmt.Sprint("seed", seed+1), func(t *testing.T) {
			t.Parallel()
			test(t, seed+1)
		})
	}
}

func TestOneFaultAtATimeBreaksNoPromise(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		r, _, _ := playRandom(t, seed, false)
		for _, v := range r.Violations {
			t.Error(v)
		}
	})
}

// A storm may leave no dispatcher or no majority for longer than a fault excuses, so promise 2 is held only to the last
// window, once everything is back. The other promises hold throughout.
func TestStormsAreSafeAndEndInRecovery(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		r, _, end := playRandom(t, seed, true)
		for _, v := range r.Violations {
			if !strings.HasPrefix(string(v.Clause), "2.") {
				t.Error(v)
			}
		}
		checkRecovered(t, r, end-check.Window)
	})
}

func checkRecovered(t *testing.T, r *report.Result, from time.Duration) {
	t.Helper()
	var offered, inTime, rated float64
	for _, s := range r.Series {
		if s.At >= from.Seconds() {
			offered, inTime, rated = offered+s.OfferedQPS, inTime+s.InTimeQPS, rated+s.RatedQPS
		}
	}
	if rated == 0 || inTime < min(0.99*offered, 0.97*rated) {
		t.Errorf("after the storm, %.0f of %.0f queries were in time, and %.0f were rated", inTime, offered, rated)
	}
}

func TestOneSeedGivesOneRun(t *testing.T) {
	t.Parallel()
	var runs [2]bytes.Buffer
	for i := range runs {
		r, turns, _ := playRandom(t, 1, true)
		if err := r.WriteJSON(&runs[i]); err != nil {
			t.Fatal(err)
		}
		fmt.Fprint(&runs[i], turns)
	}
	if !bytes.Equal(runs[0].Bytes(), runs[1].Bytes()) {
		t.Error("two runs of one scenario differ")
	}
}
