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
	"larkspur/internal/control/edits"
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
	editor   edits.Editor
	now      time.Duration
	adopted  bool // some machine has joined the pool in this step
}

// Step writes one round's part of the rebuild into a draft, whose base must be Rebuilding. It reports whether any machine joined the pool.
func Step(d *store.Draft, bill *ledger.Ledger, serving *presence.Tracker, machines *fleet.Fleet, ed edits.Editor, now time.Duration) (adopted bool) {
	r := rebuilder{ledger: bill, presence: serving, fleet: machines, editor: ed, now: now}
	r.rebuild(d)
	return r.adopted
}

func (r *rebuilder) rebuild(d *store.Draft) {
	if found := r.ledger.Orphans(); len(found) > 0 {
		r.adopt(d, r.wakeVersions(d, found))
	} else if d.Base.Counted() && r.ledger.Listed() && r.orphansFitCut(d) {
		d.Change.Rebuilt = true
		d.Note("all that the cloud ran before the restore is known")
	}
}

// orphansFitCut reports whether no cut is unmet, or the spare money pays for the orphans.
func (r *rebuilder) orphansFitCut(d *store.Draft) bool {
	return !d.Base.CutUnmet || r.ledger.OrphansPrice() <= d.Base.Spare()
}

// wakeVersions lists or wakes a version that orphans run, and returns those that needn't wait for another round. It takes one
// version a round, since a version keeps its slot and its place in the list only once its machines have been saved.
func (r *rebuilder) wakeVersions(d *store.Draft, orphans []provider.Instance) []provider.Instance {
	s, asleep, listed := d.Settings(), map[string][]provider.Instance{}, ""
	for _, got := range orphans {
		m, id := s.Model(got.Runs.Model), ""
		if name := typeOf(s, got); name != "" {
			if m, v := s.VersionOf(name); m != nil && d.Base.Dormant(m, v) {
				id, listed = m.ID(v), max(listed, m.ID(v))
			}
		} else if runsVersionOf(got, m) && s.Catalog.Find(catalog.Tagged(got.Type, m.Heaviest().Tag)) != nil {
			id = got.Runs.String()
		}
		asleep[id] = append(asleep[id], got)
	}
	ids := sets.Sorted(asleep)
	next := cmp.Or(listed, ids[len(ids)-1]) // a new one would unlist those that sleep
	if next == "" {
		return orphans
	}
	before, id, ready := *s, catalog.ParseModelID(next), append(asleep[""], asleep[next]...)
	before.Models = slices.Clone(s.Models) // which a draft may change in place
	if err := r.editor.AddVersion(d, id.Model, &edits.RolloutEdit{ModelID: id}); err != nil {
		*d.EditSettings() = before
		return ready
	}
	d.Note("%s has machines that the backup lacks", next)
	for _, got := range asleep[next] { // a new version gets no retiring type
		if t := before.Catalog.Find(catalog.Tagged(got.Type, before.Model(id.Model).Heaviest().Tag)); t != nil && typeOf(d.Settings(), got) == "" {
			retagged := *t
			retagged.Name = catalog.Tagged(got.Type, d.Settings().Model(id.Model).Version(id.Version).Tag)
			d.EditSettings().AddRetiring(retagged)
		}
	}
	return ready
}

// runsVersionOf reports whether an instance runs a well-named version of m, which may be nil.
func runsVersionOf(got provider.Instance, m *store.Model) bool {
	listed := m != nil && !m.Open()
	return listed && m.Name == got.Runs.Model && got.Runs.Check() == nil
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
	mayWait := !d.Base.Counted() && r.ledger.OrphansPrice() <= d.Base.Spare()+d.Settings().Budget-d.Base.Settings.Budget
	// A shared machine that the restored version gives another type must join again. One that never does holds nothing.
	mayRejoin := r.now < r.presence.Began()+AdoptWithin
	dealt := newDeal(d)
	for _, got := range orphans {
		m, usable := machineOf(d, got, serves(got), dealt)
		nextGivesWay := func() bool { return len(idle) > 0 && (serves(got) || d.Base.Queued(idle[0])) }
		for ; usable && free < m.Price && nextGivesWay(); idle = idle[1:] {
			d.Move(idle[0], store.Evicted, "gave way to machines that run")
			free += idle[0].Price
		}
		switch {
		case usable && m.Price <= free:
			d.Move(m, m.Stage, "found at the cloud")
			free, r.adopted = free-m.Price, true
			dealt[catalog.TagOf(m.Type)] += m.Price
		case mayRejoin && isLeftFromSharing(d.Settings(), got) && !serves(got):
		case mayWait && (m.Name == "" || serves(got)):
		default:
			r.ledger.Release(got.ID, got.Type, got.MaxPrice)
		}
	}
}

// machineOf returns the machine that an orphan would be in a draft's pool, and whether it can be one.
func machineOf(d *store.Draft, got provider.Instance, serves bool, dealt deal) (m store.Machine, usable bool) {
	s := d.Settings()
	m = store.Machine{Name: got.Machine.Name, Type: typeOf(s, got), Seat: got.Machine.Seat, Price: got.MaxPrice, Stage: store.Booting}
	if got.ID != m.Name {
		m.ID = got.ID
	}
	if serves {
		m.Stage = store.Serving
	}
	// A stray may be at no dispatcher just now, since the restored version gives it another type and it must join again.
	if m.Type == "" && s.OpenTo(got.Runs.Model) && s.Catalog.Find(got.Type) != nil {
		m.Type, m.Stray = got.Type, true
	}
	if serves && isLeftFromSharing(s, got) {
		m.Type, m.Stray = dealt.typeFor(s, got), true
	}
	_, taken := d.Machine(m.Name)
	complete := m.Name != "" && m.Type != "" && m.Price > 0
	return m, complete && !taken
}

// typeOf returns the name that the catalog has for an instance's type and model version, if it has one.
func typeOf(s *store.Settings, got provider.Instance) string {
	for _, name := range []string{got.Type, catalog.Tagged(got.Type, got.Runs.String())} {
		var runs catalog.ModelID
		if r := s.Runs(name); r != nil {
			runs = r.ModelID
		}
		if s.Catalog.Find(name) != nil && runs == got.Runs {
			return name
		}
	}
	return ""
}
