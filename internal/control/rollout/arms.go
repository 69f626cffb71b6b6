package rollout

import (
	"slices"

	"larkspur/internal/base/config"
	"larkspur/internal/base/shoppers"
	"larkspur/internal/base/wire"
)

// While several versions share a model's shoppers, one is the control, and the others are arms. The control is the version
// that last had them all. An arm gains from the control and loses to it, so the other arms keep their weights. Package
// shoppers sees to it that they then keep their shoppers too.

// split returns how the model's places are divided.
func (m *Model) split() *shoppers.Split {
	var now, was, settled []shoppers.Places
	for _, v := range m.Versions {
		now, was, settled = append(now, v.Places), append(was, v.PlacesBefore), append(settled, v.PlacesSettled)
	}
	return &shoppers.Split{
		Now: shoppers.Held(now, m.weights()), Before: shoppers.Held(was, m.each(before)), Settled: settled, Control: m.control(), Seed: m.Seed,
	}
}

// Places returns the places that each version holds.
func (m *Model) Places() []shoppers.Places { return m.split().At(m.weights()) }

// SetWeights gives the versions those weights, and the places that go with them.
func (m *Model) SetWeights(weights []int) {
	split, leavesGoals := m.split(), slices.Equal(m.weights(), m.each(goal))
	for i, places := range split.At(weights) {
		if leavesGoals {
			m.Versions[i].PlacesSettled = split.Now[i]
		}
		m.Versions[i].Weight, m.Versions[i].Places = weights[i], places
		m.Versions[i].WasShadow = m.Versions[i].WasShadow && weights[i] == 0
	}
}

// control returns the index of the control. If the saved one had no weight before the latest rollout, the version that
// had most takes its part.
func (m *Model) control() int {
	weights := m.each(before)
	saved := slices.IndexFunc(m.Versions, func(v Version) bool { return v.Version == m.Control && v.Before > 0 })
	if saved >= 0 || len(weights) == 0 {
		return saved
	}
	return slices.Index(weights, slices.Max(weights))
}

// markStart notes what a rollback of the coming rollout returns to.
func (m *Model) markStart() {
	for i, places := range m.Places() {
		v := &m.Versions[i]
		v.Before, v.PlacesBefore, v.PlacesSettled = v.Weight, places, shoppers.Places{}
	}
	m.Control = m.Versions[m.control()].Version
}

// drawFor gives the rollout of a version an order of its own to draw places in.
//
// If one version has all the shoppers, none has a place to keep, so they are hashed anew as well. Otherwise an arm of one
// place would be an earlier arm over again, once in 200 times.
func (m *Model) drawFor(version string) {
	m.Seed = shoppers.NextSeed(m.Seed, wire.Key(version))
	hasAll := func(v Version) bool { return v.Weight == config.WholeWeight && v.Before == config.WholeWeight }
	if slices.ContainsFunc(m.Versions, hasAll) {
		m.Salt, m.Spread = m.Seed, nil
	}
}

// aim sets the goals so that the rollout's version has a weight, and the control makes up the difference. Only if the
// control has too little, or is itself rolled out, do the other arms change, in proportion to their weights from before.
func (m *Model) aim(weight int) {
	rolled, control := m.Version(m.Rollout.Version), &m.Versions[m.control()]
	var arms []*Version
	had := 0
	for i := range m.Versions {
		v := &m.Versions[i]
		v.Ahead = 0
		if v != rolled && v != control {
			arms, had = append(arms, v), had+v.Before
		}
	}
	rest := config.WholeWeight - weight
	if control != rolled {
		control.Goal = max(0, rest-had)
		rest -= control.Goal
	}
	rolled.Goal = weight
	for _, v := range arms {
		v.Goal = rest * v.Before / max(1, had)
		rest -= v.Goal
		had -= v.Before
	}
}

// markGoals has a rollback return to the present goals.
func (m *Model) markGoals() {
	for i, places := range m.split().At(m.each(goal)) {
		v := &m.Versions[i]
		v.Before, v.PlacesBefore = v.Goal, places
	}
}
