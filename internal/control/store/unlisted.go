package store

import (
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/control/configs"
)

// A version leaves the list of models when it is retired, and when no rollback can reach it any longer. A rollout can still bring it
// back, after its files or the start command have been edited for later versions. So the settings keep its digests meanwhile.
// They also keep those that a restore hears of before it has listed their versions.

const (
	// maxUnlistedConfigs bounds Settings.UnlistedConfigs. Each takes about 100 bytes of a snapshot for each type of machine.
	maxUnlistedConfigs = 4096
	// maxToldConfigs bounds those in a legacy, which goes out with every version.
	maxToldConfigs = 32
)

// unlistedConfigs has the digests of one version.
type unlistedConfigs struct {
	catalog.ModelID
	Configs configs.Saved `json:"configs"`
}

func (u *unlistedConfigs) name() string { return u.String() }

func (s *Settings) indexOfUnlisted(id catalog.ModelID) int {
	return slices.IndexFunc(s.UnlistedConfigs, func(u unlistedConfigs) bool { return u.ModelID == id })
}

// takeUnlisted removes a version's entry, and returns its digests. They are nil if it has none.
func (s *Settings) takeUnlisted(id catalog.ModelID) (kept configs.Saved) {
	if i := s.indexOfUnlisted(id); i >= 0 {
		kept = s.UnlistedConfigs[i].Configs
		s.UnlistedConfigs = slices.Delete(slices.Clone(s.UnlistedConfigs), i, i+1)
	}
	return kept
}

// addUnlisted gives a version an entry, and forgets the oldest if there are too many.
func (s *Settings) addUnlisted(id catalog.ModelID, digests configs.Saved) {
	all := append(slices.Clip(s.UnlistedConfigs), unlistedConfigs{id, digests})
	s.UnlistedConfigs = all[max(0, len(all)-maxUnlistedConfigs):]
}

// RememberConfigs keeps the digests of each of a model's versions that was has, and that is lacks.
func (s *Settings) RememberConfigs(model string, was, is configs.Saved) {
	stay := is.Versions()
	for _, version := range was.Versions() {
		if id := (catalog.ModelID{Model: model, Version: version}); !slices.Contains(stay, version) {
			s.addUnlisted(id, was.Only(version).YieldTo(version, s.takeUnlisted(id)))
		}
	}
}

// RecallConfigs gives a listed version the digests that were kept for it, if there are any.
func (d *Draft) RecallConfigs(id catalog.ModelID) {
	m, v := d.Settings().configHolder(id)
	if m == nil {
		return
	}
	for _, name := range append([]string{m.Name}, m.Aliases...) {
		if kept := (catalog.ModelID{Model: name, Version: id.Version}); d.Settings().indexOfUnlisted(kept) >= 0 {
			d.SetConfigs(id, configs.Saved(v.Configs).YieldTo(id.Version, d.EditSettings().takeUnlisted(kept)))
			d.Note("%s keeps the configuration that it had before", id)
			return
		}
	}
}

// latestUnlistedConfigs returns those that a legacy tells of.
func (s *Settings) latestUnlistedConfigs() (latest config.ModelConfigs) {
	for _, u := range s.UnlistedConfigs[max(0, len(s.UnlistedConfigs)-maxToldConfigs):] {
		latest = latest.Add(u.Model, u.Configs)
	}
	return latest
}
