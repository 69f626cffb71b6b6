package edits

import (
	"cmp"
	"fmt"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/store"
)

// A price belongs to an offer (catalog.Type.Offer), and operators name types. This file finds the offers that an edit means, where
// model versions rent different instance types under one type's name.

// offerNamed returns a type with the offer that a price is for. A plain name means the default model's, and so needs its versions to
// agree. If that model lacks the type, all that have it must agree.
func offerNamed(s *store.Settings, name string) (*catalog.Type, error) {
	plain, id := catalog.Untagged(name)
	offer := s.Catalog.Find(name)
	switch m, v, err := findModel(s, catalog.ParseModelID(id)); {
	case err != nil:
		return nil, err
	case v != nil: // the first version's types have no tag
		offer = s.Catalog.Find(catalog.Tagged(plain, v.Tag))
	case m != nil:
		sole, err := soleOffer(s, m, plain)
		if err != nil {
			return nil, fmt.Errorf("%w: name one of them", err)
		}
		offer = cmp.Or(sole, offer)
	}
	if offer == nil && id != "" {
		return nil, fmt.Errorf("%s has no type %q", id, plain)
	}
	if offer == nil {
		return onlyOffer(s, plain)
	}
	return offer, nil
}

func onlyOffer(s *store.Settings, plain string) (offer *catalog.Type, err error) {
	for i := range s.Catalog.Types {
		if t := &s.Catalog.Types[i]; store.PlainType(t.Name) == plain {
			offer = cmp.Or(offer, t)
			if offer.Offer() != t.Offer() {
				return nil, fmt.Errorf("%s and %s have different instance types or markets, so name one of them", offer.Name, t.Name)
			}
		}
	}
	if offer == nil {
		return nil, fmt.Errorf("the catalog has no type %q", plain)
	}
	return offer, nil
}

// soleOffer returns a copy of a type that a model's versions have, or an error if they rent different things.
func soleOffer(s *store.Settings, m *store.Model, plain string) (offer *catalog.Type, err error) {
	first := ""
	for i := range m.Versions {
		v := &m.Versions[i]
		switch t, name := s.Catalog.Find(catalog.Tagged(plain, v.Tag)), catalog.Tagged(plain, m.ID(v)); {
		case t == nil:
		case offer == nil:
			offer, first = t, name
		case offer.Offer() != t.Offer():
			return nil, fmt.Errorf("%s could mean %s or %s, which have different instance types or markets", plain, first, name)
		}
	}
	return offer, nil
}

// withOffers returns an edit's catalog, in which a type that names no instance types has those, and the market, that it now
// has in the version that the edit is for. A file of profiles names none.
func withOffers(s *store.Settings, e *Edit) (*catalog.Catalog, error) {
	c, tag := *e.Catalog, ""
	m, v, _ := findModel(s, catalog.ParseModelID(e.For()))
	if m != nil {
		tag = s.PoolTag(cmp.Or(v, m.Heaviest()).Tag)
	}
	c.Types = slices.Clone(c.Types)
	for i := range c.Types {
		t := &c.Types[i]
		if old := s.Catalog.Find(catalog.Tagged(t.Name, tag)); old != nil && len(t.InstanceTypes) == 0 && len(old.InstanceTypes) > 0 {
			t.InstanceTypes, t.Preemptible = old.InstanceTypes, t.Preemptible || old.Preemptible
			forWholeModel := m != nil && v == nil && e.Rollout == nil
			if forWholeModel && t.Price != old.Price {
				if _, err := soleOffer(s, m, t.Name); err != nil {
					return nil, fmt.Errorf("in the file, %w: give its instance_types, or name the version with --model", err)
				}
			}
		}
	}
	return &c, nil
}

// shareOffers gives the offers and quotas of the cluster's new catalog to every model version but those with instance types of their own.
func shareOffers(s *store.Settings, c *catalog.Catalog, before *store.Settings) {
	usual := &catalog.Catalog{Types: catalog.Retagged(before.Catalog.TypesOf(before.Model("").Heaviest().Tag), "")}
	s.Catalog.Types = slices.Clone(s.Catalog.Types)
	for i := range s.Catalog.Types {
		t := &s.Catalog.Types[i]
		was, is := usual.Type(store.PlainType(t.Name)), c.Type(store.PlainType(t.Name))
		if is == nil {
			continue
		}
		rentsTheUsual := was != nil && was.Offer() == t.Offer()
		if len(t.InstanceTypes) == 0 || (rentsTheUsual && len(is.InstanceTypes) > 0) {
			takeOffer(t, is)
		}
	}
}

// takeOffer has a type rent what another does, at its price and within its quota.
func takeOffer(t, from *catalog.Type) {
	t.Price, t.Preemptible, t.InstanceTypes, t.MaxCount = from.Price, from.Preemptible, from.InstanceTypes, from.MaxCount
}
