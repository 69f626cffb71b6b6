package controller

import (
	"cmp"
	"maps"
	"reflect"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
)

// The rules that steer, rate and measure a pool are written for a cluster with one model. A narrowed draft reads as such
// a cluster, with only one model's traffic and only some versions' types, so that the same rules serve for each in turn.
// Widening it again writes what they changed to that model and those versions.

// scope is what a draft has been narrowed to.
type scope struct {
	model string
	tags  []string
	// whole is the draft's base, settings, rating and membership from before.
	whole struct {
		base *Config
		change
	}
	// The rest is set only for a draft that is narrowed to one version.
	version string
	claim
}

// has reports whether a type is in the draft's scope.
func (d *draft) has(machineType string) bool {
	return d.scope == nil || slices.Contains(d.scope.tags, tagOf(machineType))
}

// narrowed returns the settings of a cluster that has only one model, and only the types with those tags.
func (s *Settings) narrowed(m *Model, tags ...string) Settings {
	outside := func(machineType string) bool { return !slices.Contains(tags, tagOf(machineType)) }
	n := *s
	n.setTraffic(s.TrafficOf(m))
	n.Models, n.Catalog, n.Speeds, n.Retiring = nil, s.Catalog.Only(tags...), maps.Clone(s.Speeds), slices.DeleteFunc(slices.Clone(s.Retiring), outside)
	n.Catalog.Features, n.Catalog.Bytes = m.Features, m.Bytes
	maps.DeleteFunc(n.Speeds, func(name string, _ float64) bool { return outside(name) })
	return n
}

// narrow makes the draft read as a cluster with those settings and that rating.
func (d *draft) narrow(in *scope, s Settings, r Rating) {
	in.whole.base, in.whole.change = d.base, d.change
	base := *d.base
	base.Settings, base.Rating = s, r
	d.scope, d.base, d.change.Rating = in, &base, nil
	if d.change.Settings != nil {
		d.change.Settings = &s // the rules ask whether the settings have changed
	}
}

// withModel calls edit with the draft narrowed to a model and some of its versions, and keeps what that changes in the settings.
// While no models are listed, m is nil and the draft stays as it is.
func (d *draft) withModel(m *Model, tags []string, edit func()) {
	if m == nil {
		edit()
		return
	}
	in, was := &scope{model: m.Name, tags: tags}, d.settings().narrowed(m, tags...)
	d.narrow(in, was, combine(m, func(v *ModelVersion) Rating { return d.base.VersionRating(m, v) }))
	edit()
	after := d.settings()
	d.widen()
	if reflect.DeepEqual(&was, after) {
		return
	}
	m = d.editModel(m.Name)
	s := d.editSettings()
	m.Features, m.Bytes = after.Catalog.Features, after.Catalog.Bytes
	if m.Traffic != nil {
		m.Traffic = after.traffic()
	} else {
		s.setTraffic(after.traffic())
		s.Catalog.Name, s.Pool = after.Catalog.Name, after.Pool
		s.Catalog.Features, s.Catalog.Bytes = m.Features, m.Bytes
		s.Catalog.DispatcherNetwork = after.Catalog.DispatcherNetwork
	}
	s.replaceTypes(tags, after)
}

// replaceTypes gives the settings another's types, speeds and retiring types, in place of those with the tags.
func (s *Settings) replaceTypes(tags []string, with *Settings) {
	inside := func(machineType string) bool { return slices.Contains(tags, tagOf(machineType)) }
	others := slices.DeleteFunc(slices.Clone(s.Catalog.Types), func(t catalog.Type) bool { return inside(t.Name) })
	s.Catalog.Types = append(others, with.Catalog.Types...)
	slices.SortStableFunc(s.Catalog.Types, func(a, b catalog.Type) int { return cmp.Compare(tagOf(a.Name), tagOf(b.Name)) })
	s.Retiring = append(slices.DeleteFunc(slices.Clone(s.Retiring), inside), with.Retiring...)
	speeds := map[string]float64{}
	maps.Copy(speeds, s.Speeds)
	maps.DeleteFunc(speeds, func(name string, _ float64) bool { return inside(name) })
	maps.Copy(speeds, with.Speeds)
	s.Speeds = speeds
}

// narrowToVersion makes the draft read as a cluster of one version, with its part of the model's demand, its allowance
// as the budget, and its own order of the dispatchers.
func (d *draft) narrowToVersion(m *Model, v *ModelVersion, c claim) {
	whole, in := d.settings(), &scope{model: m.Name, tags: []string{v.Tag}, version: v.Version, claim: c}
	s := whole.narrowed(m, v.Tag)
	s.Budget, s.DemandQPS = c.budget, whole.planned(m, v)
	membership := new(*d.membership().For(m.ID(v)))
	membership.Homes = renameHomes(membership.Homes, func(plain string) string { return catalog.Tagged(plain, v.Tag) })
	d.narrow(in, s, d.base.VersionRating(m, v))
	d.base.Membership = *membership
	if d.change.Membership != nil {
		d.change.Membership = new(*membership)
	}
}

// widenVersion ends narrowToVersion. It keeps the version's cells, and returns its new rating if it has one.
func (d *draft) widenVersion() *Rating {
	in, rating, membership := d.scope, d.change.Rating, d.membership()
	d.widen()
	m := d.settings().Model(in.model)
	layout := d.membership().Layouts[in.model+"/"+in.version]
	layout.Cells, layout.Homes = membership.Cells, renameHomes(membership.Homes, plainType)
	d.setLayout(m, in.version, layout)
	return rating
}

// renameHomes returns homes under other names of their types.
func renameHomes(homes config.Homes, name func(string) string) config.Homes {
	if len(homes) == 0 {
		return nil
	}
	out := config.Homes{}
	for machineType, cells := range homes {
		out[name(machineType)] = cells
	}
	return out
}

func (d *draft) widen() {
	whole := &d.scope.whole
	d.base, d.change.Settings, d.change.Rating, d.change.Membership = whole.base, whole.Settings, whole.Rating, whole.Membership
	d.change.Retired, d.scope = whole.Retired, nil
}

// setLayout saves a version's layout, under each name that its workers may declare.
func (d *draft) setLayout(m *Model, version string, layout config.Layout) {
	if old, ok := d.membership().Layouts[m.Name+"/"+version]; ok && reflect.DeepEqual(old, layout) {
		return
	}
	layouts := map[string]config.Layout{}
	maps.Copy(layouts, d.membership().Layouts)
	for _, name := range append([]string{m.Name}, m.Aliases...) {
		layouts[name+"/"+version] = layout
	}
	d.editMembership().Layouts = layouts
}

// combine returns a model's rating, from those of its versions.
func combine(m *Model, of func(*ModelVersion) Rating) Rating {
	var all Rating
	for i := range m.Versions {
		all.Add(of(&m.Versions[i]))
	}
	all.QPS = m.rating(of, func(r Rating) float64 { return r.QPS })
	all.UnreservedQPS = m.rating(of, func(r Rating) float64 { return r.UnreservedQPS })
	for i := range m.Versions {
		all.QPS += min(m.Versions[i].DemandQPS, of(&m.Versions[i]).QPS)
	}
	return all
}
