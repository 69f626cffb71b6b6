package fleet

import (
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/store"
)

// TypesInUse returns the types that have machines, rented or the operator's.
func (f *Fleet) TypesInUse(c *store.Config) map[string]bool {
	inUse := map[string]bool{}
	for g := range c.Tallies() {
		inUse[g.MachineType] = true
	}
	for _, m := range f.presence.Own() {
		inUse[m.Type] = true
	}
	for name := range c.Rating.Healthy { // a new leader may not have heard of the operator's yet
		inUse[name] = true
	}
	return inUse
}

// Rents reports whether machines of a type may be rented at all, whether or not the cloud has any just now.
func (f *Fleet) Rents(s *store.Settings, t *catalog.Type) bool {
	runsModel := !s.RealModel || t.HasServer()
	return runsModel && !slices.Contains(s.Retiring, t.Name) && f.sells(t)
}

// DropRetired takes the retiring types that have no machines left out of the catalog.
func (f *Fleet) DropRetired(d *store.Draft) {
	if len(d.Settings().Retiring) == 0 || f.AwaitsMachines() {
		return
	}
	inUse := f.TypesInUse(d.Base)
	for _, name := range d.Settings().Retiring {
		if !inUse[name] {
			s := d.EditSettings()
			s.Retiring = slices.DeleteFunc(slices.Clone(s.Retiring), func(other string) bool { return other == name })
			s.Catalog.Types = slices.DeleteFunc(slices.Clone(s.Catalog.Types), func(t catalog.Type) bool { return t.Name == name })
			d.Note("%s has left the catalog", name)
		}
	}
}

// sells reports whether the cloud has such a type. Until it has said, the saved catalog is believed.
func (f *Fleet) sells(machineType *catalog.Type) bool {
	if terms := f.ledger.Terms(); terms != nil {
		return terms.Sells(machineType)
	}
	known := func(t catalog.Type) bool { return store.PlainType(t.Name) == store.PlainType(machineType.Name) }
	return f.hasCloud && slices.ContainsFunc(f.state.Settings.Catalog.Types, known)
}

// AwaitsMachines reports whether the listings may yet show machines of a type or a version that has none.
func (f *Fleet) AwaitsMachines() bool { return f.state.Rebuilding && f.hasCloud }
