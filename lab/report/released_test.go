package report

import (
	"encoding/json"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"larkspur/lab/check"
	"larkspur/lab/record"
)

// checkReleased judges a record that a release wrote with `larkspur sim NAME.yaml --record NAME.record`.
func checkReleased(t *testing.T, release, name string) *Result {
	t.Helper()
	file, err := os.Open(filepath.Join("testdata", release, name+".record"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	r, err := record.NewReader(file)
	if err != nil {
		t.Fatal(err)
	}
	tally := check.NewTally(r.Run)
	facts, err := r.Read(tally)
	if err != nil {
		t.Fatal(err)
	}
	return New(r.Run, tally, facts)
}

func TestAReleasedRecordGivesItsOldResult(t *testing.T) {
	for _, release := range []string{"ea6c255", "6f59a2f6"} {
		t.Run(release, func(t *testing.T) { wantOldResult(t, release) })
	}
}

// The release's `larkspur check faults.record --json` wrote faults.json.
func wantOldResult(t *testing.T, release string) {
	text, err := os.ReadFile(filepath.Join("testdata", release, "faults.json"))
	if err != nil {
		t.Fatal(err)
	}
	var want map[string]any
	if err := json.Unmarshal(text, &want); err != nil {
		t.Fatal(err)
	}
	got := fields(t, checkReleased(t, release, "faults"))
	// A sample has since gained its misses, and finer percentiles.
	for _, sample := range slices.Concat(got["series"].([]any), want["series"].([]any)) {
		for _, name := range []string{"missed", "p50_ms", "p99_ms", "p999_ms"} {
			delete(sample.(map[string]any), name)
		}
	}
	// The limit is worked out anew, and its last bits depend on the order of the arithmetic.
	if was := want["limit_qps"].(float64); math.Abs(got["limit_qps"].(float64)-was) < 1e-14*was {
		got["limit_qps"] = was
	}
	for name := range want {
		if !reflect.DeepEqual(got[name], want[name]) {
			t.Errorf("%s: got %v, want %v", name, got[name], want[name])
		}
	}
}

func TestTheReleasesOwnFaultsAreFound(t *testing.T) {
	for name, clause := range map[string]check.Clause{"tiny-burst": check.Released, "raise-then-cut": check.LatestChange} {
		got := checkReleased(t, "ea6c255", name).Violations
		if !slices.ContainsFunc(got, func(v check.Violation) bool { return v.Clause == clause }) {
			t.Errorf("%s: got %v, want %s", name, got, clause)
		}
	}
}
