package sim_test

import "testing"

func TestAPoolThatIsAllFarTooSlowRefusesWhatItCannotServe(t *testing.T) {
	keepsEveryPromise(t, "testdata/cases/all-slow.yaml", 1)
}
