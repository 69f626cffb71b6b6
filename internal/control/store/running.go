package store

import (
	"cmp"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/uplink"
)

// A restore is a rollout, from what runs to what the backup wants. So it lists each version that machines may run, with the types
// of those machines, and takes the backup's weights only as goals. Dispatchers would drop the machines of any other.

// Sighting says that machines may run a model version. An informant, the cloud or a worker may say so.
type Sighting struct {
	catalog.ModelID
	MemoryGB float64            // 0 if it isn't known
	Settings wire.ModelSettings // known if MemoryGB is
	Types    []catalog.Type     // of its machines, as far as they are known, under any tag
	Features *int               // nil if it isn't known
	Told     bool               // by an informant, and not merely shown by the cloud or a worker
}

func (x *Sighting) tellsSettings() bool { return x.MemoryGB > 0 && x.Settings.Known() }

// Keeps returns the model of that name if a restore keeps its machines, and nil if the settings lack it or retire it.
func (s *Settings) Keeps(model string) *Model {
	if s.OpenTo(model) {
		return &s.Models[0]
	}
	if m := s.Model(model); m != nil && model != "" && !m.Heaviest().Retired {
		return m
	}
	return nil
}

// ListRunning lists those versions in a draft, with no weight. The types that the backup lacks are retiring, so their machines are
// rated and serve until they have been replaced, and no more are rented.
func (d *Draft) ListRunning(seen []Sighting) {
	types := map[string][]catalog.Type{} // by tag. The catalog is copied only once, since a thousand versions may be new.
	for _, x := range seen {
		m := d.Settings().Keeps(x.Model)
		if m == nil {
			continue
		}
		v := m.Version(x.Version)
		switch {
		case m.Open() && x.Features != nil && FeaturesOf(m) != 0 && *x.Features != FeaturesOf(m):
			m = d.EditModel(m.Name)
			v, m.HeldFeatures = m.Heaviest(), new(0)
			d.Note("%v takes %d features, so only the machines check a query's", x.ModelID, *x.Features)
		case m.Open() || x.Version == "":
			v = m.Heaviest()
		case x.Check() != nil:
			continue
		case v == nil || (d.Settings().SharesMachines && (v.MemoryGB == 0 || (x.tellsSettings() && !v.Settings.Known()))):
			m, v = d.listSighted(m, x, types)
		case x.Told && !d.Settings().SharesMachines && m.Aims()[v.Version] == 0 && v.Before == 0 && v.DemandQPS == 0 && v.Shadow == 0:
			// The backup has no use for it, and whatever showed it first may have known less.
			d.takeProfiles(m, v.Version, d.Settings().Catalog.TypesOf(v.Tag), x.Types, types)
			d.takeFeatures(m, x)
		}
		d.keepTypes(m, d.Settings().PoolTag(v.Tag), x.Types, types)
	}
	if len(types) == 0 {
		return
	}
	c := &d.EditSettings().Catalog
	c.Types = slices.DeleteFunc(slices.Clone(c.Types), func(t catalog.Type) bool { return types[catalog.TagOf(t.Name)] != nil })
	for _, ofTag := range types {
		c.Types = append(c.Types, ofTag...)
	}
	slices.SortStableFunc(c.Types, func(a, b catalog.Type) int { return cmp.Compare(catalog.TagOf(a.Name), catalog.TagOf(b.Name)) })
}

