package store

import (
	"slices"
	"strings"

	"larkspur/internal/base/catalog"
)

// The cluster's first model version has no tag. Unless its machines are told its name, they run the one that their own catalog describes.

// loadsByName reports whether a version is known to have been loaded by its saved name. Its machines must then be told that name, since
// their own catalog may describe a later version by now.
func (s *Settings) loadsByName(m *Model, v *ModelVersion, t *catalog.Type) bool {
	picksVersion := t != nil && strings.Contains(strings.Join(t.Start, " ")+t.ModelURL, catalog.VersionPlace)
	isDescribed := s.Catalog.Version == v.Version && s.Catalog.First().Model == m.Name
	return s.RealModel && (picksVersion || isDescribed)
}

// RenameFirstVersion mends a state of an earlier format. Those releases saved a real model's first version as 1, whichever the
// catalog had their machines load. Machines now name the one that they load, and dispatchers would turn them all away.
func (d *Draft) RenameFirstVersion() {
	const misnamedUntil = 6
	s, saved := d.Settings(), catalog.FirstModel.Version
	m, loaded := s.Model(""), s.Catalog.First().Version
	if d.Base.format > misnamedUntil || !s.RealModel || s.SharesMachines || m == nil || m.Version(loaded) != nil {
		return
	}
	i := slices.IndexFunc(m.Versions, func(v ModelVersion) bool { return v.Version == saved && v.Tag == "" && !v.Profiled })
	if i < 0 {
		return
	}
	d.SetLayout(m, loaded, LayoutOf(d.Membership(), m, &m.Versions[i]))
	m = d.EditModel(m.Name)
	for _, name := range []*string{&m.Versions[i].Version, &m.Rollout.Version, &m.Control} {
		if *name == saved {
			*name = loaded
		}
	}
	d.Note("%s/%s is called %[1]s/%[3]s, which is what its machines load", m.Name, saved, loaded)
}
