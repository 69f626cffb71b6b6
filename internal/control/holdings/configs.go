package holdings

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/sets"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/configs"
)

// Each machine reports the digest of its versions' configurations. The leader saves those that package configs admits, and orders
// name them. No copy serves until its order names the digest that it has.

// SetConfigs gives the tracker the digests that are saved, by NAME/VERSION.
func (t *Tracker) SetConfigs(saved map[string]configs.Saved) {
	if !maps.EqualFunc(saved, t.configs, maps.Equal) {
		t.configs = saved
		t.Touch()
	}
}

// configOn returns the wire.Wanted.Config and ConfigSaved of a machine's copy. Where a model's versions share a configuration, a
// new one must have that of a version in service, even on a machine that doesn't hold that. Otherwise there would be no way back.
func (t *Tracker) configOn(m *machine, v *version) (digests wire.Digests, saved bool) {
	scope, version := m.report.ConfigScope, catalog.ParseModelID(v.ID).Version
	if own := t.configs[v.ID][wire.ConfigKey(version, scope)]; own != "" || !wire.ParseConfigScope(scope).Numbered {
		return own, own != ""
	}
	if own := t.configs[v.ID].Numbered(); len(own) > 0 {
		return digests.With(own...), false
	}
	for id, other := range t.versions {
		if other.Model == v.Model && len(t.configs[id]) > 0 && t.held(id) {
			digests = digests.With(t.configs[id].Numbered()...)
		}
	}
	return digests, false
}

// setSole notes the configuration of a machine that isn't shared, or with the zero value, that it has none.
func (t *Tracker) setSole(m *machine, c configs.Copy) {
	if m.sole.Digest != "" {
		t.soles[m.sole]--
		if t.soles[m.sole] == 0 {
			delete(t.soles, m.sole)
		}
	}
	m.sole = c
	if c.Digest != "" {
		t.soles[c]++
	}
}

// refusal is the digest that a shared machine's copy was refused for.
type refusal struct {
	digest string
	at     time.Duration // when it was last reported
}

// refusalMemory is how long a refusal is remembered once its machine no longer reports it. A machine reports a failure only while its
// order lists the version, and a rollout that the failure has rolled back must leave the operator time to read the digest.
const refusalMemory = 10 * time.Minute

// noteRefusals follows a machine's report. A load of the version ends its refusal.
func (m *machine) noteRefusals(h *wire.Holdings, now time.Duration) {
	for _, f := range slices.Concat(m.report.Failed, h.Failed) {
		if f.OtherConfig == "" {
			continue
		}
		if m.refused == nil {
			m.refused = map[string]refusal{}
		}
		m.refused[f.String()] = refusal{f.OtherConfig, now}
	}
	maps.DeleteFunc(m.refused, func(id string, _ refusal) bool { return h.Configs[id] != "" })
}

// nowAdmits reports whether a machine's copy was refused for a digest that has been saved since. It can then be tried again at once.
func (t *Tracker) nowAdmits(m *machine, id string) bool {
	return slices.ContainsFunc(m.report.Failed, func(f wire.LoadFailure) bool {
		return f.OtherConfig != "" && f.String() == id && !f.Config.Has(f.OtherConfig) &&
			t.configs[id][wire.ConfigKey(f.Version, m.report.ConfigScope)].Has(f.OtherConfig)
	})
}

// UnsavedConfigs returns the configurations that machines have and that aren't saved. For each version, those that serve on a shared
// machine come first, and then the most common. savedOf returns a version's digests, and whether it is listed.
func (t *Tracker) UnsavedConfigs(savedOf func(catalog.ModelID) (configs.Saved, bool), now time.Duration) []configs.Report {
	found := map[configs.Copy]configs.Report{}
	add := func(c configs.Copy, machines int, serves bool) {
		if saved, listed := savedOf(c.ModelID); listed && !saved[c.Key].Has(c.Digest) {
			found[c] = configs.Report{Copy: c, Machines: found[c].Machines + machines, Serves: found[c].Serves || serves}
		}
	}
	for c, machines := range t.soles {
		add(c, machines, false)
	}
	addShared := func(m *machine, name, digest string) {
		id := catalog.ParseModelID(name)
		if key := wire.ConfigKey(id.Version, m.report.ConfigScope); !t.configs[name][key].Has(digest) {
			serves := slices.ContainsFunc(m.report.Held, func(h wire.Model) bool { return h.String() == name })
			add(configs.Copy{ModelID: id, Key: key, Digest: digest}, 1, serves)
		}
	}
	for _, m := range t.machines {
		for name, digest := range m.report.Configs {
			addShared(m, name, digest)
		}
		for name, r := range m.refused {
			if now < r.at+refusalMemory || slices.ContainsFunc(m.report.Failed, func(f wire.LoadFailure) bool { return f.OtherConfig == r.digest }) {
				addShared(m, name, r.digest)
			}
		}
	}
	return slices.SortedFunc(maps.Values(found), func(a, b configs.Report) int {
		return cmp.Or(cmp.Compare(a.Model, b.Model), cmp.Compare(a.Version, b.Version), sets.OneIf(b.Serves)-sets.OneIf(a.Serves),
			b.Machines-a.Machines, cmp.Compare(a.Key, b.Key), cmp.Compare(a.Digest, b.Digest))
	})
}

// Started is a copy whose server its worker has started.
type Started struct {
	configs.Copy
	Shared bool // its machine is
}

// StartedCopies returns each such copy once, however many machines have it.
func (t *Tracker) StartedCopies() []Started {
	found := map[Started]bool{}
	for c := range t.soles {
		found[Started{c, false}] = true
	}
	for _, m := range t.machines {
		for name, digest := range m.report.Configs {
			id := catalog.ParseModelID(name)
			found[Started{configs.Copy{ModelID: id, Key: wire.ConfigKey(id.Version, m.report.ConfigScope), Digest: digest}, true}] = true
		}
	}
	maps.DeleteFunc(found, func(c Started, _ bool) bool { return wire.ParseConfigDigest(c.Digest).Start == "" })
	return slices.SortedFunc(maps.Keys(found), func(a, b Started) int {
		return cmp.Or(cmp.Compare(a.Model, b.Model), cmp.Compare(a.Key, b.Key), cmp.Compare(a.Digest, b.Digest), sets.OneIf(a.Shared)-sets.OneIf(b.Shared))
	})
}

// RunsAlone reports whether a machine that isn't shared has reported a configuration for a version.
func (t *Tracker) RunsAlone(id catalog.ModelID) bool {
	for c := range t.soles {
		if c.ModelID == id {
			return true
		}
	}
	return false
}
