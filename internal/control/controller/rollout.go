package controller

import (
	"cmp"
	"fmt"
	"slices"

	"larkspur/internal/base/config"
	"larkspur/internal/control/pool"
)

// A rollout only sets each version's goal. The rest follows from two rules that hold in every round:
//
//   - Machines are rented for the greater of a version's weight and its goal, within its allowance.
//   - Weights move towards the goals as far as the ratings of the machines that serve allow.
//
// So the new version grows with the spare money, its weight follows, the old version's machines are released, and their
// money pays for the next wave. The weights and the rating are saved together, so a new leader simply carries on.

// advanceRollout moves a model's weights, and its rollout from phase to phase. Ratings are by NAME/VERSION.
func (l *leader) advanceRollout(d *draft, name string, ratings map[string]Rating) {
	m := d.settings().Model(name)
	if m.Rollout.Phase != Canary {
		delete(l.baking, name)
	}
	if d.base.Rebuilding && d.base.rentsFor(m) {
		l.followMachines(d, m, ratings)
		m = d.settings().Model(name)
	}
	if l.watcherOf(m).places.measures(m) || !d.base.shared(m) || m.Rollout.Phase == RollingBack {
		l.moveWeights(d, m, ratings)
		m = d.settings().Model(name)
	}
	loser := slices.IndexFunc(m.Versions, func(v ModelVersion) bool { return v.Weight > v.Goal })
	switch phase, arrived := m.Rollout.Phase, loser < 0; {
	case phase == Canary:
		l.judgeCanary(d, m)
	case phase == Done && !arrived:
		d.editModel(name).Rollout.Phase = Shifting
	case phase != Shifting && !arrived && (phase != RollingBack || m.Version(m.Rollout.Version) == nil):
		// The rollback's own version may have been retired, and another has yet to give its weight back.
		r := &d.editModel(name).Rollout
		r.Version, r.Phase = m.Versions[loser].Version, RollingBack
		d.note("%s/%s is still being rolled back", name, r.Version)
	case phase == Shifting && arrived:
		d.editModel(name).Rollout.Phase = Done
		d.note("%s/%s is rolled out", name, m.Rollout.Version)
	case phase == RollingBack && arrived:
		r := &d.editModel(name).Rollout
		r.Phase, r.Now = RolledBack, false
		d.note("%s/%s is rolled back", name, m.Rollout.Version)
	case !m.Rollout.active() && m.HoldQPS > 0 && !d.base.shared(m) && !m.ahead():
		d.editModel(name).HoldQPS = 0
		d.note("%s has one version again", name)
	}
}

// shared reports whether more than one of a model's versions has or wants machines.
func (c *Config) shared(m *Model) bool {
	awake := 0
	for i := range m.Versions {
		awake += count(!c.dormant(m, &m.Versions[i]))
	}
	return awake > 1
}

// RolloutDetail says what a model's rollout waits for, or why the leader rolled it back. It may be empty.
func (c *Controller) RolloutDetail(m *Model) string {
	l := c.leader
	if l == nil || !m.Rollout.active() || m.Rollout.Cause != "" {
		return m.Rollout.Cause
	}
	if b := l.baking[m.Name]; b != nil && b.running && m.Rollout.Phase == Canary {
		return cmp.Or(b.waitsFor, fmt.Sprintf("it is compared with the others for %v", m.Rollout.Bake))
	}
	for i := range m.Versions {
		v := &m.Versions[i]
		switch moves := l.stewardOf(v.Tag).previous; {
		case v.Goal <= v.Weight || moves == nil:
		case !moves.Any(func(k pool.Stock) bool { return !k.SoldOut || k.Scarce }):
			return "waiting for more of your workers to run " + m.ID(v) + ", or for those of the other versions to stop"
		case moves.Any(func(k pool.Stock) bool { return k.Coming > 0 }) || !moves.None():
			return "waiting for machines of " + m.ID(v) + " to boot"
		case moves.Target.Short:
			return "waiting for room in the budget or the quotas for more machines of " + m.ID(v)
		}
	}
	return ""
}

func (m *Model) rollBack() {
	m.Rollout.Phase = RollingBack
	for i := range m.Versions {
		m.Versions[i].Goal, m.Versions[i].Ahead = m.Versions[i].Before, 0
	}
}

// Percent writes a weight as a share of the queries.
func Percent(weight int) string { return fmt.Sprintf("%g%%", float64(weight)*100/config.WholeWeight) }
