package controller

import (
	"cmp"
	"fmt"
	"slices"

	"larkspur/internal/base/catalog"
)

// A type's offer is the cloud's side of it: its price, market, instance types and quota. Each model version has a copy of
// each type, with a profile of its own. The budget holds only while a price goes with its market and instance types.

// sameOffer reports whether two copies of a type rent the same thing, so that one price holds for both.
func sameOffer(a, b *catalog.Type) bool {
	return slices.Equal(a.InstanceTypes, b.InstanceTypes) && (len(a.InstanceTypes) == 0 || a.Preemptible == b.Preemptible)
}

// offerNamed returns the copy of a type that a price is for, or nil if that is no model's in particular. A plain name means the
// default model's, and so needs its versions to agree.
func (s *Settings) offerNamed(name string) (*catalog.Type, error) {
	plain, id := catalog.Untagged(name)
	offer := s.Catalog.Find(name)
	switch m, v, err := s.find(catalog.ParseModelID(id)); {
	case err != nil:
		return nil, err
	case v != nil: // the first version's types have no tag
		offer = s.Catalog.Find(catalog.Tagged(plain, v.Tag))
	case m != nil:
		sole, err := s.soleOffer(m, plain)
		if err != nil {
			return nil, fmt.Errorf("%w: name one of them", err)
		}
		offer = cmp.Or(sole, offer)
	}
	if offer == nil && id != "" {
		return nil, fmt.Errorf("%s has no type %q", id, plain)
	}
	return offer, nil
}

// soleOffer returns a copy of a type that a model's versions have, or an error if they rent different things.
func (s *Settings) soleOffer(m *Model, plain string) (offer *catalog.Type, err error) {
	first := ""
	for i := range m.Versions {
		v := &m.Versions[i]
		switch t, name := s.Catalog.Find(catalog.Tagged(plain, v.Tag)), catalog.Tagged(plain, m.ID(v)); {
		case t == nil:
		case offer == nil:
			offer, first = t, name
		case !sameOffer(offer, t):
			return nil, fmt.Errorf("%s could mean %s or %s, which have different instance types or markets", plain, first, name)
		}
	}
	return offer, nil
}

// withOffers returns an edit's catalog, in which a type that names no instance types has those, and the market, that it now
// has in the version that the edit is for. A file of profiles names none.
func (s *Settings) withOffers(e *Edit) (*catalog.Catalog, error) {
	c, tag := *e.Catalog, ""
	m, v, _ := s.find(catalog.ParseModelID(e.For()))
	if m != nil {
		tag = cmp.Or(v, m.Heaviest()).Tag
	}
	c.Types = slices.Clone(c.Types)
	for i := range c.Types {
		t := &c.Types[i]
		if old := s.Catalog.Find(catalog.Tagged(t.Name, tag)); old != nil && len(t.InstanceTypes) == 0 && len(old.InstanceTypes) > 0 {
			t.InstanceTypes, t.Preemptible = old.InstanceTypes, t.Preemptible || old.Preemptible
			if m != nil && v == nil && e.Rollout == nil && t.Price != old.Price {
				if _, err := s.soleOffer(m, t.Name); err != nil {
					return nil, fmt.Errorf("in the file, %w: give its instance_types, or name the version with --model", err)
				}
			}
		}
	}
	return &c, nil
}

// shareOffers gives the offers of the cluster's new catalog to every model version but those with instance types of their own.
// Those, and the others beside one model's catalog, get only its prices, where they rent the same thing.
func (s *Settings) shareOffers(c *catalog.Catalog, ofOneModel bool, before *Settings) {
	tag := ""
	if m := before.Model(""); m != nil {
		tag = m.Heaviest().Tag
	}
	s.Catalog.Types = slices.Clone(s.Catalog.Types)
	for i := range s.Catalog.Types {
		t := &s.Catalog.Types[i]
		was := before.Catalog.Find(catalog.Tagged(plainType(t.Name), tag))
		switch offer := c.Type(plainType(t.Name)); {
		case offer == nil || (len(offer.InstanceTypes) == 0 && len(t.InstanceTypes) > 0):
		case !ofOneModel && (len(t.InstanceTypes) == 0 || (was != nil && sameOffer(t, was))):
			t.Price, t.Preemptible, t.InstanceTypes, t.MaxCount = offer.Price, offer.Preemptible, offer.InstanceTypes, offer.MaxCount
		case sameOffer(t, offer):
			t.Price = offer.Price
		}
	}
}
