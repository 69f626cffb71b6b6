package edits

import (
	"larkspur/internal/control/manifest"
	"larkspur/internal/control/store"
)

// setModelSettings gives each version the settings that the target has for it. Those of its tensors are fixed once machines may have loaded
// it, or two copies could answer differently under one name.
func (a *applier) setModelSettings(want *manifest.Model, m *store.Model) {
	for _, asked := range a.target.VersionsOf(want) {
		v := m.Version(asked.Name)
		switch {
		case v == nil || v.Settings == asked.ModelSettings:
		case v.Settings.Tensors() != asked.Tensors() && a.mayBeLoaded(m.Name, asked.Name):
			a.failf("%s is loaded with other values of per_row, per_query or repeat: they can change its scores, so new ones need a new version", m.ID(v))
		default:
			m = a.d.EditModel(m.Name)
			m.Version(asked.Name).Settings = asked.ModelSettings
			a.noteSet(store.ModelSetting+m.Name, "%s's settings set", m.ID(v))
		}
	}
}

// mayBeLoaded reports whether shared machines held a version, or were wanted to, before this apply.
func (a *applier) mayBeLoaded(model, version string) bool {
	m := a.d.Base.Settings.Model(model)
	return a.d.Base.Settings.SharesMachines && m != nil && m.Version(version) != nil && !a.d.Base.Dormant(m, m.Version(version))
}
