package controller

import (
	"fmt"
	"maps"
	"reflect"

	"larkspur/internal/base/config"
	"larkspur/internal/control/pool"
)

// Each pool has a layout, which says which dispatchers hold its machines. A worker finds its own by the NAME/VERSION that it
// declares, and goes by the membership's Cells and Homes if there is none, as the workers of an open model do.

// layoutOf returns a version's layout.
func layoutOf(r *config.Membership, m *Model, v *ModelVersion) config.Layout {
	if layout, ok := r.Layouts[m.ID(v)]; ok {
		return layout
	}
	return config.Layout{Cells: r.Cells, Homes: r.Homes}
}

// setLayout saves a version's layout, under each name that its workers may declare.
func (d *draft) setLayout(m *Model, version string, layout config.Layout) {
	if old, ok := d.membership().Layouts[m.Name+"/"+version]; ok && reflect.DeepEqual(old, layout) {
		return
	}
	r := d.editMembership()
	if m.Open() {
		r.Cells, r.Homes = layout.Cells, layout.Homes
		return
	}
	if r.Layouts == nil {
		r.Layouts = map[string]config.Layout{}
	}
	maps.Copy(r.Layouts, underEachName(m, version, layout))
}

func underEachName(m *Model, version string, layout config.Layout) map[string]config.Layout {
	layouts := map[string]config.Layout{}
	for _, name := range append([]string{m.Name}, m.Aliases...) {
		layouts[name+"/"+version] = layout
	}
	return layouts
}

// arrange gives a pool the cells that its moves call for, and tells its machines which of them they belong to.
func (d *draft) arrange(p *poolRound, m *pool.Moves) {
	was := layoutOf(d.membership(), p.model, p.version)
	layout := was
	layout.Cells = p.Cells(m, was.Cells, &p.rating)
	if layout.Cells != was.Cells {
		d.noteFor(p.model, p.version, fmt.Sprintf("cells set to %d", layout.Cells))
	}
	if homes, ok := m.Homes(d.cellCount(layout)); ok && !reflect.DeepEqual(plainHomes(homes), was.Homes) {
		layout.Homes = plainHomes(homes)
		d.noteFor(p.model, p.version, "zones dealt out to the cells")
	}
	if !reflect.DeepEqual(layout, was) {
		d.setLayout(p.model, p.version.Version, layout)
	}
}

func (d *draft) cellCount(layout config.Layout) int {
	return (&config.Membership{Dispatchers: d.membership().Dispatchers, Cells: layout.Cells}).CellCount()
}

// plainHomes returns homes under the names by which workers know their types.
func plainHomes(homes config.Homes) config.Homes {
	if len(homes) == 0 {
		return nil
	}
	plain := config.Homes{}
	for machineType, cells := range homes {
		plain[plainType(machineType)] = cells
	}
	return plain
}

// giveSlot gives a version that has no machines the first slot that no version with machines has.
func (d *draft) giveSlot(of *Model, version string) {
	if d.settings().SharesMachines {
		return // it goes where the pool's machines are
	}
	taken := map[int]bool{}
	d.settings().eachVersion(func(m *Model, v *ModelVersion) {
		if layout, ok := d.membership().Layouts[m.ID(v)]; ok && !d.base.dormant(m, v) && (m.Name != of.Name || v.Version != version) {
			taken[layout.Slot] = true
		}
	})
	slot := 0
	for taken[slot] {
		slot++
	}
	d.setLayout(of, version, config.Layout{Slot: slot, Cells: 1})
}

// countCells keeps the cluster's cells true to those of the pools that are awake. Clients that see one version rank the first
// Cells dispatchers, so its own go first. That moves no machine.
func (d *draft) countCells(awake []*poolRound) {
	cells := 0
	if len(awake) == 1 {
		m, v := awake[0].model, awake[0].version
		layout := layoutOf(d.membership(), m, v)
		cells = layout.Cells
		if layout.Slot != 0 {
			d.editMembership().Dispatchers, layout.Slot = d.membership().For(m.ID(v)).Dispatchers, 0
			d.setLayout(m, v.Version, layout)
		}
	}
	if cells != d.membership().Cells {
		d.editMembership().Cells = cells
	}
	if d.change.Membership != nil && d.empty() {
		d.note("the model versions' cells have changed")
	}
}
