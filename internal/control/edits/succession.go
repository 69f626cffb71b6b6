package edits

import (
	"slices"
	"strings"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/store"
)

// Each model version has its own copy of the types. Nobody keeps the price of a dropped type up to date, so an offer that a
// catalog drops leaves every copy, and no rollback or other arm rents it again.

// succession is what a new catalog means for a version that it doesn't replace the catalog of. Its types have plain names.
type succession struct {
	dropped []catalog.Type // of the old catalog
	heirs   []catalog.Type // all of the new one
}

// notAmong returns the types whose offers have no price in a list.
func notAmong(offered map[string]catalog.Money, types []catalog.Type) []catalog.Type {
	return slices.DeleteFunc(slices.Clone(types), func(t catalog.Type) bool {
		_, stays := offered[t.Offer()]
		return stays
	})
}

// typesOf returns the types of all of a model's versions, the heaviest's first.
func typesOf(s *store.Settings, m *store.Model) []catalog.Type {
	types := s.CatalogOf(m, m.Heaviest()).Types
	for i := range m.Versions {
		types = append(types, notAmong(catalog.Prices(types), s.CatalogOf(m, &m.Versions[i]).Types)...)
	}
	return types
}

// spreadCatalog follows a new catalog for a whole model, which has gone to its heaviest version, in the model's other versions.
// The cluster's also reaches the other models' versions that have no profiles of their own.
func (ed Editor) spreadCatalog(d *store.Draft, id catalog.ModelID) {
	s, before := d.Settings(), &d.Base.Settings
	m, was := s.Model(id.Model), before.Model(id.Model)
	if s.SharesMachines || id.Version != "" || was == nil {
		return
	}
	heirs := s.CatalogOf(m, m.Heaviest()).Types
	change := succession{notAmong(catalog.Prices(heirs), typesOf(before, was)), heirs}
	changes := map[string]succession{}
	s.EachVersion(func(other *store.Model, v *store.ModelVersion) {
		if other == m || (id.Model == "" && (!v.Profiled || change.wasCopiedTo(s.Catalog.TypesOf(v.Tag)))) {
			changes[v.Tag] = change
		}
	})
	ed.succeed(d, changes)
}

// wasCopiedTo reports whether a version has a dropped type with the very profile that the old catalog gave it.
func (c succession) wasCopiedTo(types []catalog.Type) bool {
	return slices.ContainsFunc(types, func(t catalog.Type) bool {
		old := c.find(&t)
		return old != nil && old.SameTimes(&t)
	})
}

// find returns the dropped type with the same offer as t, or nil.
func (c succession) find(t *catalog.Type) *catalog.Type {
	plain := store.PlainType(t.Name)
	for i := range c.dropped {
		if c.dropped[i].Name == plain && c.dropped[i].Offer() == t.Offer() {
			return &c.dropped[i]
		}
	}
	return nil
}

// succeed carries out the successions of some versions, which it takes by tag. It copies the catalog once for all of them.
func (ed Editor) succeed(d *store.Draft, changes map[string]succession) {
	s, byTag, profiled := d.EditSettings(), map[string][]catalog.Type{}, map[string]bool{}
	for _, t := range s.Catalog.Types {
		byTag[catalog.TagOf(t.Name)] = append(byTag[catalog.TagOf(t.Name)], t)
	}
	s.EachVersion(func(_ *store.Model, v *store.ModelVersion) { profiled[v.Tag] = v.Profiled })
	s.Catalog.Types, s.Retiring = nil, slices.Clone(s.Retiring)
	for _, tag := range sets.Sorted(byTag) {
		s.Catalog.Types = append(s.Catalog.Types, changes[tag].after(s, byTag[tag], ed.typesInUseBy(d, tag), profiled[tag])...)
	}
}

// after returns one version's types after the succession, and marks as retiring the dropped ones that have machines. A version
// that loses a type gains the new catalog's. One with profiles of its own does so only if it has no other left.
func (c succession) after(s *store.Settings, types []catalog.Type, inUse map[string]bool, profiled bool) []catalog.Type {
	tag, kept, lasting := catalog.TagOf(types[0].Name), &catalog.Catalog{}, 0
	heirs := &catalog.Catalog{Types: catalog.Retagged(c.heirs, tag)}
	var lost *catalog.Type
	for _, t := range types {
		switch heir := heirs.Type(t.Name); {
		case slices.Contains(s.Retiring, t.Name):
		case c.find(&t) == nil:
			lasting++
		case heir != nil: // its name now stands for other instance types, or another market
			takeOffer(&t, heir)
			lasting++
		case inUse[t.Name]:
			lost, s.Retiring = &t, append(s.Retiring, t.Name)
		default:
			lost = &t
			continue
		}
		kept.Types = append(kept.Types, t)
	}
	if lost == nil || (profiled && lasting > 0 && !c.wasCopiedTo(types)) {
		return kept.Types
	}
	for _, heir := range heirs.Types {
		if has := kept.Type(heir.Name); has == nil {
			if !startsInPlaceOf(&heir, lost) {
				heir.TakeServer(lost)
			}
			kept.Types = append(kept.Types, heir)
		} else if i := slices.Index(s.Retiring, heir.Name); i >= 0 { // it is offered again
			takeOffer(has, &heir)
			s.Retiring = slices.Delete(s.Retiring, i, i+1)
		}
	}
	return kept.Types
}

// startsInPlaceOf reports whether a type's server is sure to load the version that another type's did. One that isn't told the
// version may load the weights of the version that it was written for.
func startsInPlaceOf(heir, lost *catalog.Type) bool {
	names := func(t *catalog.Type, place string) bool {
		return strings.Contains(strings.Join(t.Start, " ")+t.ModelURL, place)
	}
	return !lost.HasServer() || names(heir, catalog.VersionPlace) && (names(heir, catalog.ModelPlace) || !names(lost, catalog.ModelPlace))
}
