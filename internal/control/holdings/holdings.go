// Package holdings keeps the machines of a shared pool in step with what package place decides.
//
// Its invariant is that a version counts as held only where the machine has reported it and the latest order lists it. Nothing here is
// saved: a new leader starts from the machines' reports, and numbers its orders after theirs.
package holdings

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/configs"
	"larkspur/internal/control/place"
)

const (
	// resendAfter is how long an order may go unreported before it is sent again.
	resendAfter = time.Second
	// retryAfter is how long a failed copy keeps its version from being loaded anywhere.
	retryAfter = time.Minute
	// patience is how long a new version waits for more copies than it needs to be safe.
	patience = 50 * time.Second
	// lingerFor is how long a version stays loaded after its last weight has gone, for the callers that have yet to hear of that.
	lingerFor = 3 * time.Second
	// vacateFor is how long a machine counts as leaving after the last request to release it.
	vacateFor = 5 * time.Second
	// leastShare stands for a share of nothing, since 0 in an order means an equal part.
	leastShare = 1e-4
)

// Tracker is what one leader knows of the shared machines.
type Tracker struct {
	dispatchers map[string]spell
	machines    map[string]*machine
	versions    map[string]*version
	crashes     map[string]crash
	retries     map[string]retry
	debuts      map[string]debut
	speeds      map[string]Speed
	speedsAt    time.Duration // when one last changed
	due         time.Duration // when Place next has something to do
	arrived     time.Duration // when a machine was last new
	placed      []place.Machine
	divided     []place.Version // as of the latest Orders
	usable      float64
	realGB      map[sizedType]float64    // see RealMemory
	configs     map[string]configs.Saved // see SetConfigs
	soles       map[configs.Copy]int     // how many machines that aren't shared have each
}

type machine struct {
	whereabouts
	// pinned is the one version of a machine that isn't shared. In a shared pool it serves that, gets no order, and counts as leaving.
	pinned                    *catalog.ModelID
	sole                      configs.Copy
	silentIn                  string             // the dispatcher that has it, while it has a digest and doesn't serve
	refused                   map[string]refusal // by version
	machineType               string
	report                    wire.Holdings
	order                     wire.Order // the latest, which the report may not show yet
	arrived, sentAt, failedAt time.Duration
	losses                    map[string]loss  // by version
	retries                   map[string]retry // by version, for its failed copies that are to be tried again soon
	vacateUntil               time.Duration
	joinedLate                bool // the pool was serving by then
	stocked                   bool // it has had all of some order loaded
	releasable                bool
	own                       bool // it is the operator's, and says nothing of the machines that can be rented
}

type version struct {
	place.Version
	waitsSince time.Duration // for its first weight
	unloadAt   time.Duration // Never while it is wanted
	ready      float64
	failure    string
	retried    bool       // the failure doesn't count yet, since its load is to be tried again
	absences   int        // machines that have no way to load it
	model      wire.Model // as some machine that holds it has described it

	crashedLately bool // see barCrashers
}

// New returns a tracker that has heard nothing.
func New() *Tracker {
	return &Tracker{
		machines: map[string]*machine{}, versions: map[string]*version{}, crashes: map[string]crash{}, debuts: map[string]debut{}, dispatchers: map[string]spell{},
		realGB: map[sizedType]float64{}, retries: map[string]retry{}, soles: map[configs.Copy]int{},
	}
}

