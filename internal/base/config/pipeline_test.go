package config

import (
	"math"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
)

func TestDivideFollowsTheProfiles(t *testing.T) {
	const ms = time.Millisecond
	linear := func(fixed, perThousand time.Duration) []catalog.Type {
		curve := catalog.Curve{{Products: 1, Time: fixed}, {Products: 100_001, Time: fixed + 100*perThousand}}
		return []catalog.Type{{Price: catalog.Dollar, Slots: 1, Curve: curve}}
	}
	w := catalog.Workload{Classes: []catalog.Class{{Share: 1, Deadline: 60 * ms, Sizes: []catalog.Size{{Products: 1000, Weight: 1}}}}}
	for name, c := range map[string]struct {
		light, heavy []catalog.Type
		least, most  float64 // the first stage's share
	}{
		"alike":                         {linear(ms, ms), linear(ms, 10*ms), 0.5, 0.5},
		"the second has a fixed cost":   {linear(ms/10, ms), linear(15*ms, 10*ms), 0.1, 0.3},
		"the first has a fixed cost":    {linear(15*ms, ms), linear(ms/10, 10*ms), 0.7, 0.9},
		"no shares let both finish":     {linear(20*ms, ms), linear(20*ms, ms), 0.5, 0.5},
		"a model has no profile so far": {nil, linear(ms, ms), 0.5, 0.5},
	} {
		declared := []Stage{{Model: "light"}, {Model: "heavy", Best: 100}}
		p := Pipeline{Stages: declared}
		p.Divide(&w, func(model string) []catalog.Type {
			return map[string][]catalog.Type{"light": c.light, "heavy": c.heavy}[model]
		})
		first, second := p.Stages[0].Share, p.Stages[1].Share
		if first < c.least || first > c.most || math.Abs(first+second-1) > 1e-9 || declared[0].Share != 0 {
			t.Errorf("%s: the shares are %v and %v, and the first should be from %v to %v", name, first, second, c.least, c.most)
		}
	}
}
