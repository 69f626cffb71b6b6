package rollout

import (
	"reflect"
	"testing"
)

// This does to a model what followMachines does, and then returns its weights as a rollout would.
func TestWeightsThatFollowMachinesGiveShoppersBack(t *testing.T) {
	for name, c := range map[string]struct{ before, weights, followed []int }{
		"an earlier release's arms": {[]int{140, 60, 0}, []int{126, 54, 20}, []int{0, 200, 0}},
		"the control has machines":  {[]int{140, 60, 0}, []int{100, 60, 40}, []int{200, 0, 0}},
		"one arm has machines":      {[]int{140, 60, 0}, []int{100, 60, 40}, []int{0, 200, 0}},
		"the last arm has machines": {[]int{140, 60, 0}, []int{100, 60, 40}, []int{0, 0, 200}},
	} {
		m := &Model{Name: "ranker", Control: "1"}
		for i, version := range []string{"1", "2", "3"} {
			m.Versions = append(m.Versions, Version{Version: version, Before: c.before[i], Weight: c.before[i], Goal: c.weights[i]})
		}
		if name == "an earlier release's arms" {
			for i := range m.Versions {
				m.Versions[i].Weight = c.weights[i]
			}
		} else {
			m.markStart()
			m.drawFor("3")
			m.SetWeights(c.weights)
		}
		had := m.Places()
		m.SetWeights(c.followed)
		m.SetWeights(c.weights)
		if !reflect.DeepEqual(had, m.Places()) {
			t.Errorf("%s: the weights are back at once, and the shoppers aren't", name)
		}
		m.SetWeights(c.followed)
		m.SetWeights([]int{0, 200 - c.weights[2], c.weights[2]}) // the control's machines come up last
		m.SetWeights(c.weights)
		if !reflect.DeepEqual(had, m.Places()) {
			t.Errorf("%s: the weights are back in two steps, and the shoppers aren't", name)
		}
	}
}
