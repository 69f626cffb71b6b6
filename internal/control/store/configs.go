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
	d.EditModel(m.Name).Version(v.Version).Configs = all
}

func (s *Settings) configs() (all config.ModelConfigs) {
	s.EachVersion(func(m *Model, v *ModelVersion) { all = all.Add(m.Name, v.Configs) })
	return all
}

// keepConfigs notes an informant's digests. They wait in the restoration, since a version may be listed only later.
func (s *State) keepConfigs(d *Draft, heard config.ModelConfigs) {
	if len(heard) == 0 {
		return
	}
	r := s.EditRestoration(d)
	all := config.ModelConfigs{}
	maps.Copy(all, r.Configs)
	for model, told := range heard {
		for _, version := range configs.Saved(told).Versions() {
			all[model] = configs.Saved(all[model]).Replace(version, told)
		}
	}
	r.Configs = all
	d.Note("the versions keep the configurations that they had before the restore")
	s.ApplyHeardConfigs(d)
}

// ApplyHeardConfigs gives each version that a draft lists the digests which informants have told of.
func (s *State) ApplyHeardConfigs(d *Draft) {
	for _, model := range sets.Sorted(s.restorationIn(d).Configs) {
		told := configs.Saved(s.restorationIn(d).Configs[model])
		for _, version := range told.Versions() {
			id := catalog.ModelID{Model: model, Version: version}
			saved, listed := d.Settings().ConfigsOf(id)
			if !listed {
				continue
			}
			d.SetConfigs(id, saved.Replace(version, told))
			r := s.EditRestoration(d)
			r.Configs = maps.Clone(r.Configs)
			r.Configs[model] = configs.Saved(r.Configs[model]).Replace(version, nil)
			if len(r.Configs[model]) == 0 {
				delete(r.Configs, model)
			}
			if d.Empty() {
				d.Note("%s keeps the configuration that it had before the restore", id)
			}
		}
	}
}
