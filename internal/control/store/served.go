package store

import (
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/configs"
	"larkspur/internal/serve/uplink"
)

// Any version to which a backup gives no shoppers may have been made a shadow since, and neither the cloud nor a worker can tell.
// So after a restore, such a version answers callers only if the backup or an informant shows that it has done so before.
//
//   - A listed model keeps every other version apart, as it does a former shadow, until a command gives that version shoppers.
//   - An open model takes no machine of any other. That ends if the registrars confirm that the cluster has never listed its versions.
//   - Models that share machines can have no shadow, and need neither rule.

// maxServed bounds the versions of an open model that are remembered.
const maxServed = 16

// served is what a cluster knows of versions that have answered callers, beyond its own weights. It is never changed in place.
type served struct {
	// Versions are those of an open model, and those that informants have told a restore of. The default model's have no Model.
	Versions []catalog.ModelID `json:"versions,omitempty"`
	// Only says that an open model takes no others. MayReopen says that the registrars' confirmation ends that.
	Only      bool `json:"only,omitempty"`
	MayReopen bool `json:"may_reopen,omitempty"`
}

// servedID returns the name that a version of a model has in served.Versions.
func (s *Settings) servedID(m *Model, version string) catalog.ModelID {
	if m.Name == s.Models[0].Name {
		return catalog.ModelID{Version: version}
	}
	return catalog.ModelID{Model: m.Name, Version: version}
}

// hasServed reports whether a version that has no weight after a restore may answer callers.
func (s *Settings) hasServed(m *Model, version string) bool {
	return s.SharesMachines || slices.Contains(s.Served.Versions, s.servedID(m, version))
}

// onlyServed returns the versions whose machines an open model takes, or nil if it takes any.
func (s *Settings) onlyServed() []string {
	if !s.Served.Only || !s.Models[0].Open() {
		return nil
	}
	versions := []string{s.Catalog.First().Version}
	for _, id := range s.Served.Versions {
		versions = append(versions, id.Version)
	}
	return versions
}

// NoteOpenVersions writes into a draft the versions that an open model's machines run, so that a restore takes them again.
func (d *Draft) NoteOpenVersions(running []string) {
	for _, version := range running {
		s, id := d.Settings(), catalog.ModelID{Version: version}
		if s.Served.Only || version == s.Catalog.First().Version || slices.Contains(s.Served.Versions, id) {
			continue
		}
		// Those that run are never forgotten, or each round would save them anew.
		known := s.Served.Versions
		if len(known) >= maxServed {
			known = slices.DeleteFunc(slices.Clone(known), func(old catalog.ModelID) bool { return !slices.Contains(running, old.Version) })
		}
		if len(known) < maxServed {
			d.EditSettings().Served.Versions = append(slices.Clip(known), id)
			d.Note("machines run version %s", version)
		}
	}
}

// ForgetServed drops what no restore needs any longer, once the models are listed and the latest restore has found what runs.
func (d *Draft) ForgetServed() {
	if s := d.Settings(); len(s.Served.Versions) > 0 && !s.Models[0].Open() && !d.Base.Gathering && !d.Base.Rebuilding && !d.Empty() {
		d.EditSettings().Served = served{}
	}
}

// doubtUnweighted begins both rules in the draft of a restore.
func (d *Draft) doubtUnweighted() {
	s := d.Settings()
	switch {
	case len(s.Models) == 0 || s.SharesMachines:
	case s.Models[0].Open() && s.Served.Only: // an earlier restore is still in doubt
		d.EditSettings().Served.MayReopen = false
	case s.Models[0].Open():
		known := slices.Clone(s.Served.Versions)
		for _, version := range configs.Saved(s.Models[0].Versions[0].Configs).Versions() { // all that an earlier release kept of them
			if id := (catalog.ModelID{Version: version}); !slices.Contains(known, id) {
				known = append(known, id)
			}
		}
		d.EditSettings().Served = served{Versions: known, Only: true, MayReopen: true}
	default:
		d.EditSettings().Served = served{}
		for _, m := range s.Models {
			for _, v := range m.Versions {
				if v.Weight == 0 && m.Aims()[v.Version] == 0 {
					d.EditModel(m.Name).Version(v.Version).WasShadow = true
				}
			}
		}
	}
}

// reopen has an open model take any version again, in a draft that the registrars have confirmed, unless a shadow may still run.
func (d *Draft) reopen() {
	if was := d.Settings().Served; was.MayReopen {
		d.EditSettings().Served = served{Versions: was.Versions}
	}
}

// mayHaveShadows reports whether the cluster lists its versions, or may have done so before a restore.
func (s *Settings) mayHaveShadows() bool {
	return len(s.Models) > 0 && (!s.Models[0].Open() || s.Served.Only)
}

// openVersions returns those that an open model has served.
func (s *Settings) openVersions() []catalog.ModelID {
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
				running = append(running, uplink.Running{ModelID: catalog.ModelID{Model: m.Name, Version: v.Version}, Weight: v.Weight})
			}
		}
	}
	return running
}

// keepServed lets the versions answer callers that an informant shows to have done so. Its shadows are kept apart again, even if an
// earlier informant had them serve.
func (s *State) keepServed(d *Draft, running []uplink.Running, left *legacy) {
	ids := slices.Clone(left.Served)
	for _, v := range running {
		if v.Weight > 0 && v.Version != "" {
			ids = append(ids, v.ModelID)
		}
	}
	if left.MayHaveShadows && d.Settings().Models[0].Open() {
		d.EditSettings().Served.Only, d.EditSettings().Served.MayReopen = true, false
	}
	for _, id := range ids {
		s.setServed(d, id, true)
	}
	for _, id := range left.Apart {
		s.setServed(d, id, false)
	}
}

// setServed writes into a draft whether a version may answer callers without a weight. It leaves alone a model that a command has
// changed since the restore.
func (s *State) setServed(d *Draft, id catalog.ModelID, may bool) {
	settings := d.Settings()
	m := settings.Keeps(id.Model)
	if id.Model == "" {
		m = &settings.Models[0]
	}
	if m == nil || settings.SharesMachines || s.SetIn[ModelSetting+m.Name] > s.Restored {
		return
	}
	switch v, key := m.Version(id.Version), settings.servedID(m, id.Version); {
	case v != nil && !may && v.Weight > 0 && m.Aims()[v.Version] == 0: // an earlier informant gave it that weight
		m = d.EditModel(m.Name)
		m.ReachGoals()
		m.Version(id.Version).WasShadow = true
	case v != nil && (v.Weight > 0 || v.WasShadow != may):
		return
	case v != nil:
		d.EditModel(m.Name).Version(id.Version).WasShadow = !may
	case settings.hasServed(m, id.Version) == may:
		return
	case may:
		d.EditSettings().Served.Versions = append(slices.Clip(settings.Served.Versions), key)
	default:
		d.EditSettings().Served.Versions = slices.DeleteFunc(slices.Clone(settings.Served.Versions), func(x catalog.ModelID) bool { return x == key })
	}
	if may {
		d.Note("%s/%s has had shoppers since the backup", m.Name, id.Version)
	} else {
		d.Note("%v was a shadow, and stands in for no other version", id)
	}
}
