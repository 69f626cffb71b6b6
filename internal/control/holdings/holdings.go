// Package holdings keeps the machines of a shared pool in step with what package place decides.
//
// Its invariant is that a version counts as held only where the machine has reported it and the latest order lists it. Nothing here is
// saved: a new leader starts from the machines' reports, and numbers its orders after theirs.
package holdings

import (
	"maps"
	"math"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/place"
)

const (
	// resendAfter is how long an order may go unreported before it is sent again.
	resendAfter = time.Second
	// retryAfter is how long a failed copy keeps its version from being loaded anywhere.
	retryAfter = time.Minute
	// lingerFor is how long a version stays loaded after its last weight has gone, for the callers that have yet to hear of that.
	lingerFor = 3 * time.Second
	// vacateFor is how long a machine counts as leaving after the last request to release it.
	vacateFor = 5 * time.Second
	// leastShare stands for a share of nothing, since 0 in an order means an equal part.
	leastShare = 1e-4
)

// Tracker is what one leader knows of the shared machines.
type Tracker struct {
	machines map[string]*machine
	versions map[string]*version
	due      time.Duration // when Place next has something to do
	arrived  time.Duration // when a machine was last new
	placed   []place.Machine
}

type machine struct {
	cell, machineType string
	report            wire.Holdings
	order             wire.Order // the latest, which the report may not show yet
	sentAt, failedAt  time.Duration
	vacateUntil       time.Duration
	releasable        bool
}

type version struct {
	place.Version
	unloadAt time.Duration // Never while it is wanted
	ready    float64
	failure  string
}

// New returns a tracker that has heard nothing.
func New() *Tracker {
	return &Tracker{machines: map[string]*machine{}, versions: map[string]*version{}}
}

// Hear takes one dispatcher's summary.
func (t *Tracker) Hear(dispatcher string, s *config.Summary, now time.Duration) {
	for _, reported := range s.Machines {
		if reported.Shared && reported.State == config.Serving {
			m := t.machine(reported.Name, now)
			m.cell, m.machineType = dispatcher, reported.Type
		}
		t.Touch()
	}
	for _, h := range s.Holdings {
		m := t.machine(h.Machine, now)
		if len(h.Failed) > len(m.report.Failed) {
			m.failedAt = now
		}
		m.report = h.Holdings
		if h.Order.Number >= m.order.Number {
			m.order = h.Order
		}
		t.Touch()
	}
}

func (t *Tracker) machine(name string, now time.Duration) *machine {
	if t.machines[name] == nil {
		t.machines[name], t.arrived = new(machine), now
	}
	return t.machines[name]
}

// Forget drops a machine that has gone.
func (t *Tracker) Forget(name string) { delete(t.machines, name) }

// Touch says that the machines or the versions may have changed.
func (t *Tracker) Touch() { t.due = 0 }

// Due reports whether Place may have anything to do.
func (t *Tracker) Due(now time.Duration) bool { return now >= t.due }

func (t *Tracker) wakeAt(at time.Duration) { t.due = min(t.due, at) }

// Gathering reports whether no machine has had an order yet, and one was new within some time.
func (t *Tracker) Gathering(within, now time.Duration) bool {
	for _, m := range t.machines {
		if m.order.Number > 0 {
			return false
		}
	}
	return now < t.arrived+within
}

// Empty reports whether a shared machine has yet to load, or to fail to load, its first version.
func (t *Tracker) Empty(name string) bool {
	m := t.machines[name]
	return m != nil && len(m.report.Held) == 0 && (m.report.Order.Number == 0 || len(m.report.Failed) < len(m.order.Versions))
}

// Vacate has a machine's copies loaded elsewhere, and reports whether it may be released. Ask again until it may.
func (t *Tracker) Vacate(name string, now time.Duration) bool {
	m := t.machines[name]
	if m == nil || len(m.report.Held) == 0 {
		return true
	}
	if m.vacateUntil <= now {
		t.Touch()
	}
	m.vacateUntil = now + vacateFor
	return m.releasable
}

// Ready returns the load that a version may be given, as of the latest Place.
func (t *Tracker) Ready(id string) float64 {
	if v := t.versions[id]; v != nil {
		return v.ready
	}
	return 0
}

// Failure says where and why a version failed, as of the latest Place. It is empty if it hasn't.
func (t *Tracker) Failure(id string) string {
	if v := t.versions[id]; v != nil {
		return v.failure
	}
	return ""
}

// Describe gives a machine's zone, memory and capacity, and whether it is leaving. It reports false for one that doesn't serve.
type Describe func(name, machineType string) (place.Machine, bool)

// Place works out what each machine should hold next. Call Orders afterwards.
func (t *Tracker) Place(wanted []place.Version, describe Describe, now time.Duration) {
	t.due, t.placed = node.Never, nil
	versions := t.withLingering(wanted, now)
	for _, name := range slices.Sorted(maps.Keys(t.machines)) {
		m := t.machines[name]
		described, serves := describe(name, m.machineType)
		m.releasable = !serves
		if !serves {
			continue
		}
		if now < m.vacateUntil {
			described.Leaving = true
			t.wakeAt(m.vacateUntil)
		}
		described.Name, described.Cell, described.Copies = name, m.cell, t.copies(name, now)
		t.placed = append(t.placed, described)
	}
	step := place.Next(t.placed, versions)
	for i := range t.placed {
		t.placed[i].Copies, t.machines[t.placed[i].Name].releasable = step.Lists[i], step.Releasable[i]
	}
	for i, v := range versions {
		t.versions[v.ID].ready = step.Ready[i]
	}
}

