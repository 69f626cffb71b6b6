// Package rebuild gives a restored cluster its pool back, from what the cloud runs.
//
// Its invariant is that it rents nothing, and never takes the pool over the budget.
//
// A backup lacks the machines that were rented since, and lists some that have long gone. So a restored version has none, and
// the listings rebuild its pool: it adopts what they show, as far as the budget allows. That adds nothing to the bill. Those
// machines are all that can serve until the cloud has been counted, so none is released as spare, and the weights go where they are.
package rebuild

import (
	"cmp"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/fleet"
	"larkspur/internal/control/ledger"
	"larkspur/internal/control/presence"
	"larkspur/internal/control/provider"
	"larkspur/internal/control/store"
)

// AdoptWithin is how long a new leader waits to hear which machines serve. An orphan must be released within 10 s.
const AdoptWithin = 5 * time.Second

// rebuilder is one step of a rebuild.
type rebuilder struct {
	ledger   *ledger.Ledger
	presence *presence.Tracker
	fleet    *fleet.Fleet
	now      time.Duration
	adopted  bool // some machine has joined the pool in this step
}

// Step writes one round's part of the rebuild into a draft, whose base must be Rebuilding. It reports whether any machine joined the pool.
func Step(d *store.Draft, bill *ledger.Ledger, serving *presence.Tracker, machines *fleet.Fleet, now time.Duration) (adopted bool) {
	r := rebuilder{ledger: bill, presence: serving, fleet: machines, now: now}
	r.rebuild(d)
	return r.adopted
}

func (r *rebuilder) rebuild(d *store.Draft) {
	if found := r.ledger.Orphans(); len(found) > 0 {
		d.ListRunning(sightings(d.Settings(), found))
		r.adopt(d, found)
	} else if d.Base.Counted() && r.ledger.Listed() && r.orphansFitCut(d) && r.weighed(d) {
		d.Change.Rebuilt = true
		d.Note("all that the cloud ran before the restore is known")
	}
}

// orphansFitCut reports whether no cut is unmet, or the spare money pays for the orphans.
func (r *rebuilder) orphansFitCut(d *store.Draft) bool {
	return !d.Base.CutUnmet || r.ledger.OrphansPrice() <= d.Base.Spare()
}

// weighed reports whether the weights have had their chance to follow the machines: each that was found, of a model with several
// versions, has joined and been rated, or has been given up. A version with no weight would otherwise lose its machines as spare.
func (r *rebuilder) weighed(d *store.Draft) bool {
	versions := map[string]*store.ModelVersion{} // by tag
	d.Settings().EachPool(func(m *store.Model, v *store.ModelVersion) {
		if len(m.Versions) > 1 && !m.Heaviest().Retired {
			versions[v.Tag] = v
		}
	})
	for name, m := range d.Base.Machines() {
		v := versions[catalog.TagOf(m.Type)]
		found := v != nil && (m.Stage == store.Serving || (m.Stage == store.Booting && v.Goal == 0))
		if found && (!r.presence.Attached(name) || len(d.Base.PoolRating(v).Healthy) == 0 || d.Base.PoolRating(v).Provisional) {
			return false
		}
	}
	return true
}

// sightings returns the versions that orphans run.
func sightings(s *store.Settings, orphans []provider.Instance) (seen []store.Sighting) {
	kinds := map[string]provider.Instance{}
	for _, got := range orphans {
		kinds[catalog.Tagged(got.Type, got.Runs.String())] = got
	}
	for _, kind := range sets.Sorted(kinds) {
		got := kinds[kind]
		id := got.Runs
		if id == (catalog.ModelID{}) || id == catalog.SharedModels {
			id = catalog.ModelID{Model: cmp.Or(s.Model("").Name, s.Catalog.First().Model)}
		}
		if m := s.Keeps(id.Model); m != nil && got.Type != "" && got.MaxPrice > 0 {
			seen = append(seen, store.Sighting{ModelID: id, Types: describe(got, s.Catalog.TypesOf(s.PoolTag(m.Heaviest().Tag)))})
		}
	}
	return seen
}

// describe returns an instance's type, from among some that its model has. If they lack it, nobody knows its profile. It then gets
// that of the type with the nearest price, which the leader corrects as it measures the machines' speed.
func describe(got provider.Instance, known []catalog.Type) []catalog.Type {
	if i := slices.IndexFunc(known, func(t catalog.Type) bool { return store.PlainType(t.Name) == got.Type }); i >= 0 {
		return known[i : i+1]
	}
	if len(known) == 0 {
		return nil
	}
	gap := func(t catalog.Type) catalog.Money { return max(t.Price-got.MaxPrice, got.MaxPrice-t.Price) }
	t := slices.MinFunc(known, func(a, b catalog.Type) int { return cmp.Compare(gap(a), gap(b)) })
	t.Name, t.Price, t.InstanceTypes = got.Type, got.MaxPrice, nil
	if t.Zone != "" {
		t.Zone = cmp.Or(got.Zone, t.Zone)
	}
	return []catalog.Type{t}
}

