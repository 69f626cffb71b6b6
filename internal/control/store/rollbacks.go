package store

import (
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/sets"
	"larkspur/internal/serve/uplink"
)

// A model remembers which of its versions were taken back. The settings keep that for it while it isn't listed. An old file could
// otherwise add the model again with such a version, which would get all the shoppers with no canary.

// rememberRollback adds to UnlistedRollbacks, and forgets the oldest if there are too many.
func (s *Settings) rememberRollback(id catalog.ModelID) {
	all := append(slices.Clip(s.UnlistedRollbacks), id)
	s.UnlistedRollbacks = all[max(0, len(all)-maxTakenBack):]
}

// ReturnRollbacks moves a model's entries of UnlistedRollbacks back into it, as it is listed again. It drops that of the version
// which the model starts with, since the operator has asked for it anew.
func (s *Settings) ReturnRollbacks(m *Model, first string) {
	var others []catalog.ModelID
	for _, id := range s.UnlistedRollbacks {
		if id.Model != m.Name {
			others = append(others, id)
		} else if id.Version != first {
			m.TakenBack = append(m.TakenBack, id.Version)
		}
	}
	s.UnlistedRollbacks = others
}

// aimsOf returns the weights that the models of some versions aim for.
func (s *Settings) aimsOf(ids []catalog.ModelID) map[string]map[string]int {
	aims := map[string]map[string]int{}
	for _, id := range ids {
		if m := s.Model(id.Model); m != nil && !m.Open() && !m.Heaviest().Retired {
			aims[id.Model] = m.Aims()
		}
	}
	return aims
}

// ended returns those of some versions that are among their models' Ended.
func (s *Settings) ended(ids []catalog.ModelID) []catalog.ModelID {
	return slices.DeleteFunc(slices.Clone(ids), func(id catalog.ModelID) bool {
		m := s.Model(id.Model)
		return m == nil || !slices.Contains(m.Ended, id.Version)
	})
}

// weightsWithout is for an informant of an earlier release, which tells of a rollback and not of its aims. It returns the weights that
// the informant had, if those are without the version. Otherwise it returns what a rollback of the backup's would, or nil if there is none.
func weightsWithout(m *Model, version string, running []uplink.Running) map[string]int {
	told, before, sum := map[string]int{}, map[string]int{}, 0
	for _, v := range running {
		if v.Model == m.Name && v.Version != version && v.Weight > 0 {
			told[v.Version], sum = v.Weight, sum+v.Weight
		}
	}
	if sum == config.WholeWeight {
		return told
	}
	sum = 0
	for _, v := range m.Versions {
		if v.Before > 0 && !v.Retired {
			before[v.Version], sum = v.Before, sum+v.Before
		}
	}
	if sum == config.WholeWeight && before[version] < m.Aims()[version] {
		return before
	}
	return nil
}

// commanded returns the version in which a command last changed each model's versions, for those that have had one.
func (s *State) commanded() map[string]uint64 {
	in := map[string]uint64{}
	for i := range s.Settings.Models {
		switch m := &s.Settings.Models[i]; {
		case s.changedSinceRestore(m):
			in[m.Name] = s.SetIn[ModelSetting+m.Name]
		case s.Restoration.Commanded[m.Name] > 0:
			in[m.Name] = s.Restoration.Commanded[m.Name]
		}
	}
	return in
}

// laterRollbacks returns the versions that an informant has taken back since the backup. An arm keeps its shoppers if only one of its steps
// is rolled back. So one that is taken back already counts only if it has since been ended, or has given way to an earlier version.
func (s *Settings) laterRollbacks(left *legacy) []catalog.ModelID {
	return slices.DeleteFunc(slices.Clone(left.TakenBack), func(id catalog.ModelID) bool {
		m := s.Keeps(id.Model)
		isKnown := m != nil && slices.Contains(m.AllTakenBack(), id.Version)
		return isKnown && !slices.Contains(left.Ended, id) && !m.GoesBackFrom(id.Version, left.Aims[id.Model])
	})
}

// repeatRollbacks has a restore aim for an informant's weights, in each model whose backup wants a version that was rolled back since.
// A command that was given after the informant's version is the later word. seen has what the informant knows of its versions' machines.
func (s *State) repeatRollbacks(d *Draft, told *uplink.Used, ids []catalog.ModelID, aims map[string]map[string]int, seen []Sighting) {
	for _, id := range ids {
		m, to := d.Settings().Keeps(id.Model), aims[id.Model]
		if m == nil || m.Aims()[id.Version] <= to[id.Version] || !s.mayTake(m, to) || s.Restoration.Commanded[m.Name] > told.Version {
			continue
		}
		if to == nil {
			to = weightsWithout(m, id.Version, told.Limits.Running)
		}
		if to == nil {
			d.Note("the backup wants %v: roll it back again if it must not serve", id)
			continue
		}
		for _, version := range sets.Sorted(to) {
			x := Sighting{ModelID: catalog.ModelID{Model: id.Model, Version: version}}
			if i := slices.IndexFunc(seen, func(y Sighting) bool { return y.ModelID == x.ModelID }); i >= 0 {
				x = seen[i]
			}
			if v := m.Version(version); v != nil && d.Base.Dormant(m, v) {
				d.GiveSlot(m, version)
			}
			d.ListRunning([]Sighting{x})
		}
		m = d.EditModel(m.Name)
		m.Hold(max(1, d.Base.ModelRating(m)), d.Settings().TrafficOf(m).DemandQPS)
		m.ReturnTo(to, id.Version, s.Restoration.Unheard || len(d.Base.VersionRating(m.Version(id.Version)).Healthy) == 0)
		d.Note("%v stays rolled back, though the backup wants it", id)
	}
}
