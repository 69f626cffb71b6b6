package rollout

import (
	"cmp"
	"slices"
)

// FeaturesOf returns how many features a version's catalog has.
func (m *Model) FeaturesOf(v *Version) int { return *cmp.Or(v.Features, &m.Features) }

// SetFeatures gives all its versions one number of features.
func (m *Model) SetFeatures(features int) {
	m.Features = features
	for i := range m.Versions {
		m.Versions[i].Features = nil
	}
}

// SetFeaturesOf gives a version a number of features. The others keep theirs.
func (m *Model) SetFeaturesOf(v *Version, features int) {
	v.Features = &features
	if features == m.Features {
		v.Features = nil
	} else if !slices.ContainsFunc(m.Versions, func(other Version) bool { return m.FeaturesOf(&other) != features }) {
		m.SetFeatures(features)
	}
}

// FeaturesInUse returns the number that all the versions which callers can reach have. If they differ it is 0, so that only their machines check.
func (m *Model) FeaturesInUse() int {
	features := m.FeaturesOf(m.Heaviest())
	for i := range m.Versions {
		if v := &m.Versions[i]; m.FeaturesOf(v) != features && (m.Weighted(v) || v.DemandQPS > 0) {
			return 0
		}
	}
	return features
}
