package controller

import (
	"cmp"
	"maps"
	"slices"

	"larkspur/internal/control/holdings"
	"larkspur/internal/control/store"
)

// followConfigs saves the configuration that each version was first loaded with. Orders name only those that are saved already,
// since a draft may be thrown away.
func (l *leader) followConfigs(d *store.Draft) {
	saved := map[string]holdings.Configs{}
	d.Base.Settings.EachVersion(func(_ *store.Model, v *store.ModelVersion) {
		if len(v.Configs) > 0 {
			saved[v.Tag] = v.Configs
		}
	})
	l.holdings.SetConfigs(saved)
	unsaved := l.holdings.UnsavedConfigs()
	d.Settings().EachVersion(func(m *store.Model, v *store.ModelVersion) {
		if reported := unsaved[v.Tag]; reported != nil && !v.Retired {
			all := holdings.Configs{}
			maps.Copy(all, v.Configs)
			for _, scope := range slices.Sorted(maps.Keys(reported)) {
				all[scope] = cmp.Or(all[scope], holdings.Settle(all, scope, reported[scope]))
			}
			d.EditModel(m.Name).Version(v.Version).Configs = all
			d.Note("%s keeps the configuration that it was first loaded with", v.Tag)
		}
	})
}
