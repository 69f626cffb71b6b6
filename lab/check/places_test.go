package check

import (
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/record"
	"larkspur/lab/scenario"
)

func TestADeadRegistrarExcusesNothingOnceItIsReplaced(t *testing.T) {
	facts := &record.Facts{
		Faults: []record.Fault{
			{Kind: record.Kill, Role: node.Registrar, Nodes: []string{"a"}, At: 10, Until: node.Never},
			{Kind: record.Kill, Role: node.Registrar, Nodes: []string{"b"}, At: 25, Until: 90},
			{Kind: record.Pause, Role: node.Registrar, Nodes: []string{"d"}, At: 50, Until: 60},
		},
		Replacements: []record.Replacement{{Role: node.Registrar, Old: "a", New: "d", At: 20, Until: 30}},
	}
	r := newReach(&record.Run{Scenario: new(scenario.Scenario)}, new(Tally), facts)
	got := r.cutFromMajority(node.Peer{Role: node.Dispatcher}, node.Registrar)
	if want := (spans{{25, 30}, {50, 60}}); !slices.Equal(got, want) {
		t.Errorf("the majority was lost during %v, not %v", got, want)
	}
}

func TestAVersionNeedsAMajorityWhileAControllerIsReplaced(t *testing.T) {
	savedAt := func(at time.Duration, paused ...string) func(*run) {
		return func(r *run) {
			r.Facts.Replacements = []record.Replacement{{Role: node.Controller, Old: "c0", New: "c3", At: 12 * s, Until: 22 * s}}
			fault(r, record.Pause, node.Controller, 10*s, 30*s, paused...)
			r.Save(at, 1000, 40)
		}
	}
	tryPlants(t, []plant{
		{"by two of the old list", savedAt(20*s, "c1", "c3"), nil},
		{"by two of the new list", savedAt(20*s, "c0", "c1"), nil},
		{"by the old holder of a place and the new", savedAt(20*s, "c1", "c2"), breaks(Majority)},
		{"by one that stays", savedAt(20*s, "c0", "c1", "c3"), breaks(Majority)},
		{"by two of the old list, afterwards", savedAt(25*s, "c1", "c3"), breaks(Majority)},
	})
}
