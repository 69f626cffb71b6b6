package rollout

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"larkspur/internal/base/config"
)

// A file gives the weights that a model should end with, which this package calls its aims. They leave out versions with no weight.

// What a rollout does unless it is told otherwise. A twentieth of the load shows a fault of 1% within seconds at a few
// thousand queries a second, and a minute outlasts the leader's measurement of the new machines' speed.
const (
	DefaultCanary = 0.05
	DefaultBake   = time.Minute
	// MaxBake only keeps the arithmetic finite.
	MaxBake = 365 * 24 * time.Hour
)

// MaxVersions is how many versions a model may have.
const MaxVersions = 8

// WeightOf returns the weight nearest to a share of the queries. It is 0 only for none.
func WeightOf(share float64) int {
	if share == 0 {
		return 0
	}
	return max(1, int(math.Round(share*config.WholeWeight)))
}

// Aims returns the weights that the model will end with, if any canary passes.
func (m *Model) Aims() map[string]int {
	if m.Rollout.Phase == Canary {
		return m.rolloutAims()
	}
	return m.byVersion(goal)
}

// Abandoned returns the aims of the latest rollout if that has been rolled back, or is being, and otherwise nil.
func (m *Model) Abandoned() map[string]int {
	if r := m.Rollout; (r.Phase != RollingBack && r.Phase != RolledBack) || m.Version(r.Version) == nil || r.Cause == byRestore {
		return nil
	}
	return m.rolloutAims()
}

func (m *Model) rolloutAims() map[string]int {
	m = m.Clone()
	m.aim(m.Rollout.Weight)
	return m.byVersion(goal)
}

func (m *Model) byVersion(weight func(*Version) int) map[string]int {
	weights := map[string]int{}
	for i := range m.Versions {
		if v := &m.Versions[i]; weight(v) > 0 {
			weights[v.Version] = weight(v)
		}
	}
	return weights
}

// RollsBackTo reports whether a rollout is under way that started from those weights.
func (m *Model) RollsBackTo(aims map[string]int) bool {
	return m.Rollout.Active() && maps.Equal(m.byVersion(before), aims)
}

// VersionToRoll returns the version whose rollout leads to some aims.
func (m *Model) VersionToRoll(aims map[string]int) (version string, err error) {
	present := m.Aims()
	names := slices.AppendSeq(slices.Collect(maps.Keys(aims)), maps.Keys(present))
	slices.SortFunc(names, func(a, b string) int { return cmp.Or(present[a]-present[b], cmp.Compare(a, b)) }) // an arm before the control
	for _, name := range names {
		trial := m.Clone()
		if refusal := trial.Prepare(name); refusal != nil {
			if m.Rollout.Active() {
				err = cmp.Or(err, refusal)
			}
			continue
		}
		if trial.Version(name) == nil {
			trial.Versions = append(trial.Versions, Version{Version: name})
		}
		trial.Start(Command{Version: name, Weight: aims[name]})
		if maps.Equal(trial.Aims(), aims) {
			return name, nil
		}
	}
	return "", cmp.Or(err, fmt.Errorf("no one rollout gives %s those weights: move weight between the control and one other version at a time", m.Name))
}
