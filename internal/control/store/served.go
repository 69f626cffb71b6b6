package store

import (
	"slices"
	"strings"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/configs"
	"larkspur/internal/control/rollout"
	"larkspur/internal/serve/uplink"
)

// Any version to which a backup gives no shoppers may have been made a shadow since, and neither the cloud nor a worker can tell.
// So after a restore, such a version answers callers only if the backup or an informant shows that it has done so before.
// One that had proved itself in the backup also does once the registrars have confirmed the restore, and none has called it a shadow.
//
//   - A listed model keeps every other version apart, as it does a former shadow, until a command gives that version shoppers.
//   - An open model takes no machine of any other. That ends if the registrars confirm that the cluster has never listed its versions.
//   - Models that share machines can have no shadow, and need neither rule.

// maxServed bounds the versions of an open model that are remembered.
const maxServed = 16

// served has the versions that have answered the callers of an open model, which has no weights to show that. It is never changed in place.
type served struct {
	Versions []string `json:"versions,omitempty"`
	// Only says that the model takes no others. MayReopen says that the registrars' confirmation ends that.
	Only      bool `json:"only,omitempty"`
	MayReopen bool `json:"may_reopen,omitempty"`
}

// onlyServed returns the versions whose machines an open model takes, or nil if it takes any.
func (s *Settings) onlyServed() []string {
	if !s.Served.Only || !s.Models[0].Open() {
		return nil
	}
	return append([]string{s.Catalog.First().Version}, s.Served.Versions...)
}

// NoteOpenVersions writes into a draft the versions that an open model's machines run, so that a restore takes them again.
func (d *Draft) NoteOpenVersions(running []string) {
	for _, version := range running {
		s := d.Settings()
		if s.Served.Only || version == s.Catalog.First().Version || slices.Contains(s.Served.Versions, version) {
			continue
		}
		// Those that run are never forgotten, or each round would save them anew.
		known := s.Served.Versions
		if len(known) >= maxServed {
			known = slices.DeleteFunc(slices.Clone(known), func(old string) bool { return !slices.Contains(running, old) })
		}
		if len(known) < maxServed {
			d.EditSettings().Served.Versions = append(slices.Clip(known), version)
			d.Note("machines run version %s", version)
		}
	}
}

// doubtUnweighted begins both rules in the draft of a restore. It returns the versions that could stand in for others until now.
func (d *Draft) doubtUnweighted() (proven []catalog.ModelID) {
	s := d.Settings()
	switch {
	case len(s.Models) == 0 || s.SharesMachines:
	case s.Models[0].Open() && s.Served.Only: // an earlier restore is still in doubt
		d.EditSettings().Served.MayReopen = false
	case s.Models[0].Open():
		withDigests := configs.Saved(s.Models[0].Versions[0].Configs).Versions() // all that an earlier release kept of them
		known := slices.Sorted(slices.Values(slices.Concat(s.Served.Versions, withDigests)))
		d.EditSettings().Served = served{Versions: slices.Compact(known), Only: true, MayReopen: true}
	default:
		d.EditSettings().Served = served{}
		for _, m := range s.Models {
			for _, v := range m.Versions {
				if v.Weight > 0 || m.Aims()[v.Version] > 0 {
					continue
				}
				if m.MayStandIn(&v) {
					proven = append(proven, catalog.ModelID{Model: m.Name, Version: v.Version})
				}
				d.EditModel(m.Name).Version(v.Version).WasShadow = true
			}
		}
	}
	return proven
}

// endDoubts is for a draft that the registrars have confirmed, so that every shadow is known. An open model takes any version again,
// unless a shadow may still run. A proven version that nobody has called a shadow stands in again.
func (s *State) endDoubts(d *Draft) {
	if was := d.Settings().Served; was.MayReopen {
		d.EditSettings().Served = served{Versions: was.Versions}
	}
	r := s.EditRestoration(d)
	for _, id := range r.Doubted {
		if m := d.Settings().Keeps(id.Model); m != nil && m.Version(id.Version) != nil {
			d.EditModel(m.Name).Version(id.Version).WasShadow = false
		}
	}
	r.Doubted = nil
}

// mayHaveShadows reports whether the cluster lists its versions, or may have done so before a restore.
func (s *Settings) mayHaveShadows() bool {
	return len(s.Models) > 0 && (!s.Models[0].Open() || s.Served.Only)
}

