package rollout

import (
	"maps"
	"slices"

	"larkspur/internal/base/config"
)

// A model remembers two things of its versions, also after they have left its list. Those that were taken back may not return
// through an old file. Those that have had all the queries, and weren't taken back, need no canary.

// maxRemembered bounds Model.TakenBack and Model.Proven.
const maxRemembered = 64

// AllTakenBack returns TakenBack, and then the versions that the latest rollout was to raise, if that was rolled back.
func (m *Model) AllTakenBack() []string {
	r := &m.Rollout
	if (r.Phase != RollingBack && r.Phase != RolledBack) || r.Cause == byRestore {
		return m.TakenBack
	}
	rolled := m.Version(r.Version)
	if rolled == nil || r.Weight >= rolled.Before {
		return append(slices.Clip(m.TakenBack), r.Version)
	}
	// The rollout named the version that was to lose weight.
	all, aims := slices.Clip(m.TakenBack), m.rolloutAims()
	for _, v := range m.Versions {
		if aims[v.Version] > v.Before && !m.isEarlier(v.Version, r.Version) {
			all = append(all, v.Version)
		}
	}
	return all
}

// Revives reports whether some weights would bring back a rollout or a version that was taken back.
func (m *Model) Revives(weights map[string]int) bool {
	aims := m.Aims()
	return maps.Equal(weights, m.Abandoned()) || slices.ContainsFunc(m.AllTakenBack(), func(v string) bool { return weights[v] > aims[v] })
}

// isEarlier reports whether moving weight from version b to version a is going back. Proven gives the order where it has a.
// The list of versions doesn't, since one that returns is listed last.
func (m *Model) isEarlier(a, b string) bool {
	if i, j := slices.Index(m.Proven, a), slices.Index(m.Proven, b); i >= 0 {
		return j < 0 || i < j
	}
	place := func(name string) int {
		return slices.IndexFunc(m.Versions, func(v Version) bool { return v.Version == name })
	}
	return place(a) < place(b) && !slices.Contains(m.TakenBack, a)
}

// listLastIfDark keeps the versions in the order of their first rollouts. A dark one may have been listed long before its own,
// which would then look like going back. It has no weight yet, so no shopper moves.
func (m *Model) listLastIfDark(version string) {
	if v := *m.Version(version); v.Dark {
		v.Dark = false
		m.Versions = append(slices.DeleteFunc(slices.Clone(m.Versions), func(other Version) bool { return other.Version == version }), v)
	}
}

// closeRollout brings both memories up to date, before something overwrites the latest rollout or its weights from before.
func (m *Model) closeRollout() {
	for _, version := range m.AllTakenBack()[len(m.TakenBack):] {
		m.takeBack(version)
	}
	for _, weight := range []func(*Version) int{before, settledWeight(m)} {
		for version, w := range m.byVersion(weight) {
			if w == config.WholeWeight && !slices.Contains(m.Proven, version) && !slices.Contains(m.TakenBack, version) {
				m.Proven = remember(m.Proven, version)
			}
		}
	}
}

// settledWeight returns the weights that a model has, or none while they are on their way. A canary with every shopper has proved nothing yet.
func settledWeight(m *Model) func(*Version) int {
	return func(v *Version) int { return v.Weight * count(!m.Rollout.Active()) }
}

// noteAims follows a change of the model's aims. A version that loses all its weight to an earlier one is taken back, whichever of
// them the rollout names. One that gains has been asked for anew.
func (m *Model) noteAims(was, is map[string]int) {
	var gainers []string
	for _, v := range m.Versions {
		if is[v.Version] > was[v.Version] {
			gainers = append(gainers, v.Version)
		}
	}
	for _, v := range m.Versions {
		ends := was[v.Version] > 0 && is[v.Version] == 0
		if ends && slices.ContainsFunc(gainers, func(gainer string) bool { return m.isEarlier(gainer, v.Version) }) {
			m.takeBack(v.Version)
		}
	}
	for _, gainer := range gainers {
		m.TakenBack = without(m.TakenBack, gainer)
	}
}

func (m *Model) takeBack(version string) {
	m.TakenBack, m.Proven = remember(m.TakenBack, version), without(m.Proven, version)
}

// isProven reports whether a version has had all the queries, and wasn't taken back. A restore may know more of the latter.
func (m *Model) isProven(version string) bool {
	return slices.Contains(m.Proven, version) && !slices.Contains(m.TakenBack, version)
}

// remember returns a new list that ends with a version.
func remember(list []string, version string) []string {
	list = append(without(list, version), version)
	return list[max(0, len(list)-maxRemembered):]
}

// without returns a new list, which is nil if it is empty, as it is after a trip through JSON.
func without(list []string, version string) (rest []string) {
	for _, v := range list {
		if v != version {
			rest = append(rest, v)
		}
	}
	return rest
}