// withVersion names the version of an instance that runs the cluster's first one, if the settings no longer say which that was.
func (r *rebuilder) withVersion(s *store.Settings, got provider.Instance) provider.Instance {
	if got.Runs == (catalog.ModelID{}) && TypeOf(s, got) == "" {
		got.Runs = r.presence.Runs(got.Machine.Name)
	}
	return got
}

// adopt puts orphans in the pool, those that serve first. Each may take the place of a queued machine, and one that serves that
// of any which doesn't.
func (r *rebuilder) adopt(d *store.Draft, orphans []provider.Instance) {
	serves := func(i provider.Instance) bool { return r.presence.Attached(i.Machine.Name) }
	slices.SortFunc(orphans, func(x, y provider.Instance) int {
		return cmp.Or(sets.OneIf(serves(y))-sets.OneIf(serves(x)), cmp.Compare(x.ID, y.ID))
	})
	idle, free := r.fleet.Victims(d.Find(func(m store.Machine) bool { return m.InPool() && !r.presence.Attached(m.Name) }), d.Membership().CellCount()), d.Free()
	// A listing may show an instance before its name, so one that can't be placed may wait for the count, if the budget holds it.
	mayWait := !d.Base.Counted() && !r.ledger.Waited() && r.ledger.OrphansPrice() <= d.Base.Spare()+d.Settings().Budget-d.Base.Settings.Budget
	// A shared machine that the restored version gives another type must join again. One that never does holds nothing.
	// A machine whose version the cloud doesn't name must join to say it.
	mayRejoin := r.now < r.presence.Began()+AdoptWithin
	dealt := newDeal(d)
	for _, got := range orphans {
		m, usable := machineOf(d, r.withVersion(d.Settings(), got), serves(got), dealt)
		nextGivesWay := func() bool { return len(idle) > 0 && (serves(got) || d.Base.Queued(idle[0])) }
		for ; usable && free < m.Price && nextGivesWay(); idle = idle[1:] {
			d.Move(idle[0], store.Evicted, "gave way to machines that run")
			free += idle[0].Price
		}
		switch {
		case usable && m.Price <= free:
			d.Move(m, m.Stage, "found at the cloud")
			if m.Stage == store.Serving {
				r.presence.Expect(m.Name, r.now)
			}
			free, r.adopted = free-m.Price, true
			dealt[catalog.TagOf(m.Type)] += m.Price
		case mayRejoin && (isLeftFromSharing(d.Settings(), got) || (m.Name != "" && m.Type == "" && got.Runs == catalog.ModelID{})) && !serves(got):
		case mayWait && (m.Name == "" || serves(got)):
		default:
			r.ledger.Release(got.ID, got.Type, got.MaxPrice)
		}
	}
}

// machineOf returns the machine that an orphan would be in a draft's pool, and whether it can be one.
func machineOf(d *store.Draft, got provider.Instance, serves bool, dealt deal) (m store.Machine, usable bool) {
	s := d.Settings()
	m = store.Machine{Name: got.Machine.Name, Type: TypeOf(s, got), Seat: got.Machine.Seat, Price: got.MaxPrice, Stage: store.Booting}
	if got.ID != m.Name {
		m.ID = got.ID
	}
	// A stray may be at no dispatcher just now, since the restored version gives it another type and it must join again.
	hasOnePool := s.SharesMachines || s.Model("").Open()
	if m.Type == "" && hasOnePool && s.Keeps(got.Runs.Model) != nil && s.Catalog.Find(got.Type) != nil {
		m.Type, m.Stray = got.Type, true
	}
	if serves && isLeftFromSharing(s, got) {
		m.Type, m.Stray = dealt.typeFor(s, got), true
	}
	// One that has had its time to boot is missing if it doesn't serve, and is given up as soon as any other would be.
	if t := s.Catalog.Find(m.Type); serves || (t != nil && !got.Pending && got.Age > t.Boot) {
		m.Stage = store.Serving
	}
	_, taken := d.Machine(m.Name)
	complete := m.Name != "" && m.Type != "" && m.Price > 0
	return m, complete && !taken
}

// TypeOf returns the name that the catalog has for an instance's type and model version, if it has one.
// It goes by the version's name, since the first version has a tag only if it has been rolled out again.
func TypeOf(s *store.Settings, got provider.Instance) string {
	name := got.Type
	switch m := s.Model(got.Runs.Model); {
	case s.SharesMachines != (got.Runs == catalog.SharedModels):
		return ""
	case s.SharesMachines, got.Runs == catalog.ModelID{}:
	case m == nil || m.Version(got.Runs.Version) == nil:
		return ""
	default:
		name = catalog.Tagged(name, m.Version(got.Runs.Version).Tag)
	}
	if s.Catalog.Find(name) == nil {
		return ""
	}
	return name
}
