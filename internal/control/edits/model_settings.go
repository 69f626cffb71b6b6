package edits

import (
	"cmp"
	"fmt"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/manifest"
	"larkspur/internal/control/store"
)

// listShared lists a version on shared machines, unless it is listed. One that returns has the settings that it had, and a new one
// those of its file. Without a size it has its earlier one, or that of the version with most weight.
func listShared(s *store.Settings, m *store.Model, e *RolloutEdit) error {
	if m.Version(e.Version) == nil {
		const advice = "roll it out by a file that has its per_row, per_query and repeat, if any ('larkspur export' prints one to edit)"
		id := catalog.ModelID{Model: m.Name, Version: e.Version}
		v := s.Returning(id)
		switch {
		case v.Settings.Known():
		case e.settings != nil:
			v.Settings = *e.settings
		case s.Remembers(id):
			return fmt.Errorf("%v has run before, and the cluster no longer knows its settings: %s", id, advice)
		case s.HasOwnSettings(m):
			return fmt.Errorf("%s's versions have settings of their own, and %v takes no other version's: %s", m.Name, id, advice)
		default:
			v.Settings = wire.ModelSettings{}
			if len(m.Versions) > 0 { // it changes no score
				v.Settings.SampleFile = m.Heaviest().Settings.SampleFile
			}
		}
		m.Versions = append(m.Versions, v)
	}
	v := m.Version(e.Version)
	v.MemoryGB = cmp.Or(e.MemoryGB, v.MemoryGB, m.Heaviest().MemoryGB)
	return nil
}

// setModelSettings gives each version the settings that the target has for it. Those of its tensors are fixed once shared machines have
// it listed, or it could answer differently under one name.
func (a *applier) setModelSettings(want *manifest.Model, m *store.Model) {
	for _, asked := range a.target.VersionsOf(want) {
		v := m.Version(asked.Name)
		switch {
		case v == nil || v.Settings == asked.ModelSettings:
		case v.Settings.Known() && v.Settings.Tensors() != asked.Tensors():
			a.failf("%s has %s, and the file gives it %s: they can change its scores, so new ones need a new version",
				m.ID(v), manifest.ShowTensors(v.Settings), manifest.ShowTensors(asked.ModelSettings))
		default:
			m = a.d.EditModel(m.Name)
			m.Version(asked.Name).Settings = asked.ModelSettings
			a.noteSet(store.ModelSetting+m.Name, "%s's settings set", m.ID(v))
		}
	}
}