// Hear takes one dispatcher's summary.
func (t *Tracker) Hear(dispatcher string, s *config.Summary, now time.Duration) {
	t.hearFrom(dispatcher, now)
	if s.Full {
		t.forgetFormer(dispatcher)
	}
	for _, reported := range s.Machines {
		if m := t.machines[reported.Name]; m != nil && reported.State == config.Gone {
			t.detach(m, dispatcher, now)
			if m.cell == "" && m.sole.Digest != "" { // it has never served, so nobody else will say so
				t.drop(reported.Name)
			}
			if dispatcher == m.silentIn {
				m.silentIn = ""
			}
		}
		if reported.State == config.Serving || (reported.State == config.Silent && reported.Config.Digest != "") { // its digest may be why
			t.setSole(t.machine(reported.Name, now), configs.Copy{ModelID: catalog.ModelID{Model: reported.Model.Name, Version: reported.Model.Version}, Key: reported.Config.Scope, Digest: reported.Config.Digest})
			t.machines[reported.Name].silentIn = dispatcher
		}
		if reported.State == config.Serving {
			m := t.machine(reported.Name, now)
			m.machineType, m.own = reported.Type, reported.Own
			m.attach(dispatcher, now)
			m.pinned, m.silentIn = nil, ""
			if !reported.Shared {
				m.pinned = &catalog.ModelID{Model: reported.Model.Name, Version: reported.Model.Version}
			}
		}
		t.Touch()
	}
	for _, h := range s.Holdings {
		m := t.machine(h.Machine, now)
		if len(h.Failed) > len(m.report.Failed) {
			m.failedAt = now
		}
		m.noteLosses(&h.Holdings, now)
		m.noteRefusals(&h.Holdings, now)
		t.noteProofs(&h)
		t.noteCrashes(&m.report, &h, now)
		t.noteTries(m, &h.Holdings, now)
		m.report = h.Holdings
		if h.Order.Number >= m.order.Number {
			m.order = h.Order
		}
		m.stocked = m.stocked || !m.loading()
		t.Touch()
	}
}

func (t *Tracker) machine(name string, now time.Duration) *machine {
	if t.machines[name] == nil {
		t.machines[name], t.arrived = &machine{arrived: now, joinedLate: t.usable > 0}, now
	}
	return t.machines[name]
}

func (m *machine) isPinned() bool { return m.pinned != nil }
func (m *machine) serves() bool   { return m.isPinned() || len(m.report.Held) > 0 }

// Forget drops a machine that has left the pool. One that is still there, and refused for its digest, becomes as one that has never served.
func (t *Tracker) Forget(name string) {
	m := t.machines[name]
	if m != nil && m.silentIn != "" && !t.configs[m.sole.ModelID.String()][m.sole.Key].Has(m.sole.Digest) {
		*m = machine{arrived: m.arrived, joinedLate: true, sole: m.sole, silentIn: m.silentIn}
		return
	}
	t.drop(name)
}

func (t *Tracker) drop(name string) {
	if m := t.machines[name]; m != nil {
		t.setSole(m, configs.Copy{})
	}
	delete(t.machines, name)
}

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

// Warming reports whether a shared machine is too new to be rated. In a first pool that ends with its first version. In one that
// serves it ends with its first order, or after warmFor, since a rating may not leave a machine out for over 10 s.
func (t *Tracker) Warming(name string, now time.Duration) bool {
	const warmFor = 9 * time.Second
	m := t.machines[name]
	if m == nil || m.isPinned() {
		return false
	}
	if m.joinedLate {
		return m.loading() && now < m.arrived+warmFor
	}
	return m.loading() && !m.serves()
}

func (m *machine) loading() bool {
	return m.report.Order.Number == 0 || len(m.report.Held)+len(m.report.Failed) < len(m.order.Versions)
}

// Vacate has a machine's copies loaded elsewhere, and reports whether it may be released. Ask again until it may.
func (t *Tracker) Vacate(name string, now time.Duration) bool {
	m := t.machines[name]
	if m == nil || !m.serves() {
		return true
	}
	if m.vacateUntil <= now {
		t.Touch()
	}
	m.vacateUntil = now + vacateFor
	return m.releasable
}

// Usable is as in place.Division, less what newcomers make unsure, as of the latest Orders. It is 0 before any, and for a nil tracker.
func (t *Tracker) Usable() float64 {
	if t == nil {
		return 0
	}
	return t.usable
}

// Cut starts giving up machines from what they held at the latest Orders. For a nil tracker, they hold nothing.
func (t *Tracker) Cut() *place.Cut {
	if t == nil {
		return place.NewCut(nil, nil)
	}
	return place.NewCut(t.placed, t.divided)
}

// Ready returns the load that a version may be given, as of the latest Place.
func (t *Tracker) Ready(id string) float64 {
	if v := t.versions[id]; v != nil {
		return v.ready
	}
	return 0
}