// withLingering notes which versions are wanted, and returns them with those that were until lately.
func (t *Tracker) withLingering(wanted []place.Version, now time.Duration) []place.Version {
	was, all := t.versions, slices.Clone(wanted)
	t.versions = make(map[string]*version, len(wanted))
	for _, v := range wanted {
		t.versions[v.ID] = &version{Version: v, unloadAt: node.Never}
		delete(was, v.ID)
	}
	for _, id := range slices.Sorted(maps.Keys(was)) {
		v := &version{Version: place.Version{ID: id, MemoryGB: was[id].MemoryGB}, unloadAt: min(was[id].unloadAt, now+lingerFor)}
		if now < v.unloadAt {
			t.versions[id], all = v, append(all, v.Version)
			t.wakeAt(v.unloadAt)
		}
	}
	return all
}

// copies returns how far a machine has come with its latest order.
func (t *Tracker) copies(name string, now time.Duration) (copies []place.Copy) {
	m := t.machines[name]
	for _, w := range m.order.Versions {
		c := place.Copy{ID: w.String()}
		failure := slices.IndexFunc(m.report.Failed, func(f wire.LoadFailure) bool { return f.Name == w.Name && f.Version == w.Version })
		if failure >= 0 {
			c.State = place.Failed
			if v := t.versions[c.ID]; v != nil {
				v.failure = "it failed on " + name + ": " + m.report.Failed[failure].Reason
			}
			t.wakeAt(m.failedAt + retryAfter)
		} else if slices.ContainsFunc(m.report.Held, func(h wire.Model) bool { return h.Name == w.Name && h.Version == w.Version }) {
			c.State = place.Held
		}
		copies = append(copies, c)
	}
	return copies
}

// Part is what one version has of the pool.
type Part struct {
	Share    float64        // of the pool's capacity
	Machines map[string]int // that hold it, by type
}

// Orders divides the machines' time among the versions, whose loads may have moved since Place. It returns the orders to send, by
// dispatcher, and the part of each version that is held.
func (t *Tracker) Orders(versions []place.Version, now time.Duration) (map[string][]config.Order, map[string]Part) {
	division, capacity := place.Divide(t.placed, versions), 0.0
	orders, holders := map[string][]config.Order{}, map[string]map[string]int{}
	for i, placed := range t.placed {
		m := t.machines[placed.Name]
		capacity += placed.Capacity
		if t.reorder(m, t.list(m, placed.Copies, division.Shares[i], now), now) {
			orders[m.cell] = append(orders[m.cell], config.Order{Machine: placed.Name, Order: m.order})
		}
		for id := range division.Shares[i] {
			if holders[id] == nil {
				holders[id] = map[string]int{}
			}
			holders[id][m.machineType]++
		}
	}
	parts := make(map[string]Part, len(versions))
	for i, v := range versions {
		if holders[v.ID] != nil {
			parts[v.ID] = Part{division.Capacity[i] / capacity, holders[v.ID]}
		}
	}
	return orders, parts
}

// list returns a machine's copies as an order has them. It leaves out a failure that is due for another try, which clears it.
func (t *Tracker) list(m *machine, copies []place.Copy, shares map[string]float64, now time.Duration) (list []wire.Wanted) {
	for _, c := range copies {
		if c.State == place.Failed && now >= m.failedAt+retryAfter {
			continue
		}
		id, v := catalog.ParseModelID(c.ID), t.versions[c.ID]
		w := wire.Wanted{Name: id.Model, Version: id.Version, MemoryGB: v.MemoryGB}
		w.Share = max(1, math.Floor(shares[c.ID]/leastShare)) / (1 / leastShare)
		if old := m.order.Find(w.Key()); old != nil && v.Planned == 0 {
			w.Share = old.Share // for its last queries
		}
		list = append(list, w)
	}
	return list
}

// reorder gives a machine a new order if its list has changed, and reports whether its order is to be sent.
func (t *Tracker) reorder(m *machine, list []wire.Wanted, now time.Duration) (send bool) {
	if m.order.Number == 0 || !slices.EqualFunc(list, m.order.Versions, alike) {
		m.order, send = wire.Order{Number: m.order.Number + 1, Versions: list}, true
	}
	if m.report.Order.Number == m.order.Number {
		return false
	}
	send = send || now >= m.sentAt+resendAfter
	if send {
		m.sentAt = now
	}
	t.wakeAt(m.sentAt + resendAfter)
	return send
}

// alike reports whether two entries differ by too little to be worth an order.
func alike(a, b wire.Wanted) bool {
	const drift = 0.05
	near := math.Abs(a.Share-b.Share) <= drift*max(a.Share, b.Share, drift)
	a.Share = b.Share
	return near && a == b
}
