package store

import (
	"slices"
	"strings"

	"larkspur/internal/base/catalog"
)

// The cluster's first model version has no tag. Unless its machines are told its name, they run the one that their own catalog describes.
//
// Up to format 6, a real model's first version was saved as 1 if its server named none, whichever that catalog had it load.
// Machines now name the one that they load, and dispatchers would turn them all away.

// loadsByName reports whether a version is known to have been loaded by its saved name. Its machines must then be told that name, since
// their own catalog may describe a later version by now.
func (s *Settings) loadsByName(m *Model, v *ModelVersion, t *catalog.Type) bool {
	picksVersion := t != nil && strings.Contains(strings.Join(t.Start, " ")+t.ModelURL, catalog.VersionPlace)
	isDescribed := s.Catalog.Version == v.Version && s.Catalog.First().Model == m.Name
	return v.ByName || (s.RealModel && !v.Unconfirmed && (picksVersion || isDescribed))
}

// KeepFirstVersion has a real first version loaded by name, if the catalog describes it and the next one doesn't.
func (d *Draft) KeepFirstVersion(next *catalog.Catalog) {
	s := d.Settings()
	m, first := s.Model(""), s.Catalog.First()
	if !s.RealModel || s.SharesMachines || first == next.First() || m.Name != first.Model {
		return
	}
	if v := m.Version(first.Version); v != nil && v.Tag == "" && !v.Unconfirmed {
		d.EditModel(m.Name).Version(first.Version).ByName = true
	}
}

// DoubtFirstVersion marks a first version that an earlier format may have misnamed. The founding's catalog says what it loads. Any later
// one overwrote that with its own version, so then only a machine can say.
func (s *State) DoubtFirstVersion(d *Draft) {
	const misnamedUntil = 6
	settings := d.Settings()
	m := settings.Model("")
	if s.format > misnamedUntil || !settings.RealModel || settings.SharesMachines || m == nil {
		return
	}
	if v := m.Version(catalog.FirstModel.Version); v == nil || v.Tag != "" || v.Profiled {
		return
	}
	d.EditModel(m.Name).Version(catalog.FirstModel.Version).Unconfirmed = true
	if s.SetIn[CatalogSetting] == 0 && s.SetIn[AnySetting] == 0 {
		d.ConfirmFirstVersion(settings.Catalog.First().Version)
	}
}

// UnconfirmedVersion returns the first version while it may be misnamed, and otherwise nil.
func (s *Settings) UnconfirmedVersion() *ModelVersion {
	if m := s.Model(""); m != nil {
		if i := slices.IndexFunc(m.Versions, func(v ModelVersion) bool { return v.Unconfirmed }); i >= 0 {
			return &m.Versions[i]
		}
	}
	return nil
}

// ConfirmFirstVersion gives an unconfirmed version the name that its machines load. If that is another listed version, their catalog
// has moved on, and only the saved name is left.
func (d *Draft) ConfirmFirstVersion(loaded string) {
	m, v := d.Settings().Model(""), d.Settings().UnconfirmedVersion()
	if v == nil {
		return
	}
	saved := v.Version
	if m.Version(loaded) != nil {
		loaded = saved
	} else {
		d.SetLayout(m, loaded, LayoutOf(d.Membership(), m, v))
	}
	m = d.EditModel(m.Name)
	v = m.Version(saved)
	v.Unconfirmed = false
	for _, name := range []*string{&v.Version, &m.Rollout.Version, &m.Control} {
		if *name == saved {
			*name = loaded
		}
	}
	d.Note("the first version is %s, and its machines load it by that name", m.ID(v))
}
