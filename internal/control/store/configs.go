package store

import (
	"maps"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/configs"
)

// The digests of a version's configuration are a fact: callers have had answers under them, so a restore must not forget them.
// Every informant tells all that it knows, and those replace the backup's.

// ConfigSetting, followed by NAME/VERSION, names the operator's word on that version's configuration.
const ConfigSetting = "configuration of "

// configHolder returns the entry that has a version's digests, or nil. An open model's only entry has those of every version that
// its servers go through.
func (s *Settings) configHolder(id catalog.ModelID) (*Model, *ModelVersion) {
	m := s.Model(id.Model)
	if m == nil {
		return nil, nil
	}
	v := m.Version(id.Version)
	if m.Open() {
		v = &m.Versions[0]
	}
	if v == nil || v.Retired {
		return nil, nil
	}
	return m, v
}

// ConfigsOf returns the digests that are saved for a version, and perhaps others', and reports whether the settings list it.
func (s *Settings) ConfigsOf(id catalog.ModelID) (_ configs.Saved, listed bool) {
	if _, v := s.configHolder(id); v != nil {
		return v.Configs, true
	}
	return nil, false
}

// ConfigsOfModel returns those of all of a listed model's versions.
func (s *Settings) ConfigsOfModel(name string) configs.Saved {
	all := configs.Saved{}
	for _, v := range s.Model(name).Versions {
		maps.Copy(all, v.Configs)
	}
	return all
}

// TypesRunning returns the types that a listed version may run on.
func (s *Settings) TypesRunning(id catalog.ModelID) []catalog.Type {
	_, v := s.configHolder(id)
	return s.Catalog.TypesOf(s.PoolTag(v.Tag))
}

// SetConfigs replaces what ConfigsOf returns for a listed version.
func (d *Draft) SetConfigs(id catalog.ModelID, all configs.Saved) {
	m, v := d.Settings().configHolder(id)
	d.EditSettings().RememberConfigs(m.Name, v.Configs, all)
	d.EditModel(m.Name).Version(v.Version).Configs = all
}

func (s *Settings) configs() (all config.ModelConfigs) {
	s.EachVersion(func(m *Model, v *ModelVersion) { all = all.Add(m.Name, v.Configs) })
	return all
}

// keepConfigs takes over an informant's digests, of its unlisted versions and of its listed ones.
func (d *Draft) keepConfigs(unlisted, listed config.ModelConfigs) {
	if len(unlisted)+len(listed) > 0 {
		d.hearConfigs(unlisted)
		d.hearConfigs(listed)
		d.Note("the versions keep the configurations that they had before the restore")
	}
}

// noteForgotten marks a version that has had digests, unless the settings have them.
func (s *Settings) noteForgotten(id catalog.ModelID) {
	i := s.indexOfUnlisted(id)
	if i < 0 || len(s.UnlistedConfigs[i].Configs) == 0 {
		u := s.takeUnlisted(id)
		u.Configs = configs.Forgotten(id.Version)
		s.addUnlisted(u)
	}
}

func (d *Draft) hearConfigs(heard config.ModelConfigs) {
	for _, model := range sets.Sorted(heard) {
		told := configs.Saved(heard[model])
		for _, version := range told.Versions() {
			id := catalog.ModelID{Model: model, Version: version}
			s := d.EditSettings()
			if told.IsForgotten(version) {
				s.noteForgotten(id)
				continue
			}
			earlier := s.takeUnlisted(id)
			if saved, listed := s.ConfigsOf(id); listed {
				d.SetConfigs(id, saved.YieldTo(version, earlier.Configs).YieldTo(version, told))
			} else {
				earlier.Configs = earlier.Configs.YieldTo(version, told)
				s.addUnlisted(earlier)
			}
		}
	}
}
