package store

import (
	"maps"
	"reflect"

	"larkspur/internal/base/config"
)

// Each pool has a layout, which says which dispatchers hold its machines. A worker finds its own by the NAME/VERSION that it
// declares, and goes by the membership's Cells and Homes if there is none, as the workers of an open model do.

// LayoutOf returns a version's layout.
func LayoutOf(r *config.Membership, m *Model, v *ModelVersion) config.Layout {
	if layout, ok := r.Layouts[m.ID(v)]; ok {
		return layout
	}
	return config.Layout{Cells: r.Cells, Homes: r.Homes}
}

// SetLayout saves a version's layout, under each name that its workers may declare.
func (d *Draft) SetLayout(m *Model, version string, layout config.Layout) {
	if old, ok := d.Membership().Layouts[m.Name+"/"+version]; ok && reflect.DeepEqual(old, layout) {
		return
	}
	r := d.EditMembership()
	if m.Open() {
		r.Cells, r.Homes = layout.Cells, layout.Homes
		return
	}
	if r.Layouts == nil {
		r.Layouts = map[string]config.Layout{}
	}
	maps.Copy(r.Layouts, UnderEachName(m, version, layout))
}

// UnderEachName returns a version's layout under its model's name and under each alias.
func UnderEachName(m *Model, version string, layout config.Layout) map[string]config.Layout {
	layouts := map[string]config.Layout{}
	for _, name := range append([]string{m.Name}, m.Aliases...) {
		layouts[name+"/"+version] = layout
	}
	return layouts
}

// CellCount returns how many cells a layout has among the draft's dispatchers.
func (d *Draft) CellCount(layout config.Layout) int {
	return (&config.Membership{Dispatchers: d.Membership().Dispatchers, Cells: layout.Cells}).CellCount()
}

// GiveSlot gives a version that has no machines the first slot that no version with machines has.
func (d *Draft) GiveSlot(of *Model, version string) {
	if d.Settings().SharesMachines {
		return // it goes where the pool's machines are
	}
	if d.takenSlots == nil {
		d.takenSlots = map[int]bool{}
		d.Settings().EachVersion(func(m *Model, v *ModelVersion) {
			isOther := m.Name != of.Name || v.Version != version
			if layout, ok := d.Membership().Layouts[m.ID(v)]; ok && !d.Base.Dormant(m, v) && isOther {
				d.takenSlots[layout.Slot] = true
			}
		})
	}
	slot := 0
	for d.takenSlots[slot] {
		slot++
	}
	d.takenSlots[slot] = true
	d.SetLayout(of, version, config.Layout{Slot: slot, Cells: 1})
}
