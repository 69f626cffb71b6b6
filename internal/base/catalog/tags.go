package catalog

import (
	"slices"
	"sort"
)

// A cluster's catalog has each model version's types under that version's tag, and keeps them in the order of their tags.
// The methods in this file keep that order, or rely on it, so that none of them reads a thousand models' types to find one's.

// TagOf returns the tag in a type's name.
func TagOf(name string) string {
	_, tag := Untagged(name)
	return tag
}

func (c *Catalog) span(tag string) (from, to int) {
	from = sort.Search(len(c.Types), func(i int) bool { return TagOf(c.Types[i].Name) >= tag })
	to = from
	for to < len(c.Types) && TagOf(c.Types[to].Name) == tag {
		to++
	}
	return from, to
}

// TypesOf returns the types with a tag. The caller must not change them.
func (c *Catalog) TypesOf(tag string) []Type {
	from, to := c.span(tag)
	return c.Types[from:to:to]
}

// Find is Type, for a catalog in the order of its tags.
func (c *Catalog) Find(name string) *Type {
	return (&Catalog{Types: c.TypesOf(TagOf(name))}).Type(name)
}

// SetTypes puts some types in the place of those with a tag, in a new slice.
func (c *Catalog) SetTypes(tag string, types []Type) {
	from, to := c.span(tag)
	c.Types = slices.Concat(c.Types[:from], Retagged(types, tag), c.Types[to:])
}

// Retagged returns a copy of some types, named for the model version with a tag.
func Retagged(types []Type, tag string) []Type {
	types = slices.Clone(types)
	for i := range types {
		plain, _ := Untagged(types[i].Name)
		types[i].Name = Tagged(plain, tag)
	}
	return types
}
