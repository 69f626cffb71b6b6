package dispatch

import (
	"encoding/json"

	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
)

// spreadBytes is how much of a new membership goes to the cell's workers at each review. A membership grows with the
// cluster, and among 74 cells of 500 machines each dispatcher would otherwise hold up its queries for 4 MB of writes. There
// it takes about 1.5 s, and a worker needs it only for its next move (journal/control-at-scale.md).
const spreadBytes = 256 << 10

// spreadMembership sends the membership to the next workers that lack it.
func (d *Dispatcher) spreadMembership() {
	sent := 0
	for _, w := range d.workers {
		sent += w.updateMembership()
		if sent >= spreadBytes {
			return
		}
	}
}

// updateMembership sends the membership if it has news for a worker that was welcomed, and returns the bytes sent. Another model
// version's layout is none.
func (w *worker) updateMembership() int {
	d := w.d
	if d.snapshot == nil || w.usage == nil || w.membership.Version == d.snapshot.Membership.Version {
		return 0
	}
	had := w.membership
	w.membership = d.membershipFor(w.pool())
	if isOthers := len(d.snapshot.Membership.Layouts) > 1 && w.membership.SaysTheSame(&had); isOthers {
		return 0
	}
	return w.sendMembership()
}

// greetWithMembership sends the membership unless the worker is known to have it. One with a higher number gets it too, since that
// may be another cluster's. So does one whose version has a layout, since it may have been given this number while it ran another.
func (w *worker) greetWithMembership(h *wire.Hello) {
	if w.d.snapshot == nil {
		return
	}
	w.membership = w.d.membershipFor(config.PoolOf(h.Model, h.Shared))
	if m := &w.membership; h.Cluster != m.Cluster || h.Membership != m.Version || m.Layouts != nil {
		w.sendMembership()
	}
}

func (w *worker) sendMembership() int {
	body := w.d.membershipJSON
	if len(w.d.snapshot.Membership.Layouts) > 0 {
		body, _ = json.Marshal(&w.membership) // strings and integers, which can't fail
	}
	return copy(w.conn.Reserve(wire.KindMembership, len(body), 0), body)
}

// membershipFor returns what the workers of a model version are told.
func (d *Dispatcher) membershipFor(id string) config.Membership {
	m := d.snapshot.Membership.Only(id)
	m.Cluster = d.snapshot.Cluster
	return m
}

// membershipForClients returns what clients are told. They pick each version's subset among its layout's cells, and have no use
// for its homes, which change more often.
func (d *Dispatcher) membershipForClients() config.Membership {
	m := d.membershipFor("")
	m.Layouts = map[string]config.Layout{}
	for id, layout := range d.snapshot.Membership.Layouts {
		layout.Homes = nil
		m.Layouts[id] = layout
	}
	return m
}
