package holdings

import (
	"maps"

	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/place"
)

// A cell gives a version that isn't proven to one machine at a time (wire.Debut). The tracker picks one cell for that, or a version
// that crashes on real queries would take a server in every cell, and so all of a pool that has one machine in each zone.

// debut is how far a version has come with its first queries.
type debut struct {
	cell   string
	proven bool
}

// noteProofs takes the proven versions from a report. A new leader finds them in its predecessor's orders.
func (t *Tracker) noteProofs(h *config.Holdings) {
	for _, id := range h.Proven {
		t.debuts[id] = debut{proven: true}
	}
	for _, w := range h.Order.Versions {
		if w.Debut == wire.Proven {
			t.debuts[w.String()] = debut{proven: true}
		}
	}
}

// placeDebuts gives each version that isn't proven a cell. A crash takes a moment to be reported, in which a move would risk a second
// server. So a debut moves only to a cell with twice the capacity, which a large query may need.
func (t *Tracker) placeDebuts() {
	maps.DeleteFunc(t.debuts, func(id string, _ debut) bool { return t.versions[id] == nil })
	type group struct{ id, cell string }
	var groups []group
	capacity := map[group]float64{}
	for _, m := range t.placed {
		if !t.machines[m.Name].report.OneServer {
			continue
		}
		for _, c := range m.Copies {
			if c.State == place.Failed || t.debuts[c.ID].proven {
				continue
			}
			const whileLoading = 1e-6 // of the capacity, so that it counts only where nothing is held
			g, share := group{c.ID, m.Cell}, 1.0
			if c.State == place.Loading {
				share = whileLoading
			}
			groups, capacity[g] = append(groups, g), capacity[g]+share*m.Capacity
		}
	}
	for _, g := range groups {
		if present := (group{g.id, t.debuts[g.id].cell}); capacity[g] >= 2*capacity[present] {
			t.debuts[g.id] = debut{cell: g.cell}
		}
	}
}

// debutOn returns what a machine's order says of a version.
func (t *Tracker) debutOn(m *machine, id string) wire.Debut {
	switch d := t.debuts[id]; {
	case !m.report.OneServer:
	case d.proven:
		return wire.Proven
	case t.Barred(id):
		return wire.Barred
	case d.cell != m.cell:
		return wire.Elsewhere
	}
	return wire.Here
}

// Barred reports whether a version serves nowhere because a server has gone down in its debut, as of the latest Place.
func (t *Tracker) Barred(id string) bool {
	v := t.versions[id]
	return v != nil && v.crashedLately && !t.debuts[id].proven
}
