package sim_test

import (
	"strings"
	"testing"

	"larkspur/lab/long"
)

// The tenant that sends them may lose some, which is a known issue.
func TestLargerQueriesWithinATenantsShareCostAnotherTenantNothing(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r, _ := playText(t, largerQueries("4"), 1)
	for _, v := range r.Violations {
		if !strings.Contains(v.Detail, "tenant bulk") {
			t.Error(v)
		}
	}
	if r.InTimeShare < 0.99 {
		t.Errorf("%.1f%% of the queries were in time", 100*r.InTimeShare)
	}
}
