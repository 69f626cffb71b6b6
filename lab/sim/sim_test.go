package sim_test

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"larkspur/lab/check"
	"larkspur/lab/long"
	"larkspur/lab/play"
	"larkspur/lab/report"
	"larkspur/lab/scenario"
	"larkspur/lab/sim"
)

// schedulesEnv chooses the random schedules that each test of random faults plays. N plays seeds 1 to N, A-B plays seeds
// A to B, and commas join such ranges. These tests read no file, so a binary from `go test -c` runs them anywhere.
const schedulesEnv = "LARKSPUR_SCHEDULES"

// protocolEnv has playText play every scenario by one protocol, such as grpc, grpc-stream or rest-binary.
const protocolEnv = "LARKSPUR_SIM_PROTOCOL"

// playText returns the report of a scenario file's run, and shows the file if the test fails.
func playText(t *testing.T, text string, threads int) (r *report.Result, turns uint64) {
	t.Helper()
	if protocol := os.Getenv(protocolEnv); protocol != "" && !strings.Contains(text, "protocol:") {
		text = withProtocol(text, protocol)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("to play it again, give this to `larkspur sim --policy pack --score-every 50 --free-cpu`:\n%s", text)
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
	played := play.Options{Scenario: s, Policy: "pack", Dispatchers: s.Dispatchers}
	result, err := sim.Run(t.Context(), sim.Options{MaxKeys: fewKeys, Options: played, ScoreEvery: 50, Threads: threads})
	if err != nil {
		t.Fatal(err)
	}
	r = report.New(result.Run, result.Tally, result.Facts)
	if !r.Valid {
		t.Fatal(r.Err())
	}
	return r, result.Turns
}

func withProtocol(text, protocol string) string {
	if rest, inBraces := strings.CutPrefix(text, "{"); inBraces {
		return "{protocol: " + protocol + ", " + rest
	}
	return "protocol: " + protocol + "\n" + text
}

func eachSeed(t *testing.T, test func(t *testing.T, seed uint64)) {
	t.Parallel()
	for span := range strings.SplitSeq(cmp.Or(os.Getenv(schedulesEnv), "3"), ",") {
		if !strings.Contains(span, "-") {
			span = "1-" + span
		}
		var first, last uint64
		if _, err := fmt.Sscanf(span, "%d-%d", &first, &last); err != nil || first > last {
			t.Fatalf("%s must be a count, or ranges of seeds such as 501-600,777-777, and is %q", schedulesEnv, os.Getenv(schedulesEnv))
		}
		for seed := first; seed <= last; seed++ {
			t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
				t.Parallel()
				test(t, seed)
			})
		}
	}
}

func TestOneFaultAtATimeBreaksNoPromise(t *testing.T) {
	long.Test(t)
	eachSeed(t, func(t *testing.T, seed uint64) {
		text, _ := randomScenario(seed, false, false)
		r, _ := playText(t, text, 1)
		for _, v := range r.Violations {
			t.Error(v)
		}
	})
}

// A storm may leave no dispatcher or no majority for longer than a fault excuses, so promise 2 is held only to the last
// window, once everything is back. The other promises hold throughout.
func TestStormsAreSafeAndEndInRecovery(t *testing.T) {
	long.Test(t)
	eachSeed(t, func(t *testing.T, seed uint64) {
		text, end := randomScenario(seed, true, false)
		r, _ := playText(t, text, 1)
		checkSafe(t, r)
		checkRecovered(t, r, end-check.Window)
	})
}

// The habits of a real cloud can keep the pool short for minutes, so at the end it need only serve what it is rated for.
func TestStormsOnARealCloudAreSafe(t *testing.T) {
	long.Test(t)
	eachSeed(t, func(t *testing.T, seed uint64) {
		text, end := randomScenario(seed, true, true)
		r, _ := playText(t, text, 1)
		checkSafe(t, r)
		checkRecovered(t, r, end-check.Window)
	})
}

// checkSafe holds a run to every promise but the second.
func checkSafe(t *testing.T, r *report.Result) {
	t.Helper()
	for _, v := range r.Violations {
		if v.Promise != 2 {
			t.Error(v)
		}
	}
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
	long.Test(t)
	t.Parallel()
	storm, _ := randomScenario(1, true, false)
	for name, text := range map[string]string{"one lane": storm, "many lanes": busyScenario} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var runs [2]bytes.Buffer
			for i, threads := range []int{1, 4} {
				r, turns := playText(t, text, threads)
				if err := r.WriteJSON(&runs[i]); err != nil || r.InTime == 0 {
					t.Fatalf("%d in time: %v", r.InTime, err)
				}
				fmt.Fprint(&runs[i], turns)
			}
			if !bytes.Equal(runs[0].Bytes(), runs[1].Bytes()) {
				t.Error("two runs of one scenario differ")
			}
		})
	}
}

// busyScenario is large enough for lanes, and has each fault that reaches from the main lane into another.
const busyScenario = `name: busy
catalog: larkspur
budget_usd_per_hour: 20
demand_qps: 16000
dispatchers: 3
classes: [{name: ranking, share: 1, deadline: 60ms, sizes: [[50, 1]]}]
load: [{at: 0s, qps: 15000}, {at: 5s, qps: 15000}]
events:
  - {at: 100ms, restart: {role: dispatcher}}
  - {at: 200ms, kill: {role: registrar, count: 1, restart_after: 1s}}
  - {at: 300ms, reclaim: {type: small, share: 0.1, notice: 1s}}
  - {at: 400ms, slow: {type: small, share: 0.1, factor: 2, for: 1s}}
  - {at: 500ms, pause: {role: worker, share: 0.1, for: 1s}}
  - {at: 600ms, kill: {role: worker, share: 0.1, restart_after: 1s}}
  - {at: 700ms, noise: {delay: 2ms, stalls: [{every: 200ms, for: 5ms}], for: 3s}}
  - {at: 3s, partition: {role: dispatcher, count: 1, for: 1s}}
`

// fewKeys is enough for 520,000 queries a second.
const fewKeys = 1 << 30
