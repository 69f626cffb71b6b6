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

// AllTakenBack returns TakenBack, with the versions of the latest rollback. An earlier release saved those only in the Rollout.
func (m *Model) AllTakenBack() []string {
	all := slices.Clip(m.TakenBack)
	for _, version := range m.rolledBack() {
		if !slices.Contains(all, version) {
			all = append(all, version)
		}
	}
	return all
}

// rolledBack returns the versions that the latest rollout was to raise, if it has been rolled back.
func (m *Model) rolledBack() (versions []string) {
	r := &m.Rollout
	if (r.Phase != RollingBack && r.Phase != RolledBack) || r.Cause == byRestore {
		return nil
	}
	rolled := m.Version(r.Version)
	if rolled == nil || r.Weight >= rolled.Before {
		return []string{r.Version}
	}
	// The rollout named the version that was to lose weight.
	aims := m.rolloutAims()
	for _, v := range m.Versions {
		if aims[v.Version] > v.Before && !m.isEarlier(v.Version, r.Version) {
			versions = append(versions, v.Version)
		}
	}
	return versions
}

// saveRollback puts the versions of the latest rollback in TakenBack, where they stay until an operator asks for them anew.
func (m *Model) saveRollback() {
	for _, version := range m.rolledBack() {
		m.takeBack(version)
	}
}

// Revives reports whether some weights would bring back a rollout or a version that was taken back.
func (m *Model) Revives(weights map[string]int) bool {
	aims := m.Aims()
	return maps.Equal(weights, m.Abandoned()) || slices.ContainsFunc(m.AllTakenBack(), func(v string) bool { return weights[v] > aims[v] })
}

// GoesBackFrom reports whether some weights leave a version no shoppers, and give an earlier one more than it aims for.
func (m *Model) GoesBackFrom(version string, weights map[string]int) bool {
	aims := m.Aims()
	return weights[version] == 0 && slices.ContainsFunc(m.Versions, func(v Version) bool {
		return weights[v.Version] > aims[v.Version] && m.isEarlier(v.Version, version)
	})
}

// isEarlier reports whether moving weight from version b to version a is going back. Proven gives the order where it has a.
// The list of versions doesn't, since one that returns is listed last. One that was taken back, and has no shoppers, starts anew.
func (m *Model) isEarlier(a, b string) bool {
	if i, j := slices.Index(m.Proven, a), slices.Index(m.Proven, b); i >= 0 {
		return j < 0 || i < j
	}
	place := func(name string) int {
		return slices.IndexFunc(m.Versions, func(v Version) bool { return v.Version == name })
	}
	startsAnew := slices.Contains(m.TakenBack, a) && m.Version(a).Before == 0
	return place(a) < place(b) && !startsAnew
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
	m.saveRollback()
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
// them the rollout names. So is an arm that the rollout ends by name, unless it has proved itself. One that gains has been asked for anew.
func (m *Model) noteAims(was, is map[string]int) {
	var gainers []string
	for _, v := range m.Versions {
		if is[v.Version] > was[v.Version] {
			gainers = append(gainers, v.Version)
		}
	}
	for i, v := range m.Versions {
		ends := was[v.Version] > 0 && is[v.Version] == 0
		isNamedArm := v.Version == m.Rollout.Version && i != m.control() && !m.isProven(v.Version)
		if ends && (isNamedArm || slices.ContainsFunc(gainers, func(gainer string) bool { return m.isEarlier(gainer, v.Version) })) {
			if slices.Contains(m.TakenBack, v.Version) {
				m.Ended = remember(m.Ended, v.Version)
			}
			m.takeBack(v.Version)
		}
	}
	for _, gainer := range gainers {
		m.TakenBack, m.Ended = without(m.TakenBack, gainer), without(m.Ended, gainer)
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
