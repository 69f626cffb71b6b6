package sim_test

import (
	"fmt"
	"testing"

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
