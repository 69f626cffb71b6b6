package realmodel

import (
	"maps"
	"slices"
	"strings"

	"larkspur/internal/control/holdings"
	"larkspur/internal/control/store"
)

// followSoleConfigs saves the configuration of each version whose machines aren't shared, as most of its first ones have it.
func (f *follower) followSoleConfigs(d *store.Draft) {
	soles := f.holdings.Soles()
	for _, s := range soles {
		m := d.Settings().Model(s.Model)
		if m == nil {
			continue
		}
		v := m.Version(s.Version)
		if m.Open() {
			v = &m.Versions[0]
		}
		if v == nil || v.Retired || v.Configs[s.Scope] != "" {
			continue
		}
		configs := holdings.Configs{s.Scope: s.Digest}
		maps.Copy(configs, v.Configs)
		if m.Open() { // it stands for every version that its servers go through, so it keeps only those that run
			maps.DeleteFunc(configs, func(scope, _ string) bool {
				return !slices.ContainsFunc(soles, func(s holdings.Sole) bool { return strings.HasPrefix(scope, s.Version+" ") })
			})
		}
		d.EditModel(m.Name).Version(v.Version).Configs = configs
		d.Note("%s keeps the configuration that it was first loaded with", s.ModelID)
	}
}
