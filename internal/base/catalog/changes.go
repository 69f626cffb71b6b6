package catalog

import (
	"maps"
	"slices"
	"strings"

	"larkspur/internal/base/delta"
)

// Offer names what renting a type buys from the cloud: its plain name, with any instance types and their market. A cluster has
// one price for each offer, however many model versions have the type. The budget holds only while a price goes with its offer.
func (t *Type) Offer() string {
	plain, _ := Untagged(t.Name)
	if len(t.InstanceTypes) == 0 {
		return plain
	}
	market := " on demand as "
	if t.Preemptible {
		market = " spot as "
	}
	return plain + market + strings.Join(t.InstanceTypes, ",")
}

// Prices returns the price of each offer among some types. Where two disagree it takes the higher, within which the budget holds.
func Prices(types []Type) map[string]Money {
	prices := map[string]Money{}
	for i := range types {
		offer := types[i].Offer()
		if old, known := prices[offer]; !known || old < types[i].Price {
			prices[offer] = types[i].Price
		}
	}
	return prices
}

// SetPrices gives every type with one of those offers its price, in a new slice.
func (c *Catalog) SetPrices(prices map[string]Money) {
	c.Types = slices.Clone(c.Types)
	for i := range c.Types {
		if price, given := prices[c.Types[i].Offer()]; given {
			c.Types[i].Price = price
		}
	}
}

// Changes is the difference between two lists of a cluster's types. It is the only form in which they are saved and sent, so a
// price is stored once, and so are the profiles that versions have in common.
type Changes struct {
	Prices delta.Map[Money] `json:"prices,omitzero"` // by offer
	// Profiles has each tag's types, with plain names and no prices.
	Profiles delta.Map[[]Type] `json:"profiles,omitzero"`
}

// Compare returns the difference between two lists of types.
func Compare(was, is []Type) Changes {
	if delta.Same(was, is) {
		return Changes{}
	}
	return Changes{delta.OfMaps(Prices(was), Prices(is)), delta.OfMaps(profiles(was), profiles(is))}
}

// Apply returns the second list of types, in the order of their tags, given the first.
func (c Changes) Apply(was []Type) []Type {
	if c.Prices.IsZero() && c.Profiles.IsZero() {
		return was
	}
	prices, byTag := c.Prices.Apply(Prices(was)), c.Profiles.Apply(profiles(was))
	is := slices.Grow([]Type(nil), len(was))
	for _, tag := range slices.Sorted(maps.Keys(byTag)) {
		for _, t := range byTag[tag] {
			t.Name = Tagged(t.Name, tag)
			t.Price = prices[t.Offer()]
			is = append(is, t)
		}
	}
	return is
}

func profiles(types []Type) map[string][]Type {
	byTag := map[string][]Type{}
	for _, t := range types {
		plain, tag := Untagged(t.Name)
		t.Name, t.Price = plain, 0
		byTag[tag] = append(byTag[tag], t)
	}
	return byTag
}
