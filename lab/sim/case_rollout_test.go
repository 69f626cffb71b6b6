package sim_test

import (
	"slices"
	"strings"
	"testing"

	"larkspur/lab/long"
	"larkspur/lab/report"
)

func TestARolloutAndARollbackUnderLoad(t *testing.T) {
	long.Test(t)
	r := keepsEveryPromise(t, "testdata/cases/rollout.yaml", 1)
	for _, end := range []string{"ranker/2 is rolled out", "ranker/2 is rolled back"} {
		if !slices.ContainsFunc(r.Versions, func(v report.Version) bool { return strings.Contains(v.Reason, end) }) {
			t.Errorf("no version says %q", end)
		}
	}
}