// openVersions returns those that an open model has served.
func (s *Settings) openVersions() []string {
	if len(s.Models) == 0 || !s.Models[0].Open() {
		return nil
	}
	return s.Served.Versions
}

// weighted returns the versions that have shoppers, for a keepsake.
func (s *Settings) weighted() (running []uplink.Running) {
	for _, m := range s.Models {
		for _, v := range m.Versions {
			if v.Weight > 0 && !m.Open() && !s.SharesMachines {
				running = append(running, uplink.Running{ModelID: catalog.ModelID{Model: m.Name, Version: v.Version}, Weight: v.Weight, Features: new(m.FeaturesOf(&v))})
			}
		}
	}
	return running
}

// keepServed lets the versions answer callers that an informant shows to have done so. Its shadows are kept apart again, even if an
// earlier informant had them serve. Its versions must have been listed.
func (s *State) keepServed(d *Draft, running []uplink.Running, left *legacy) {
	if left.MayHaveShadows && d.Settings().Models[0].Open() {
		d.EditSettings().Served.Only, d.EditSettings().Served.MayReopen = true, false
	}
	for _, version := range left.Served {
		s.setServed(d, &d.Settings().Models[0], version, true)
	}
	for _, v := range running {
		if v.Weight > 0 && v.Version != "" {
			s.setServed(d, d.Settings().Keeps(v.Model), v.Version, true)
		}
	}
	for _, id := range left.Apart {
		if i := slices.Index(s.restorationIn(d).Doubted, id); i >= 0 {
			s.EditRestoration(d).Doubted = slices.Delete(slices.Clone(s.restorationIn(d).Doubted), i, i+1)
			d.Note("%v has been a shadow since the backup", id)
		}
		s.setServed(d, d.Settings().Keeps(id.Model), id.Version, false)
	}
}

// setServed writes into a draft whether a version may answer callers, though the backup gives it no weight. The model may be nil.
func (s *State) setServed(d *Draft, m *Model, version string, may bool) {
	if m == nil || s.OverrulesInformants(m) {
		return
	}
	switch v, known := m.Version(version), d.Settings().Served.Versions; {
	case m.Open() && slices.Contains(known, version) == may:
		return
	case m.Open() && may:
		d.EditSettings().Served.Versions = append(slices.Clip(known), version)
	case m.Open():
		d.EditSettings().Served.Versions = slices.DeleteFunc(slices.Clone(known), func(x string) bool { return x == version })
	case v == nil || v.WasShadow != may || (!may && m.Aims()[version] > 0):
		return
	default:
		m = d.EditModel(m.Name)
		if v.Weight > 0 { // which an earlier informant gave it
			m.ReachGoals()
		}
		m.Version(version).WasShadow = !may
	}
	if may {
		d.Note("%s/%s has had shoppers since the backup", m.Name, version)
	} else {
		d.Note("%s/%s was a shadow, and stands in for no other version", m.Name, version)
	}
}

// changedSinceRestore reports whether a command has changed a model's versions since the restore.
func (s *State) changedSinceRestore(m *Model) bool { return s.SetIn[ModelSetting+m.Name] > s.Restored }

// NoteChosen records that a command since a restore has said which versions are to serve, in each model whose versions a draft sets.
// A later rollback then doesn't erase that word.
func (s *State) NoteChosen(d *Draft) {
	for _, setting := range d.Change.Set {
		if model, isModel := strings.CutPrefix(setting, ModelSetting); isModel && s.Restored > 0 {
			d.Change.Set = append(d.Change.Set, chosenSetting+model)
		}
	}
}

// OverrulesInformants reports whether a command since the restore has said which versions are to serve. A rollback says only which one is not to.
func (s *State) OverrulesInformants(m *Model) bool {
	isRolledBack := m.Rollout.Phase == rollout.RollingBack || m.Rollout.Phase == rollout.RolledBack
	return s.changedSinceRestore(m) && (!isRolledBack || s.SetIn[chosenSetting+m.Name] > s.Restored)
}

// mayTake reports whether a model may take an informant's weights, and undo no command that was given since the restore.
func (s *State) mayTake(m *Model, weights map[string]int) bool {
	return !s.changedSinceRestore(m) || (!s.OverrulesInformants(m) && !m.Revives(weights))
}
