package ilp

import (
	"math"
	"testing"
)

func TestVariablesThatCannotRiseCostNoPivots(t *testing.T) {
	var p Problem
	var goal Sum
	for i := range manyVariables {
		machines := float64(max(0, 2-i))
		used := p.Real(0, math.Inf(1)).Times(1)
		p.AtMost(used.Plus(-1, p.Real(machines, machines).Times(1)), 0)
		goal = goal.Plus(1, used)
	}
	if best := p.Relaxed(goal).Of(goal); best != 3 || p.scratch.pivots > 2 {
		t.Errorf("it found %v in %d pivots", best, p.scratch.pivots)
	}
}
