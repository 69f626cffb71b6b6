package dispatch

import (
	"cmp"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/dispatch/blame"
	"larkspur/internal/serve/outlier"
)

// A machine gets batches only of the versions that it has a holding for. One that isn't shared has one holding, for the version that
// it declared. A shared machine has one for each version that it reports as held, that its latest order names, and that the
// configuration lists. So an order stops a version's batches before the machine hears that it should unload it.

// afterLoad is how long a machine's speed takes to be learned again once a load has ended.
const afterLoad = 3 * time.Second

// holding is one version on one machine.
type holding struct {
	model    wire.Model
	key      uint64   // as in wire.Batch.Version
	share    float64  // as in wire.Wanted
	version  *version // nil until it first serves
	serving  bool     // the version's policy has the machine
	profiled float64  // what it adds to the version's capacity
	weight   float64  // and to its weight
	costing

	debut        *blame.Debut // nil unless the machine's versions share a server
	orderedDebut wire.Debut

	ejection outlier.State // for failed batches
	record   blame.Record
}

// holdings is what a dispatcher knows of the versions on a machine.
type holdings struct {
	held []*holding
	// sole is the room for held on a machine that isn't shared. Apart from the worker, it would cost each frame two cache misses.
	sole struct {
		list [1]*holding
		holding
	}
	reported wire.Holdings
	ordered  wire.Order // the latest that it was sent, or has reported
	untold   bool       // the controllers haven't had reported

	usualStrength float64 // before its latest load
	downfall      blame.Downfall
}

func (h *holdings) holdOnly(m wire.Model) {
	h.sole.holding = holding{model: m, share: 1}
	h.held = append(h.sole.list[:0], &h.sole.holding)
}

// holdingOf returns the machine's holding of a version, or nil.
func (w *worker) holdingOf(m wire.Model) *holding {
	for _, h := range w.held {
		if h.model == m {
			return h
		}
	}
	return nil
}

// serves reports whether the version's policy has the machine.
func (w *worker) serves(v *version) bool { return w.servingAs(v) != nil }

// servingAs returns the holding by which the machine serves a version, or nil.
func (w *worker) servingAs(v *version) *holding {
	for _, h := range w.held {
		if h.version == v && h.serving {
			return h
		}
	}
	return nil
}

// pool returns the key of the machine's layout.
func (w *worker) pool() string { return config.PoolOf(w.config.Model, w.config.Shared) }

// passOrders sends the leader's orders on to the machines that are here.
func (d *Dispatcher) passOrders(orders []config.Order) {
	byName := make(map[string]wire.Order, len(orders))
	for _, o := range orders {
		byName[o.Machine] = o.Order
	}
	for _, w := range d.workers {
		o, attached := byName[w.config.Name], w.machine != nil && !w.left
		if attached && w.config.Shared && o.Number > w.ordered.Number {
			w.ordered = o
			w.sortHoldings()
			w.reconsider()
			if w.reported.OneServer && w.reported.Order.Number == 0 {
				o.Others = d.versionsBeside(o)
			}
			node.SendJSON(w.conn, wire.KindOrder, o)
		}
	}
}

// versionsBeside lists the cluster's versions that an order doesn't.
func (d *Dispatcher) versionsBeside(o wire.Order) (ids []string) {
	for _, m := range d.snapshot.Models {
		for _, v := range m.Versions {
			if o.Find(wire.Target(m.Name, v.Version)) == nil {
				ids = append(ids, m.Name+"/"+v.Version)
			}
		}
	}
	return ids
}

func (w *worker) readHoldings(body []byte) error {
	var h wire.Holdings
	if err := json.Unmarshal(body, &h); err != nil {
		return err
	}
	if !w.config.Shared {
		return errors.New("a report of holdings from a machine that isn't shared")
	}
	w.takeReport(h)
	return nil
}

func (w *worker) takeReport(h wire.Holdings) {
	w.noteLoading(h.Loading != wire.Wanted{})
	w.reported, w.untold = h, w.config.Shared
	if h.Order.Number >= w.ordered.Number {
		w.ordered = h.Order
	}
	w.sortHoldings()
}

func (w *worker) noteLoading(loading bool) {
	if loading {
		w.usualStrength, w.machine.LoadingUntil = w.strength(), node.Never
	} else if w.machine.LoadingUntil == node.Never {
		w.machine.LoadingUntil = w.d.env.Now() + afterLoad
	}
}

// strength is the machine's Strength as the controllers are told it. It leaves out what a load costs, or they would rent and
// replace machines for that. Batches and weights follow the real one.
func (w *worker) strength() float64 {
	if w.machine.LoadingUntil != 0 && w.machine.Loading(w.d.env.Now()) {
		return w.usualStrength
	}
	return w.machine.Strength()
}

// sortHoldings brings a shared machine's holdings up to date. reconsider must follow.
func (w *worker) sortHoldings() {
	if !w.config.Shared {
		return
	}
	var held []*holding
	for _, m := range w.reported.Held {
		wanted := w.ordered.Find(m.Key())
		repeated := slices.ContainsFunc(held, func(h *holding) bool { return h.model == m })
		invalid := wanted == nil || repeated || m.Check() != nil
		if invalid || m.Real != w.config.Model.Real || w.d.listing.trackOf(m) == nil {
			continue
		}
		h := cmp.Or(w.holdingOf(m), &holding{model: m, key: m.Key()})
		if cost := (cost{wanted.Cost, wanted.Tilt}); cost != h.cost {
			w.serveAs(h, false) // it joins its version again with the new profile
			h.cost = cost
		}
		h.share = min(1, wanted.Share)
		if h.share <= 0 {
			h.share = 1 / float64(len(w.ordered.Versions))
		}
		w.followDebut(h, wanted.Debut)
		held = append(held, h)
	}
	for _, h := range w.held {
		if !slices.Contains(held, h) {
			w.serveAs(h, false)
		}
	}
	w.held, w.d.readiness.reweigh = held, true
	w.weigh()
}

// serveAs gives the machine to the policy of one of its versions, or takes it out.
func (w *worker) serveAs(h *holding, on bool) (changed bool) {
	if on == h.serving {
		return false
	}
	d := w.d
	h.serving, d.rematch, d.readiness.reweigh = on, true, true
	if on {
		d.policy.add(w, h)
		h.version.debut = cmp.Or(h.debut, h.version.debut)
		d.readiness.regrouped = d.readiness.regrouped || len(d.unplaced) > 0
	} else {
		d.policy.remove(w, h)
		h.weigh(0)
	}
	return true
}

// weigh brings the version up to date with the machine's weight.
func (h *holding) weigh(machine float64) {
	weight := machine * h.share * h.speed
	h.version.weight += weight - h.weight
	h.weight = weight
}

// summarizeHoldings lists the reports that the controllers haven't had, or if full, all of them.
func (d *Dispatcher) summarizeHoldings(full bool) (list []config.Holdings) {
	for _, w := range d.workers {
		due := w.config.Shared && (w.untold || full)
		if due && w.machine != nil && !w.left {
			list, w.untold = append(list, config.Holdings{Machine: w.config.Name, Holdings: w.reported, Proven: w.proofs()}), false
		}
	}
	return list
}
