package rollout

import "slices"

// ReturnTo repeats a rollback that a restored backup lacks. It aims for the weights that the model then had, whose versions must be
// listed, and with now it moves the weights at once. version is the one that was taken back.
func (m *Model) ReturnTo(aims map[string]int, version string, now bool) {
	wanted := m.Aims()[version]
	m.KeepApart()
	for i := range m.Versions {
		v := &m.Versions[i]
		v.Goal, v.Ahead = aims[v.Version], 0
		if v.Goal > 0 {
			v.Retired, m.TakenBack = false, without(m.TakenBack, v.Version)
		}
	}
	m.markGoals()
	m.Rollout = Rollout{Version: version, Weight: wanted, Phase: RollingBack, Cause: "it was rolled back after the backup that was restored"}
	m.endShadows()
	if now {
		m.ReachGoals()
	}
}

// ReachGoals moves the weights to the goals at once, whatever that does to the rating.
func (m *Model) ReachGoals() { m.SetWeights(m.each(goal)) }

// isInDoubt reports whether a restore must give a version no shoppers merely because it has machines. So it is for one that was
// taken back and has none left, and for a canary, unless an informant has shown it with more.
func (m *Model) isInDoubt(v *Version) bool {
	isCanary := m.Rollout.Phase == Canary && m.Rollout.Version == v.Version && v.Weight <= v.Goal
	return isCanary || (v.Weight == 0 && v.Goal == 0 && slices.Contains(m.AllTakenBack(), v.Version))
}
