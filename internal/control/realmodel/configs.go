package realmodel

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"larkspur/internal/control/holdings"
	"larkspur/internal/control/store"
)

// maxConfigs bounds the digests that an open model keeps, so that its servers can go back to an earlier version. Each takes about
// 50 bytes of a snapshot.
const maxConfigs = 64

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
		configs := holdings.Configs{s.Scope: holdings.Settle(store.SoleConfigs(v, s.Version), s.Scope, s.Digest)}
		maps.Copy(configs, v.Configs)
		forgetOldest(configs, soles)
		d.EditModel(m.Name).Version(v.Version).Configs = configs
		d.Note("%s keeps the configuration that it was first loaded with", s.ModelID)
	}
}

// forgetOldest keeps an open model's digests to maxConfigs, apart from those that machines have now. It takes the lowest version for
// the oldest, and 9 for lower than 10.
func forgetOldest(configs holdings.Configs, running []holdings.Sole) {
	versionOf := func(scope string) string { version, _, _ := strings.Cut(scope, " "); return version }
	byAge := func(a, b string) int { return cmp.Or(len(versionOf(a))-len(versionOf(b)), cmp.Compare(a, b)) }
	for _, scope := range slices.SortedFunc(maps.Keys(configs), byAge) {
		runs := slices.ContainsFunc(running, func(s holdings.Sole) bool { return s.Version == versionOf(scope) })
		if len(configs) > maxConfigs && !runs {
			delete(configs, scope)
		}
	}
}
