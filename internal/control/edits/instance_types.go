package edits

import (
	"fmt"
	"reflect"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/delta"
	"larkspur/internal/control/store"
)

// replaceOutmoded has the rented machines replaced whose type has lost one of its instance types in a draft. The cluster doesn't know
// which of a type's instance types a machine is, so that goes for all the machines of the type.
//
// They serve meanwhile, and are rated by their type's profile. One type has one profile, so the new one must not promise more of them.
func replaceOutmoded(d *store.Draft) error {
	if delta.Same(d.Base.Settings.Catalog.Types, d.Settings().Catalog.Types) {
		return nil
	}
	were, are := typesByName(&d.Base.Settings), typesByName(d.Settings())
	lostOne := func(name string) bool {
		isGone := func(instanceType string) bool { return !slices.Contains(are[name].InstanceTypes, instanceType) }
		return slices.ContainsFunc(were[name].InstanceTypes, isGone)
	}
	for _, m := range d.Find(func(m store.Machine) bool {
		return m.Lasting() && !m.Own && were[m.Type] != nil && are[m.Type] != nil && (m.Outmoded || lostOne(m.Type))
	}) {
		if mayBeQuicker(are[m.Type], were[m.Type]) {
			return fmt.Errorf("%s would get a quicker profile, which the machines of its former instance types can't keep to: "+
				"give the type a new name too, or change the profile once they have been replaced", m.Type)
		}
		if !m.Outmoded {
			m.Outmoded, m.Stray = !m.Stray, true
			d.Move(m, m.Stage, "to be replaced by the new instance types")
		}
	}
	return nil
}

func typesByName(s *store.Settings) map[string]*catalog.Type {
	types := map[string]*catalog.Type{}
	for i := range s.Catalog.Types {
		types[s.Catalog.Types[i].Name] = &s.Catalog.Types[i]
	}
	return types
}

// mayBeQuicker reports whether a profile expects more of a machine than another does, at any size. Curves are straight between their points.
func mayBeQuicker(is, was *catalog.Type) bool {
	quickerAt := func(p catalog.Point) bool {
		return p.Products <= is.Curve.Max() && is.Curve.Time(p.Products) < was.Curve.Time(p.Products)
	}
	otherBurst := is.Burst != nil && was.Burst != nil && !reflect.DeepEqual(is.Burst, was.Burst)
	return is.Slots > was.Slots || is.Curve.Max() > was.Curve.Max() || (is.Burst == nil && was.Burst != nil) || otherBurst ||
		is.QueryTime < was.QueryTime || slices.ContainsFunc(slices.Concat(is.Curve, was.Curve), quickerAt)
}
