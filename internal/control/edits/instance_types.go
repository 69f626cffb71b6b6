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
	lost, were := map[string]*catalog.Type{}, map[string]*catalog.Type{}
	for i := range d.Base.Settings.Catalog.Types {
		were[d.Base.Settings.Catalog.Types[i].Name] = &d.Base.Settings.Catalog.Types[i]
	}
	for i := range d.Settings().Catalog.Types {
		is := &d.Settings().Catalog.Types[i]
		isGone := func(instanceType string) bool { return !slices.Contains(is.InstanceTypes, instanceType) }
		if was := were[is.Name]; was != nil && slices.ContainsFunc(was.InstanceTypes, isGone) {
			lost[is.Name] = is
		}
	}
	for _, m := range d.Find(func(m store.Machine) bool { return lost[m.Type] != nil && m.Lasting() && !m.Own }) {
		if mayBeQuicker(lost[m.Type], were[m.Type]) {
			return fmt.Errorf("%s would get other instance types and a quicker profile, which its present machines can't keep to: "+
				"give the type a new name too, and they are replaced", m.Type)
		}
		m.Outmoded = m.Outmoded || !m.Stray
		m.Stray = true
		d.Move(m, m.Stage, "to be replaced by the new instance types")
	}
	return nil
}

// mayBeQuicker reports whether a profile expects more of a machine than another does, at any size. Curves are straight between their points.
func mayBeQuicker(is, was *catalog.Type) bool {
	quickerAt := func(p catalog.Point) bool {
		return p.Products <= is.Curve.Max() && is.Curve.Time(p.Products) < was.Curve.Time(p.Products)
	}
	otherBurst := is.Burst != nil && was.Burst != nil && !reflect.DeepEqual(is.Burst, was.Burst)
	return is.Slots > was.Slots || is.Curve.Max() > was.Curve.Max() || (is.Burst == nil && was.Burst != nil) || otherBurst ||
		slices.ContainsFunc(slices.Concat(is.Curve, was.Curve), quickerAt)
}