// listSighted lists a version, like the one with most weight but for what the sighting says.
func (d *Draft) listSighted(m *Model, x Sighting, types map[string][]catalog.Type) (*Model, *ModelVersion) {
	m = d.EditModel(m.Name)
	s, like := d.Settings(), *m.Heaviest()
	if m.Version(x.Version) == nil {
		sighted := ModelVersion{Version: x.Version, Tag: m.Name + "/" + x.Version, WasShadow: true}
		if s.SharesMachines { // so it is no shadow
			sighted = s.Returning(catalog.ModelID{Model: m.Name, Version: x.Version})
		}
		m.Versions = append(m.Versions, sighted)
	}
	v := m.Version(x.Version)
	if x.Told || s.SharesMachines {
		d.Note("%s isn't in the backup, and stays until any machines of it have been replaced", m.ID(v))
	} else {
		d.Note("%s isn't in the backup, and may be a shadow, so it answers only the queries that name it", m.ID(v))
	}
	if s.SharesMachines {
		v.MemoryGB = cmp.Or(v.MemoryGB, like.MemoryGB)
		if x.tellsSettings() {
			v.Settings = x.Settings
		}
		if x.MemoryGB > 0 && s.AsPool().Lasting().Holds(x.MemoryGB) {
			v.MemoryGB = x.MemoryGB
		}
		return m, v
	}
	lasting := catalog.Retagged(new(s.PoolSettings(m, like.Tag)).Lasting().Types, v.Tag)
	types[v.Tag], v.Profiled = lasting, like.Profiled
	d.takeProfiles(m, v.Version, lasting, x.Types, types)
	d.takeFeatures(m, x)
	m = d.Settings().Model(m.Name)
	v = m.Version(x.Version)
	d.GiveSlot(m, v.Version)
	layout := LayoutOf(d.Membership(), m, v)
	layout.Cells = LayoutOf(d.Membership(), m, &like).Cells // or all its machines would move to one dispatcher
	d.SetLayout(m, v.Version, layout)
	return m, v
}

// takeProfiles gives a version, which has the known types, the profiles of those that were seen, if they differ.
func (d *Draft) takeProfiles(m *Model, version string, known, seen []catalog.Type, types map[string][]catalog.Type) {
	tag := m.Version(version).Tag
	if own, differ := withOwnProfiles(known, catalog.Retagged(seen, tag)); differ && d.Settings().canPlan(m, own) {
		types[tag], d.EditModel(m.Name).Version(version).Profiled = own, true
		d.Note("%s/%s keeps its own profiles", m.Name, version)
	}
}

// takeFeatures gives a listed version the number of features that was seen, if that is known.
func (d *Draft) takeFeatures(m *Model, x Sighting) {
	if x.Features != nil && *x.Features != m.FeaturesOf(m.Version(x.Version)) {
		m = d.EditModel(m.Name)
		m.SetFeaturesOf(m.Version(x.Version), *x.Features)
		d.Note("%v takes %d features", x.ModelID, *x.Features)
	}
}

// withOwnProfiles returns some types with the profiles of their namesakes among others, and whether that changes any curve.
func withOwnProfiles(types, others []catalog.Type) (_ []catalog.Type, differ bool) {
	c := catalog.Catalog{Types: slices.Clone(types)}
	for _, p := range others {
		if t := c.Type(p.Name); t != nil {
			differ = differ || t.Slots != p.Slots || !t.SameTimes(&p)
			t.TakeProfile(&p)
			t.Whole = p.Whole
		}
	}
	return c.Types, differ
}

// keepTypes adds to a tag's types those that it lacks, as retiring ones.
func (d *Draft) keepTypes(m *Model, tag string, seen []catalog.Type, types map[string][]catalog.Type) {
	for _, t := range catalog.Retagged(seen, tag) {
		s, known := d.Settings(), types[tag]
		if known == nil {
			known = s.Catalog.TypesOf(tag)
		}
		isNew := !slices.ContainsFunc(known, func(k catalog.Type) bool { return k.Name == t.Name })
		fits := !s.SharesMachines || (t.MemoryGB > 0 && t.CheckSharedServer() == nil)
		if !isNew || !fits || !s.canPlan(m, append(slices.Clip(known), t)) {
			continue
		}
		types[tag] = append(slices.Clip(known), t)
		d.EditSettings().Retiring = append(slices.Clip(s.Retiring), t.Name)
		d.Note("%s isn't in the backup, and stays until any machines of it have been replaced", t.Name)
	}
}

// canPlan reports whether a pool of some types can be planned for a model.
func (s *Settings) canPlan(m *Model, types []catalog.Type) bool {
	p := s.AsPool()
	p.Traffic, p.Catalog.Types = *s.TrafficOf(m), types
	return len(types) > 0 && p.Check() == nil
}

