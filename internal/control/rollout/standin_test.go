package rollout

import (
	"strings"
	"testing"

	"larkspur/internal/control/pool"
)

func TestWhichVersionsMayStandIn(t *testing.T) {
	for steps, want := range map[string]string{
		"":             "a",
		"b?":           "a",
		"b? back":      "a",
		"b":            "a b",
		"b back":       "a",
		"b back b?":    "a",
		"b back c?":    "a",
		"b c?":         "b",
		"b a":          "a",
		"b=10":         "a",
		"b=10 c=10?":   "a",
		"b=10 b=0":     "a",
		"b c back c? ": "b",
	} {
		m := played(t, steps)
		var got []string
		for i := range m.Versions {
			if m.MayStandIn(&m.Versions[i]) {
				got = append(got, m.Versions[i].Version)
			}
		}
		if strings.Join(got, " ") != want {
			t.Errorf("after %q, %q may stand in, want %q", steps, got, want)
		}
	}
}

func TestACanaryMayStandInFromWhenItPassesUntilItIsRolledBack(t *testing.T) {
	m := played(t, "b?")
	canary := m.Version("b")
	m.Rollout.Phase, m.Rollout.Passed = Shifting, canary.Goal
	if !m.MayStandIn(canary) {
		t.Error("one that has passed may not")
	}
	if err := m.RollBack(false, nil); err != nil || m.MayStandIn(canary) {
		t.Errorf("one that is being rolled back may: %v", err)
	}
}

func TestACanarysMachinesAreNotRatedForTheShoppersOfAVersionThatIsAway(t *testing.T) {
	m := played(t, "b?")
	for serving, want := range map[string]float64{"a": 1000, "b": 0} {
		got := m.RatedQPS(func(v *Version) pool.Rating {
			if v.Version != serving {
				return pool.Rating{}
			}
			return pool.Rating{QPS: 1000, Healthy: map[string]int{"cpu": 1}}
		})
		if got != want {
			t.Errorf("with only %s's machines, the rating is %v, want %v", serving, got, want)
		}
	}
}
