package rollout

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"larkspur/internal/base/config"
)

// This file has what an operator's commands do to a model. Each method changes the model in place.

// Command starts a rollout. The version has the weight Canary for the time Bake, and then Weight. A Canary of 0 leaves that phase out,
// and so does going back to a version that has proved itself.
type Command struct {
	Version        string
	Canary, Weight int
	Bake           time.Duration
	// EvenIfProven keeps the canary on the way back too. It says that the operator asked for one in this very command.
	EvenIfProven bool
	// IsReal says that a model server runs the version, which may not take the callers' queries.
	IsReal bool
}

// Prepare notes what a rollback of a version's rollout will return to, or says why it can't be rolled out now. A second command
// for the rollout that is under way changes its pace, and keeps what a rollback returns to. So does one that overtakes a rollback.
func (m *Model) Prepare(version string) error {
	known, r := m.Version(version), &m.Rollout
	switch {
	case m.Heaviest().Retired || (known != nil && known.Retired):
		return fmt.Errorf("%s/%s is being retired: try again once its machines have gone", m.Name, version)
	case r.Active() && r.Phase != RollingBack && r.Version != version:
		return fmt.Errorf("%s/%s is still being rolled out: wait for that, or roll it back", m.Name, r.Version)
	}
	m.closeRollout()
	if !r.Active() {
		m.markStart()
	}
	if !r.Active() || r.Version != version {
		m.drawFor(version)
	}
	if known != nil && known.Before == config.WholeWeight {
		return fmt.Errorf("%s has all the queries, or is getting them back. To share them, roll out the version that should get the rest", m.ID(known))
	}
	return nil
}

// Hold has the model keep its present rating while its weights move, if it has no demand or isn't rated for it.
func (m *Model) Hold(ratedQPS, demandQPS float64) {
	if m.HoldQPS == 0 && (demandQPS == 0 || ratedQPS < demandQPS) {
		m.HoldQPS = ratedQPS
	}
}

// Start sets the goals for a rollout that has been prepared, and whose version is listed.
func (m *Model) Start(c Command) {
	m.KeepApart()
	m.listLastIfDark(c.Version)
	was, aims, v := m.Rollout, m.Aims(), m.Version(c.Version)
	if m.isProven(c.Version) && !c.EvenIfProven {
		c.Canary = 0
	}
	m.Rollout = Rollout{Version: c.Version, Weight: c.Weight, Bake: c.Bake, Phase: Shifting}
	// A version that has a larger share already is compared at that. One that is to gain nothing needs no canary.
	first, canary := c.Weight, max(min(c.Canary, c.Weight), v.Before)
	if was.Phase == Shifting && was.Passed >= canary && was.Bake >= c.Bake {
		m.Rollout.Passed, m.Rollout.Bake = was.Passed, was.Bake // it has had what is asked for
	} else if c.Canary > 0 && c.Weight > v.Before {
		m.Rollout.Phase, first = Canary, canary
	}
	isFirstWave := v.Weight <= v.Before || (was.Untried && was.Phase == Shifting)
	m.Rollout.Untried = c.IsReal && m.Rollout.Phase == Shifting && m.Rollout.Passed == 0 && c.Weight > v.Before && isFirstWave
	m.aim(first)
	m.endShadows()
	m.noteAims(aims, m.Aims())
}

// RollBack aims for the weights from before the latest rollout. With now, it moves them at once, whatever that does to the rating.
func (m *Model) RollBack(now bool, hasMachines func(*Version) bool) error {
	r := &m.Rollout
	switch rolled := m.Version(r.Version); {
	case r.Phase == "" || rolled == nil || rolled.Before == config.WholeWeight:
		return errors.New("there is no rollout to roll back")
	case r.Phase == RolledBack || (r.Phase == RollingBack && !now):
		return fmt.Errorf("%s/%s is %s already", m.Name, r.Version, r.Phase)
	case !m.hasWayBack():
		return fmt.Errorf("a version that %s would return to has been retired: roll it out again", m.Name)
	}
	// The operator asks for the control anew, which a rollout of an earlier version has taken back.
	if control := m.Versions[m.control()]; r.Phase != RollingBack && m.Aims()[control.Version] == 0 {
		m.TakenBack = without(m.TakenBack, control.Version)
	}
	m.aimBack()
	// A version without machines gets its weight with the first of them. The others answer until then, and so keep theirs.
	r.Now = now && slices.ContainsFunc(m.Versions, func(v Version) bool { return v.Goal > v.Weight && !hasMachines(&v) })
	if now && !r.Now {
		m.SetWeights(m.each(goal))
	}
	return nil
}

// hasWayBack reports whether every version that had a weight before the rollout is still there to take it.
func (m *Model) hasWayBack() bool {
	whole := 0
	for _, v := range m.Versions {
		whole += v.Before * count(!v.Retired)
	}
	return whole == config.WholeWeight
}

func (m *Model) aimBack() {
	m.KeepApart()
	m.Rollout.Phase = RollingBack
	for i := range m.Versions {
		m.Versions[i].Goal, m.Versions[i].Ahead = m.Versions[i].Before, 0
	}
	m.Rollout.Untried = false
	m.endShadows()
	m.saveRollback()
}

// Retire marks a version as retired, or with nil, every version.
func (m *Model) Retire(v *Version) error {
	needed := func() bool { return m.Weighted(v) || (m.Rollout.Active() && v.Before > 0) }
	if v != nil && needed() {
		return fmt.Errorf("%s has a share of the queries, or may get one back: roll another version out first, or this one back", m.ID(v))
	}
	m.closeRollout()
	m.KeepApart()
	waived := 0
	for i := range m.Versions {
		if old := &m.Versions[i]; v == nil || old.Version == v.Version {
			waived -= old.Ahead
			*old = Version{Version: old.Version, Tag: old.Tag, Profiled: old.Profiled, Features: old.Features, WasShadow: old.WasShadow, Configs: old.Configs, Settings: old.Settings, Retired: true}
		}
	}
	for i := range m.Versions { // what the retired one might have got back is now the others' for good
		earned := max(0, min(waived, m.Versions[i].Ahead))
		m.Versions[i].Ahead, waived = m.Versions[i].Ahead-earned, waived-earned
	}
	if v == nil || v.Version == m.Rollout.Version {
		m.Rollout = Rollout{}
	}
	return nil
}
