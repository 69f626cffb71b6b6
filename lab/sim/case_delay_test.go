package sim_test

import (
	"testing"

	"larkspur/lab/long"
	"larkspur/lab/report"
)

// inTimeFrom fails the test for each second from a time on that has under 99% in time.
func inTimeFrom(t *testing.T, r *report.Result, from int) {
	t.Helper()
	for second, s := range r.Series[from:] {
		if s.InTimeQPS < 0.99*s.OfferedQPS {
			t.Errorf("in second %d, %.0f of %.0f queries were in time", from+second, s.InTimeQPS, s.OfferedQPS)
		}
	}
}

func TestAPoolIsBackWithinASecondOfOneSlowCall(t *testing.T) {
	inTimeFrom(t, keepsEveryPromise(t, "testdata/cases/slow-once.yaml", 1), 6)
}

func TestAMachineThatWasSlowWorksAgain(t *testing.T) {
	long.Test(t)
	// Three machines couldn't carry this load, and a replacement would take 30 s.
	inTimeFrom(t, keepsEveryPromise(t, "testdata/cases/slow-one-of-four.yaml", 1), 8)
}

func TestOneVeryLongTripDoesNotStopACell(t *testing.T) {
	long.Test(t)
	inTimeFrom(t, keepsEveryPromise(t, "testdata/cases/slow-and-frozen.yaml", 1), 15)
}

func TestARunningPolicyLearnsOfANewClass(t *testing.T) {
	long.Test(t)
	keepsEveryPromise(t, "testdata/cases/new-class.yaml", 1)
}

func TestAGracefulRestartKeepsQueriesWithLongDeadlines(t *testing.T) {
	long.Test(t)
	keepsEveryPromise(t, "testdata/cases/restart-long-class.yaml", 1)
}

func TestEverySecondIsInTimeWhileTheControllersReturn(t *testing.T) {
	long.Test(t)
	inTimeFrom(t, keepsEveryPromise(t, "testdata/cases/controllers-return.yaml", 0.1), 0)
}
