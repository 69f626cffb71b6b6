package controller

import (
	"cmp"
	"slices"

	"larkspur/internal/base/catalog"
)

// A type's offer is the cloud's side of it: its price, market, instance types and quota. Each model version has a copy of
// each type, with a profile of its own. The budget holds only while a price goes with its market and instance types.

// withOffers returns an edit's catalog, in which a type that names no instance types has those, and the market, that it now
// has in the version that the edit is for. A file of profiles names none.
func (s *Settings) withOffers(e *Edit) *catalog.Catalog {
	c, tag := *e.Catalog, ""
	if m, v, _ := s.find(catalog.ParseModelID(e.For())); m != nil {
		tag = cmp.Or(v, m.heaviest()).Tag
	}
	c.Types = slices.Clone(c.Types)
	for i := range c.Types {
		t := &c.Types[i]
		if old := s.Catalog.Type(catalog.Tagged(t.Name, tag)); old != nil && len(t.InstanceTypes) == 0 && len(old.InstanceTypes) > 0 {
			t.InstanceTypes, t.Preemptible = old.InstanceTypes, t.Preemptible || old.Preemptible
		}
	}
	return &c
}

// shareOffers gives every model version the offers of the cluster's new catalog. One model's catalog gives the others only
// its prices, where they rent the same thing.
func (s *Settings) shareOffers(c *catalog.Catalog, ofOneModel bool) {
	s.Catalog.Types = slices.Clone(s.Catalog.Types)
	for i := range s.Catalog.Types {
		t := &s.Catalog.Types[i]
		switch offer := c.Type(plainType(t.Name)); {
		case offer == nil || (len(offer.InstanceTypes) == 0 && len(t.InstanceTypes) > 0):
		case !ofOneModel:
			t.Price, t.Preemptible, t.InstanceTypes, t.MaxCount = offer.Price, offer.Preemptible, offer.InstanceTypes, offer.MaxCount
		case slices.Equal(t.InstanceTypes, offer.InstanceTypes) && (len(t.InstanceTypes) == 0 || t.Preemptible == offer.Preemptible):
			t.Price = offer.Price
		}
	}
}

// filedOffer returns what the start-up file says of a saved type, if that is what the last release rented and the saved
// catalog doesn't vouch for other instance types. That release took them from the file, and only the price from the catalog.
func (l *leader) filedOffer(t *catalog.Type) *catalog.Type {
	filed := l.opts.Initial.Catalog.Type(plainType(t.Name))
	if l.state.Upgraded() || filed == nil || len(filed.InstanceTypes) == 0 || slices.Equal(filed.InstanceTypes, t.InstanceTypes) {
		return nil
	}
	if set := l.state.SetIn; len(t.InstanceTypes) > 0 && set[catalogSetting] > max(set[priceSetting+t.Name], set[priceSetting+filed.Name], l.state.restored) {
		return nil // an operator gave these together with the price
	}
	return filed
}

// saveFiledOffers is part of the upgrade from that release. The higher of the two prices is safe for either.
func (l *leader) saveFiledOffers(d *draft) {
	for i, t := range d.base.Settings.Catalog.Types {
		if filed := l.filedOffer(&t); filed != nil {
			s := d.editSettings()
			s.Catalog.Types = slices.Clone(s.Catalog.Types)
			s.Catalog.Types[i].InstanceTypes, s.Catalog.Types[i].Price = filed.InstanceTypes, max(t.Price, filed.Price)
			d.note("%s has the instance types of the settings file, at $%.4f an hour", t.Name, max(t.Price, filed.Price).USD())
		}
	}
}