// sightings returns the versions that had machines when an informant last knew.
func sightings(known *uplink.Limits, types []catalog.Type, left *legacy) (seen []Sighting) {
	c := catalog.Catalog{Types: types}
	for _, v := range known.Running {
		x := Sighting{v.ModelID, v.MemoryGB, v.Settings, c.TypesOf(v.Tag), v.Features, true}
		if own, differs := left.Features[v.String()]; differs {
			x.Features = &own
		}
		seen = append(seen, x)
	}
	return seen
}

// differingFeatures returns each version's number of features, by its ID, for the models whose versions don't all have the same.
func (s *Settings) differingFeatures() map[string]int {
	features := map[string]int{}
	for i := range s.Models {
		if m := &s.Models[i]; slices.ContainsFunc(m.Versions, func(v ModelVersion) bool { return v.Features != nil }) {
			for j := range m.Versions {
				features[m.ID(&m.Versions[j])] = m.FeaturesOf(&m.Versions[j])
			}
		}
	}
	return features
}

// apart returns the versions that are or were shadows, and that have machines, want some, or could otherwise stand in.
func (s *State) apart() (ids []catalog.ModelID) {
	for i := range s.Settings.Models {
		m := &s.Settings.Models[i]
		for j := range m.Versions {
			v, id := &m.Versions[j], catalog.ModelID{Model: m.Name, Version: m.Versions[j].Version}
			matters := m.IsApart(v) && (!s.Dormant(m, v) || v.Before == config.WholeWeight || slices.Contains(m.Proven, v.Version))
			if matters && (v.Shadow > 0 || !slices.Contains(s.Restoration.Doubted, id)) {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// startFrom gives each model the weights that an informant knew, since those are what its machines were rented for.
func (s *State) startFrom(d *Draft, running []uplink.Running) {
	byModel := map[string]map[string]int{}
	for _, v := range running {
		if byModel[v.Model] == nil {
			byModel[v.Model] = map[string]int{}
		}
		byModel[v.Model][v.Version] = v.Weight
	}
	for _, m := range d.Settings().Models {
		// A later informant may know that one of those versions has lost its shoppers, and is a shadow.
		if s.mayTake(&m, byModel[m.Name]) && !slices.ContainsFunc(m.Versions, func(v ModelVersion) bool { return v.WasShadow && byModel[m.Name][v.Version] > 0 }) {
			d.StartFrom(&m, byModel[m.Name])
		}
	}
}

// StartFrom gives a model's versions those weights, if they are whole. Its goals stay as they are.
func (d *Draft) StartFrom(m *Model, byVersion map[string]int) {
	var weights []int
	sum, differ := 0, false
	for _, v := range m.Versions {
		weight := min(max(0, byVersion[v.Version]), config.WholeWeight)
		weights, sum, differ = append(weights, weight), sum+weight, differ || weight != v.Weight
	}
	if differ && sum == config.WholeWeight && !m.Heaviest().Retired {
		m = d.EditModel(m.Name)
		m.StartFrom(weights)
		if d.Settings().TrafficOf(m).DemandQPS == 0 {
			m.HoldQPS = 1 // until its machines have been rated. With none, each version would want the whole budget
		}
		d.Note("%s's weights return to the backup's as its machines allow", m.Name)
	}
}

// MendTypes gives each version that has no types those of another. Release 6f59a2f6 could save such a version after a restore.
// first are the types to fall back on.
func (d *Draft) MendTypes(first []catalog.Type) {
	d.Base.Settings.EachPool(func(m *Model, v *ModelVersion) {
		s := d.Settings()
		if !m.WantsMachines(v) || len(s.Catalog.TypesOf(v.Tag)) > 0 {
			return
		}
		for _, t := range slices.Concat(s.PoolSettings(m, m.Tags()...).Catalog.Types, s.Catalog.Types, first) {
			like := s.Catalog.TypesOf(catalog.TagOf(t.Name))
			if len(like) == 0 {
				like = (&catalog.Catalog{Types: first}).TypesOf(catalog.TagOf(t.Name))
			}
			if s.canPlan(m, like) {
				d.EditSettings().SetTypes(v.Tag, like)
				d.Note("%s had lost its types, and is given others: check them, and set them with 'larkspur catalog --model'", m.ID(v))
				return
			}
		}
	})
}
