package check

import (
	"slices"
	"testing"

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
