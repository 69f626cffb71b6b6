package holdings

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/wire"
)

// A version's first copy decides which configuration the version has. Its machine reports a digest, the leader saves that, and
// every later order names it. No copy serves until its order names the digest that it has.

// Configs has the digests of one version's configuration, by wire.Holdings.ConfigScope.
type Configs = map[string]string

// SetConfigs gives the tracker the digests that are saved, by version.
func (t *Tracker) SetConfigs(saved map[string]Configs) {
	if !maps.EqualFunc(saved, t.configs, maps.Equal) {
		t.configs = saved
		t.Touch()
	}
}

// UnsavedConfigs returns the digests that machines have reported, and that aren't saved, by version. Where machines differ, one
// whose copy already serves decides, as after a restore from an older backup.
func (t *Tracker) UnsavedConfigs() map[string]Configs {
	var reporters []string
	for name, m := range t.machines {
		for id := range m.report.Configs {
			if t.configs[id][m.report.ConfigScope] == "" {
				reporters = append(reporters, name)
				break
			}
		}
	}
	slices.Sort(reporters)
	unsaved := map[string]Configs{}
	for _, name := range reporters {
		report := &t.machines[name].report
		for id, digest := range report.Configs {
			if t.configs[id][report.ConfigScope] != "" {
				continue
			}
			if unsaved[id] == nil {
				unsaved[id] = Configs{}
			}
			serves := slices.ContainsFunc(report.Held, func(h wire.Model) bool { return h.String() == id })
			if serves || unsaved[id][report.ConfigScope] == "" {
				unsaved[id][report.ConfigScope] = digest
			}
		}
	}
	return unsaved
}

// Settle returns the digest to save for a scope that has none, given the version's saved ones and the digest of the scope's first
// copy. That copy may have read a file which has changed since another type's first copy did. So it must have the same digest as a type
// that runs the model in the same way, unless the operator has said that one of them has its own.
func Settle(saved Configs, scope, digest string) string {
	for _, other := range slices.Sorted(maps.Keys(saved)) {
		apart := strings.HasSuffix(scope, wire.OwnScope) || strings.HasSuffix(other, wire.OwnScope)
		if !apart && wire.RuntimeOf(saved[other]) == wire.RuntimeOf(digest) {
			return saved[other]
		}
	}
	return digest
}

// configOn returns the wire.Wanted.Config and ConfigSaved of a machine's copy. Where a model's versions share a configuration, a
// new one must have that of a version in service, even on a machine that doesn't hold that. Otherwise there would be no way back.
func (t *Tracker) configOn(m *machine, v *version) (digest string, saved bool) {
	scope := m.report.ConfigScope
	if own := t.configs[v.ID][scope]; own != "" || scope != wire.ModelScope {
		return own, own != ""
	}
	for id, other := range t.versions {
		if other.Model == v.Model && t.configs[id][scope] > digest && t.held(id) { // the greatest, so that each round picks the same
			digest = t.configs[id][scope]
		}
	}
	return digest, false
}

// Sole is the version on a machine that isn't shared, with its configuration.
type Sole struct {
	catalog.ModelID
	wire.SoleConfig
}

func (t *Tracker) setSole(m *machine, s Sole) {
	if m.sole.Digest != "" {
		t.soles[m.sole]--
		if t.soles[m.sole] == 0 {
			delete(t.soles, m.sole)
		}
	}
	m.sole = s
	if s.Digest != "" {
		t.soles[s]++
	}
}

// Soles returns the configurations that such machines have, with the most common first.
func (t *Tracker) Soles() []Sole {
	return slices.SortedFunc(maps.Keys(t.soles), func(a, b Sole) int {
		return cmp.Or(t.soles[b]-t.soles[a], cmp.Compare(a.Model, b.Model), cmp.Compare(a.Scope, b.Scope), cmp.Compare(a.Digest, b.Digest))
	})
}