// Model describes a version, as of the latest Place. It is zero if no machine holds it.
func (t *Tracker) Model(id string) wire.Model {
	if v := t.versions[id]; v != nil {
		return v.model
	}
	return wire.Model{}
}

// Failure says where and why a version failed, as of the latest Place. It is empty if it hasn't.
func (t *Tracker) Failure(id string) string {
	if v := t.versions[id]; v != nil {
		return v.failure
	}
	return ""
}

// Blame is Failure, but is empty while the version's load is still to be tried again.
func (t *Tracker) Blame(id string) string {
	if v := t.versions[id]; v != nil && !v.retried {
		return v.failure
	}
	return ""
}

// Describe gives a machine's zone, memory and capacity, and whether it is leaving. It reports false for one that doesn't serve.
type Describe func(name, machineType string) (place.Machine, bool)

// Place works out what each machine should hold next. idOf gives the ID of a version that a worker has declared, perhaps by an alias.
// Call Orders afterwards.
func (t *Tracker) Place(wanted []place.Version, describe Describe, idOf func(catalog.ModelID) string, now time.Duration) {
	t.due, t.placed = node.Never, nil
	realGB := map[sizedType]float64{}
	versions := t.withLingering(wanted, now)
	maps.DeleteFunc(t.retries, func(id string, _ retry) bool { return t.versions[id] == nil })
	t.barCrashers(versions, now)
	for _, name := range slices.Sorted(maps.Keys(t.machines)) {
		m := t.machines[name]
		described, serves := describe(name, m.machineType)
		described.Blocks = m.report.OneServer
		m.releasable = !serves
		if !serves {
			continue
		}
		sized := sizedType{m.machineType, described.MemoryGB}
		described.MemoryGB = m.memoryOf(described.MemoryGB)
		if !described.Leaving && !m.own && m.report.MemoryGB > 0 {
			realGB[sized] = min(described.MemoryGB, cmp.Or(realGB[sized], described.MemoryGB))
		}
		if now < m.vacateUntil {
			described.Leaving = true
			t.wakeAt(m.vacateUntil)
		}
		described.Name, described.Cell, described.Copies = name, t.homeOf(m, now), t.copies(name, now)
		if m.isPinned() {
			described.Leaving, described.Copies = true, []place.Copy{{ID: idOf(*m.pinned), State: place.Held}}
		}
		t.placed = append(t.placed, described)
	}
	maps.Copy(t.realGB, realGB)
	t.followSpeeds(now)
	step := place.Next(t.placed, versions)
	for i := range t.placed {
		m := t.machines[t.placed[i].Name]
		t.placed[i].Cell, t.placed[i].Copies, m.releasable = m.cell, step.Lists[i], step.Releasable[i]
	}
	t.placeDebuts()
	for i, v := range versions {
		t.versions[v.ID].ready = step.Ready[i]
		if absences := t.versions[v.ID].absences; absences > 0 && absences == len(t.placed) {
			t.versions[v.ID].failure = "no machine's server has it, and none loads models on request"
		}
	}
}

// withLingering notes which versions are wanted, and returns them with those that were until lately.
func (t *Tracker) withLingering(wanted []place.Version, now time.Duration) []place.Version {
	was, all := t.versions, slices.Clone(wanted)
	t.versions = make(map[string]*version, len(wanted))
	for i, v := range wanted {
		t.versions[v.ID] = &version{Version: v, unloadAt: node.Never, waitsSince: now}
		if old := was[v.ID]; old != nil && v.Load == 0 {
			t.versions[v.ID].waitsSince, all[i].Impatient = old.waitsSince, now > old.waitsSince+patience
		}
		delete(was, v.ID)
	}
	for _, id := range slices.Sorted(maps.Keys(was)) {
		v := &version{Version: place.Version{ID: id, MemoryGB: was[id].MemoryGB, Settings: was[id].Settings}, unloadAt: min(was[id].unloadAt, now+lingerFor)}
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
		c.Overdue = slices.ContainsFunc(m.report.Overdue, func(o wire.Wanted) bool { return o.Key() == w.Key() })
		failure := slices.IndexFunc(m.report.Failed, func(f wire.LoadFailure) bool { return f.Name == w.Name && f.Version == w.Version })
		held := slices.IndexFunc(m.report.Held, func(h wire.Model) bool { return h.Name == w.Name && h.Version == w.Version })
		if failure >= 0 {
			f := &m.report.Failed[failure]
			r, retried := m.retries[c.ID]
			c.State, c.Absent = place.Failed, f.Absent || (retried && t.triesElsewhere(r, now))
			if v := t.versions[c.ID]; v != nil && f.Absent {
				v.absences++
			} else if v != nil && (!retried || v.failure == "") {
				v.failure, v.retried = "it failed on "+name+": "+f.Reason, retried
			}
			t.wakeAt(t.retryAt(m, c.ID))
		} else if held >= 0 {
			c.State = place.Held
			if v := t.versions[c.ID]; v != nil {
				v.model = m.report.Held[held]
			}
		}
		copies = append(copies, c)
	}
	return copies
}

