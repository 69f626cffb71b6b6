package judge

import (
	"testing"
	"time"
)

func TestABriefBudgetCountsOnlyAroundItsOwnTime(t *testing.T) {
	const ms = time.Millisecond
	e := &Evidence{Slack: 100 * ms}
	for i, v := range []struct {
		at     time.Duration
		budget int64
	}{{0, 10}, {1000 * ms, 30}, {1050 * ms, 20}} {
		e.Versions = append(e.Versions, Version{Sighting: Sighting{At: v.at, Version: uint64(i + 1)}, Budget: v.budget})
	}
	for at, want := range map[time.Duration]int64{899 * ms: 10, 1001 * ms: 30, 1149 * ms: 30, 1151 * ms: 20} {
		if got := e.budgetAround(at); got != want {
			t.Errorf("at %v the budget is %d, and should be %d", at, got, want)
		}
	}
}
