package controller

import (
	"fmt"
	"slices"
	"strings"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/configs"
	"larkspur/internal/control/holdings"
	"larkspur/internal/control/manifest"
	"larkspur/internal/control/store"
)

// A machine takes its start command from its own catalog, and never from the controllers'. So saving one changes no machine. The
// digests that machines report say which command they run, and this file compares that with a draft's.

// startedCopies returns the copies whose servers the workers have started. A copy of the leader has them as of its making.
func (l *leader) startedCopies() []holdings.Started {
	if l.holdings == nil {
		return l.started
	}
	return l.holdings.StartedCopies()
}

// checkStarts notes in a file's report the start commands that machines don't run yet. It refuses a new version while shared machines
// run another, since the version would keep that command for good.
func (l *leader) checkStarts(d *store.Draft) error {
	s, refusal := d.Settings(), error(nil)
	started := l.startedCopies()
	if len(started) == 0 {
		return nil
	}
	added, accepted := newVersion(d), acceptedStarts(s)
	for _, c := range started {
		t := otherStart(s, c, accepted)
		if t == nil {
			continue
		}
		family := c.Scope().Type
		field := "catalog.types." + family + ".start"
		if d.Report != nil && !slices.ContainsFunc(d.Report.Pending, func(p manifest.Difference) bool { return p.Field == field }) {
			d.Report.Pending = append(d.Report.Pending, manifest.Difference{Field: field, Live: "another, for " + c.String(), File: "[" + strings.Join(t.Start, ", ") + "]"})
		}
		if c.Shared && added != "" {
			refusal = fmt.Errorf("shared machines of type %s run another start command than the catalog's, and %s would keep theirs. "+
				"A worker with the new command refuses the versions that serve now. If it changes no score, start one such worker, run "+
				"'larkspur accept-config' for each version, and then restart the others. Otherwise keep the old command, and let it choose by {version}",
				family, added)
		}
	}
	return refusal
}

// otherStart returns a copy's type, if the copy is wanted and has been started with neither that type's command nor an accepted one.
func otherStart(s *store.Settings, c holdings.Started, accepted map[string]bool) *catalog.Type {
	hash := wire.ParseConfigDigest(c.Digest).Start
	if _, listed := s.ConfigsOf(c.ModelID); !listed || accepted[hash] {
		return nil
	}
	if m := s.Model(c.Model); !m.Open() && !m.WantsMachines(m.Version(c.Version)) {
		return nil
	}
	for _, t := range catalog.Retagged(s.TypesRunning(c.ModelID), "") {
		if t.Family() == c.Scope().Type && len(t.Start) > 0 && !slices.Contains(wire.StartHashes(t.Start, t.ModelURL), hash) {
			return &t
		}
	}
	return nil
}

// acceptedStarts returns the hashes of the start commands in the digests that the operator has accepted, for any listed version.
func acceptedStarts(s *store.Settings) map[string]bool {
	hashes := map[string]bool{}
	s.EachVersion(func(_ *store.Model, v *store.ModelVersion) {
		for _, digest := range configs.Saved(v.Configs).Accepted() {
			hashes[wire.ParseConfigDigest(digest).Start] = true
		}
	})
	return hashes
}

// newVersion returns the NAME/VERSION of some version that a draft lists for the first time, or nothing.
func newVersion(d *store.Draft) (added string) {
	was, listed := &d.Base.Settings, map[string]bool{}
	was.EachVersion(func(m *store.Model, v *store.ModelVersion) { listed[m.ID(v)] = true })
	d.Settings().EachVersion(func(m *store.Model, v *store.ModelVersion) {
		if id := m.ID(v); !listed[id] && !was.Remembers(catalog.ParseModelID(id)) {
			added = id
		}
	})
	return added
}
