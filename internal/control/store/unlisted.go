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
	// maxToldConfigs bounds those in a legacy, which goes out with every version. It only names the others, which then need
	// the operator's word to return after a restore.
	maxToldConfigs = 32
)

// unlistedConfigs has what is kept of one version.
type unlistedConfigs struct {
	catalog.ModelID
	Configs configs.Saved `json:"configs"`
	// Own is nil unless the version was on shared machines. An earlier release kept none, and no informant tells of it. See own.go.
	Own *own `json:"own,omitempty"`
}

func (u *unlistedConfigs) name() string { return u.String() }

func (s *Settings) indexOfUnlisted(id catalog.ModelID) int {
	return slices.IndexFunc(s.UnlistedConfigs, func(u unlistedConfigs) bool { return u.ModelID == id })
}

// takeUnlisted removes a version's entry, and returns it. It has only the ID if there was none.
func (s *Settings) takeUnlisted(id catalog.ModelID) unlistedConfigs {
	kept := unlistedConfigs{ModelID: id}
	if i := s.indexOfUnlisted(id); i >= 0 {
		kept = s.UnlistedConfigs[i]
		s.UnlistedConfigs = slices.Delete(slices.Clone(s.UnlistedConfigs), i, i+1)
	}
	return kept
}

// addUnlisted gives a version an entry, and forgets the oldest if there are too many.
func (s *Settings) addUnlisted(u unlistedConfigs) {
	all := append(slices.Clip(s.UnlistedConfigs), u)
	s.UnlistedConfigs = all[max(0, len(all)-maxUnlistedConfigs):]
}

// RememberConfigs keeps the digests of each of a model's versions that was has, and that is lacks.
func (s *Settings) RememberConfigs(model string, was, is configs.Saved) {
	stay := is.Versions()
	for _, version := range was.Versions() {
		if id := (catalog.ModelID{Model: model, Version: version}); !slices.Contains(stay, version) {
			u := s.takeUnlisted(id)
			u.Configs = was.Only(version).YieldTo(version, u.Configs)
			s.addUnlisted(u)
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
		kept := catalog.ModelID{Model: name, Version: id.Version}
		if i := d.Settings().indexOfUnlisted(kept); i >= 0 && len(d.Settings().UnlistedConfigs[i].Configs) > 0 {
			d.SetConfigs(id, configs.Saved(v.Configs).YieldTo(id.Version, d.EditSettings().takeUnlisted(kept).Configs))
			d.Note("%s keeps the configuration that it had before", id)
			return
		}
	}
}

// latestUnlistedConfigs returns those that a legacy tells of.
func (s *Settings) latestUnlistedConfigs() (latest config.ModelConfigs) {
	for i, told := len(s.UnlistedConfigs)-1, 0; i >= 0; i-- {
		switch u := &s.UnlistedConfigs[i]; {
		case len(u.Configs) == 0:
		case told < maxToldConfigs && !u.Configs.IsForgotten(u.Version):
			latest, told = latest.Add(u.Model, u.Configs), told+1
		default:
			latest = latest.Add(u.Model, configs.Forgotten(u.Version))
		}
	}
	return latest
}