// Part is what one version has of the pool.
type Part struct {
	Share    float64        // of the pool's capacity. It is at most its share of the load, since any more may be in the wrong zone.
	Sure     float64        // as place.Division.Sure returns it
	Machines map[string]int // that hold it, by type
}

// Orders divides the machines' time among the versions, whose loads may have moved since Place. It returns the orders to send, by
// dispatcher, and the part of each version that is held.
func (t *Tracker) Orders(versions []place.Version, now time.Duration) (map[string][]config.Order, map[string]Part) {
	division, capacity := place.Divide(t.placed, versions), 0.0
	newcomers, all := t.newcomers()
	usable := division.Usable(versions)
	if t.Stocking() {
		usable = max(usable, place.Utmost(t.placed, versions))
	}
	t.divided, t.usable = versions, usable*(1-unsureShare*newcomers/max(1, all))
	orders, holders := map[string][]config.Order{}, map[string]map[string]int{}
	for i, placed := range t.placed {
		m := t.machines[placed.Name]
		if !m.isPinned() && t.reorder(m, t.list(m, placed.Copies, division.Shares[i], now), now) {
			orders[m.cell] = append(orders[m.cell], config.Order{Machine: placed.Name, Order: m.order})
		}
		for _, c := range placed.Copies { // one that stands by counts too, since it serves as soon as the others are lost
			id := c.ID
			if c.State != place.Held {
				continue
			}
			if t.debutOn(m, id) == wire.Barred {
				continue
			}
			if holders[id] == nil {
				holders[id] = map[string]int{}
			}
			holders[id][m.machineType]++
		}
	}
	load := 0.0
	for i, part := range division.Capacity {
		if part > 0 {
			capacity, load = capacity+part, load+versions[i].Load
		}
	}
	parts, sure := make(map[string]Part, len(versions)), division.Sure(versions)
	for i, v := range versions {
		if division.Capacity[i] > 0 {
			parts[v.ID] = Part{min(division.Capacity[i]/capacity, max(v.Load, leastShare*v.Planned)/max(load, leastShare)), sure[i], holders[v.ID]}
		}
	}
	return orders, parts
}

// list returns a machine's copies as an order has them. It leaves out a failure that is due for another try, which clears it.
func (t *Tracker) list(m *machine, copies []place.Copy, shares map[string]float64, now time.Duration) (list []wire.Wanted) {
	for _, c := range copies {
		if c.State == place.Failed && now >= t.retryAt(m, c.ID) {
			continue
		}
		id, v := catalog.ParseModelID(c.ID), t.versions[c.ID]
		w := wire.Wanted{Name: id.Model, Version: id.Version, MemoryGB: v.MemoryGB, Cost: t.speeds[c.ID].Cost, Tilt: t.speeds[c.ID].Tilt}
		w.Debut, w.Settings = t.debutOn(m, c.ID), v.Settings
		w.Config, w.ConfigSaved = t.configOn(m, v)
		w.Share = max(1, math.Floor(shares[c.ID]/leastShare)) / (1 / leastShare)
		if _, useful := shares[c.ID]; !useful && t.usable > 0 {
			w.Share = wire.StandbyShare
		}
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
