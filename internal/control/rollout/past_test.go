package rollout

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
)

// played returns a model that began as version a, after some steps. "b" rolls b out to all the shoppers, and "b=10" to 10%. With
// a "?" it stays a canary. "back" is an operator's rollback, and "fail" the leader's.
// As in a cluster, a new version unlists those that no rollback can reach.
func played(t *testing.T, steps string) *Model {
	m := new(New(catalog.ModelID{Model: "m", Version: "a"}, &catalog.Catalog{}, nil))
	for step := range strings.FieldsSeq(steps) {
		step, baking := strings.CutSuffix(step, "?")
		name, percent, _ := strings.Cut(step, "=")
		var err error
		switch name {
		case "back":
			err = m.RollBack(false, nil)
		case "fail":
			m.aimBack()
		default:
			err = start(m, name, percent)
		}
		if err != nil {
			t.Fatalf("%s: %s: %v", steps, step, err)
		}
		if m.Rollout.Phase == Canary && !baking {
			m.Rollout.Phase = Shifting
			m.aim(m.Rollout.Weight)
		}
		m.SetWeights(m.each(goal))
		if !baking {
			m.Rollout.Phase = map[Phase]Phase{Shifting: Done, RollingBack: RolledBack}[m.Rollout.Phase]
		}
	}
	return m
}

func start(m *Model, name, percent string) error {
	if err := m.Prepare(name); err != nil {
		return err
	}
	if m.Version(name) == nil {
		m.Versions = append(slices.DeleteFunc(m.Versions, func(v Version) bool { return v.Before == 0 }), Version{Version: name})
	}
	weight := config.WholeWeight
	if n, err := strconv.Atoi(percent); err == nil {
		weight = WeightOf(float64(n) / 100)
	}
	m.Start(Command{Version: name, Weight: weight, Canary: WeightOf(DefaultCanary), Bake: time.Hour})
	return nil
}

func TestWhichVersionsAreTakenBack(t *testing.T) {
	for steps, want := range map[string]string{
		"b c":              "",
		"b=10? b? back":    "b",
		"b=10 b back":      "b",
		"b back c":         "b",
		"b a":              "b",
		"b=10 b=0":         "b",
		"b=10 b? b=0":      "b",
		"b=10 b=5":         "",
		"b=50 a=0":         "",
		"b=50 a=0 back":    "b",
		"b c a":            "c", // a had left the list
		"b a b":            "",
		"b a=10 b":         "",
		"b back b=10 b=20": "",

		"b a back":               "a",
		"b a back c=10 c=0":      "a c",
		"b a fail":               "b a",
		"b a fail c=10 c=0":      "a c",
		"b a fail c=10 b":        "a c",
		"b=10 c=90 b=0":          "b", // c has taken the control's place
		"b=10 b back b=0 back":   "b",
		"b=10 b=0 back c=10 c=0": "b c",
	} {
		m := played(t, steps)
		if got := strings.Join(m.TakenBack, " "); got != want || !slices.Equal(m.AllTakenBack(), m.TakenBack) {
			t.Errorf("after %s, %q is taken back, and not %q", steps, got, want)
		}
		for _, version := range strings.Fields(want) {
			for more := m.Aims()[version] + 1; more <= config.WholeWeight; more++ {
				if version != "a" && !m.Revives(map[string]int{version: more, "a": config.WholeWeight - more}) {
					t.Fatalf("after %s, a file may give %s %s", steps, version, Percent(more))
				}
			}
		}
	}
}

func TestOnlyAVersionThatHadAllTheQueriesAndWasNotTakenBackNeedsNoCanary(t *testing.T) {
	for steps, want := range map[string]Phase{
		"b a?":               Shifting,
		"b c a?":             Shifting,
		"b c b?":             Shifting,
		"b a b?":             Canary,
		"b back b?":          Canary,
		"b=50 c b?":          Canary,
		"b c b back b?":      Canary,
		"b c b back b=10 b?": Canary,
		"b back b c b?":      Shifting,
	} {
		if got := played(t, steps).Rollout.Phase; got != want {
			t.Errorf("after %s, the phase is %s", steps, got)
		}
	}
}
