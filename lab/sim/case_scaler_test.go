package sim_test

import (
	"testing"

	"larkspur/lab/long"
)

func TestBurstsThatRepeatAreServedForLessThanAFixedPool(t *testing.T) {
	long.Test(t)
	if r := keepsEveryPromise(t, "testdata/cases/periodic-bursts.yaml", 1); r.InTimeShare < 0.94 || r.USDBilled > 0.45 {
		t.Errorf("%.1f%% in time for $%.3f", 100*r.InTimeShare, r.USDBilled)
	}
}
