package sim_test

import (
	"fmt"
	"testing"
	"time"

	"larkspur/lab/check"
	"larkspur/lab/long"
)

func TestASlowdownOfIdleMachinesLowersTheRating(t *testing.T) {
	long.Test(t)
	keepsEveryPromise(t, "testdata/types/idle-slow.yaml", 1)
}

func TestOneMachinesLongRestLeavesItsCellServing(t *testing.T) {
	long.Test(t)
	keepsEveryPromise(t, "testdata/types/long-rest.yaml", 1)
}

// The catalog is far off for one type, which costs late answers. That is no reason to release its machines.
func TestAFixedPoolKeepsTheMachinesThatTakeOnASlowTypesLoad(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed", seed+1), func(t *testing.T) {
			s := readScaled(t, "testdata/types/burdened.yaml", 1)
			s.Seed = seed + 1
			for _, v := range playFrom(t, s, 0).Violations {
				if v.Clause == check.Released || v.Promise != 2 {
					t.Error(v)
				}
			}
		})
	}
}

func TestABurstyOverloadWithTwoDeadlinesGetsTheRatedGoodput(t *testing.T) {
	keepsEveryPromise(t, "testdata/cases/bursty-overload.yaml", 1)
}

func TestAVeryLightLoadIsNotSpentOnFindingSlowMachines(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r, _ := playText(t, `{name: light, catalog: larkspur, budget_usd_per_hour: 10, pool: {accel: 3, small: 60}, dispatchers: 2,
  classes: [{name: a, share: 1, deadline: 60ms, sizes: [[100, 1], [400, 1]]}], load: [{at: 0s, qps: 3}, {at: 60s, qps: 3}],
  events: [{at: 5s, slow: {type: small, share: 0.5, factor: 10, for: 55s}}]}`, 1)
	if r.InTimeShare < 0.99 {
		t.Errorf("%.3f were in time", r.InTimeShare)
	}
}

func TestABriefSlowdownOfMachinesWithLongCreditsSoonPasses(t *testing.T) {
	long.Test(t)
	t.Parallel()
	s := readScaled(t, "testdata/types/long-rest.yaml", 1)
	s.Pool = map[string]int{"burst": 6}
	s.Events[0].Slow.Share, s.Events[0].Slow.For = 1, 3*time.Second
	inTimeFrom(t, playFrom(t, s, 0), 12) // it ends at 8 s, and a test follows within 3 s
}

func TestATypesOnlyMachineLeavesTheRatingWhileItRests(t *testing.T) {
	long.Test(t)
	keepsEveryPromise(t, "testdata/types/sole-rest.yaml", 1)
}
