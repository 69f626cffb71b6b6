package sim_test

import "testing"

func TestABurstOfTinyQueriesReleasesNoMachine(t *testing.T) {
	r := keepsEveryPromise(t, "testdata/cases/tiny-burst.yaml", 0.01)
	for _, s := range r.Series {
		if s.USDPerHour != r.USDPerHour || (s.At >= 16 && s.InTimeShare < 0.99) {
			t.Errorf("at %v s the pool costs $%v, not $%v, and %.3f are in time", s.At, s.USDPerHour, r.USDPerHour, s.InTimeShare)
		}
	}
}

func TestRareHugeQueriesGetAPoolThatHoldsThem(t *testing.T) {
	keepsEveryPromise(t, "testdata/cases/huge-rare.yaml", 1)
}
