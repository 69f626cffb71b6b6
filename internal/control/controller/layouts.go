package controller

import (
	"fmt"
	"reflect"

	"larkspur/internal/base/config"
	"larkspur/internal/control/pool"
	"larkspur/internal/control/store"
)

// arrange gives a pool the cells that its moves call for, and tells its machines which of them they belong to.
func arrange(d *store.Draft, p *poolRound, m *pool.Moves) {
	was := store.LayoutOf(d.Membership(), p.model, p.version)
	layout := was
	layout.Cells = p.Cells(m, was.Cells, &p.rating)
	if layout.Cells != was.Cells {
		d.NoteFor(p.model, p.version, fmt.Sprintf("cells set to %d", layout.Cells))
	}
	if homes, ok := m.Homes(d.CellCount(layout)); ok && !reflect.DeepEqual(plainHomes(homes), was.Homes) {
		layout.Homes = plainHomes(homes)
		d.NoteFor(p.model, p.version, "zones dealt out to the cells")
	}
	if !reflect.DeepEqual(layout, was) {
		d.SetLayout(p.model, p.version.Version, layout)
	}
}

// plainHomes returns homes under the names by which workers know their types.
func plainHomes(homes config.Homes) config.Homes {
	if len(homes) == 0 {
		return nil
	}
	plain := config.Homes{}
	for machineType, cells := range homes {
		plain[store.PlainType(machineType)] = cells
	}
	return plain
}

// countCells keeps the cluster's cells true to those of the pools that are awake. Clients that see one version rank the first
// Cells dispatchers, so its own go first. That moves no machine.
func countCells(d *store.Draft, awake []*poolRound) {
	cells := 0
	if len(awake) == 1 {
		m, v := awake[0].model, awake[0].version
		layout := store.LayoutOf(d.Membership(), m, v)
		cells = layout.Cells
		if layout.Slot != 0 {
			d.EditMembership().Dispatchers, layout.Slot = d.Membership().For(m.ID(v)).Dispatchers, 0
			d.SetLayout(m, v.Version, layout)
		}
	}
	if cells != d.Membership().Cells {
		d.EditMembership().Cells = cells
	}
	if d.Change.Membership != nil && d.Empty() {
		d.Note("the model versions' cells have changed")
	}
}
