package admin

import "testing"

func TestOnlyAChangeThatCannotBeSavedInPartGoesToALeaderOfUnknownRelease(t *testing.T) {
	target, budget := Change{InTimeTarget: new(0.999)}, Change{BudgetUSD: new(1.0)}
	both := Change{InTimeTarget: target.InTimeTarget, BudgetUSD: budget.BudgetUSD}
	for name, c := range map[string]struct {
		change             Change
		holdsModels, lists bool
		passes             bool
	}{
		"what every release knows":               {budget, false, false, true},
		"a later field":                          {target, false, false, false},
		"a later field, once some are saved":     {target, true, false, true},
		"both, though later fields are saved":    {both, true, false, false},
		"both, once only later releases can run": {both, true, true, true},
	} {
		if got := c.change.safeForEarlierLeader(c.holdsModels, c.lists); got != c.passes {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
