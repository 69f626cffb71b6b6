package controller

import (
	"cmp"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/pool"
	"larkspur/internal/control/provider"
)

// A backup lacks the machines that were rented since, and lists some that have long gone. So a restored version has none, and
// the listings rebuild its pool: it adopts what they show, as far as the budget allows. That adds nothing to the bill. Those
// machines are all that can serve until the cloud has been counted, so none is released as spare, and the weights go where they are.

// adoptWithin is how long a new leader waits to hear which machines serve. An orphan must be released within 10 s.
const adoptWithin = 5 * time.Second

// awaitsPool reports whether a restored leader has yet to hear what runs and serves. A plan would then rate an empty pool.
func (l *leader) awaitsPool(now time.Duration) bool {
	heard := l.health.informed(now) && (l.opts.Provider == nil || l.ledger.Listed())
	return l.state.Rebuilding && !heard && now < l.health.began+adoptWithin
}

// awaitsMachines reports whether the listings may yet show machines of a type or a version that has none.
func (l *leader) awaitsMachines() bool { return l.state.Rebuilding && l.opts.Provider != nil }

// rebuild brings a restored version in line with what the cloud runs.
func (l *leader) rebuild(d *draft) {
	if !d.base.Rebuilding {
		return
	}
	if found := l.ledger.Orphans(); len(found) > 0 {
		l.adopt(d, l.wakeVersions(d, found))
	} else if d.base.Counted() && l.ledger.Listed() && (!d.base.CutUnmet || l.ledger.OrphansPrice() <= d.base.spare()) {
		d.change.Rebuilt = true
		d.note("all that the cloud ran before the restore is known")
	}
}

// wakeVersions lists or wakes a version that orphans run, and returns those that needn't wait for another round. It takes one
// version a round, since a version keeps its slot and its place in the list only once its machines have been saved.
func (l *leader) wakeVersions(d *draft, orphans []provider.Instance) []provider.Instance {
	s, asleep, listed := d.settings(), map[string][]provider.Instance{}, ""
	for _, got := range orphans {
		m, id := s.Model(got.Runs.Model), ""
		if name := s.typeOf(got); name != "" {
			if m, v := s.versionOf(name); m != nil && d.base.dormant(m, v) {
				id, listed = m.ID(v), max(listed, m.ID(v))
			}
		} else if m != nil && !m.Open() && m.Name == got.Runs.Model && got.Runs.Check() == nil && s.Catalog.Find(catalog.Tagged(got.Type, m.Heaviest().Tag)) != nil {
			id = got.Runs.String()
		}
		asleep[id] = append(asleep[id], got)
	}
	ids := sortedKeys(asleep)
	next := cmp.Or(listed, ids[len(ids)-1]) // a new one would unlist those that sleep
	if next == "" {
		return orphans
	}
	before, id, ready := *s, catalog.ParseModelID(next), append(asleep[""], asleep[next]...)
	before.Models = slices.Clone(s.Models) // which a draft may change in place
	if err := l.addVersion(d, id.Model, &RolloutEdit{ModelID: id}); err != nil {
		*d.editSettings() = before
		return ready
	}
	d.note("%s has machines that the backup lacks", next)
	for _, got := range asleep[next] { // a new version gets no retiring type
		if t := before.Catalog.Find(catalog.Tagged(got.Type, before.Model(id.Model).Heaviest().Tag)); t != nil && d.settings().typeOf(got) == "" {
			retagged := *t
			retagged.Name = catalog.Tagged(got.Type, d.settings().Model(id.Model).Version(id.Version).Tag)
			d.editSettings().addRetiring(retagged)
		}
	}
	return ready
}

// adopt puts orphans in the pool, those that serve first. Each may take the place of a queued machine, and one that serves that
// of any which doesn't.
func (l *leader) adopt(d *draft, orphans []provider.Instance) {
	serves := func(i provider.Instance) bool { return l.health.attached(i.Machine.Name) }
	slices.SortFunc(orphans, func(x, y provider.Instance) int {
		return cmp.Or(count(serves(y))-count(serves(x)), cmp.Compare(x.ID, y.ID))
	})
	idle, free := l.victims(d.find(func(m Machine) bool { return m.inPool() && !l.health.attached(m.Name) }), d.membership().CellCount()), d.free()
	// A listing may show an instance before its name, so one that can't be placed may wait for the count, if the budget holds it.
	mayWait := !d.base.Counted() && l.ledger.OrphansPrice() <= d.base.spare()+d.settings().Budget-d.base.Settings.Budget
	for _, got := range orphans {
		m, usable := d.machineOf(got, serves(got))
		for ; usable && free < m.Price && len(idle) > 0 && (serves(got) || d.base.queued(idle[0])); idle = idle[1:] {
			d.move(idle[0], Evicted, "gave way to machines that run")
			free += idle[0].Price
		}
		switch {
		case usable && m.Price <= free:
			d.move(m, m.Stage, "found at the cloud")
			free, l.adopted = free-m.Price, true
		case mayWait && (m.Name == "" || serves(got)):
		default:
			l.ledger.Release(got.ID, got.Type, got.MaxPrice)
		}
	}
}

// machineOf returns the machine that an orphan would be in a draft's pool, and whether it can be one.
func (d *draft) machineOf(got provider.Instance, serves bool) (m Machine, usable bool) {
	s := d.settings()
	m = Machine{Name: got.Machine.Name, Type: s.typeOf(got), Seat: got.Machine.Seat, Price: got.MaxPrice, Stage: Booting}
	if got.ID != m.Name {
		m.ID = got.ID
	}
	if serves {
		m.Stage = Serving
	}
	// A stray may be at no dispatcher just now, since the restored version gives it another type and it must join again.
	if m.Type == "" && s.openTo(got.Runs.Model) && s.Catalog.Find(got.Type) != nil {
		m.Type, m.Stray = got.Type, true
	}
	_, taken := d.machine(m.Name)
	return m, m.Name != "" && m.Type != "" && m.Price > 0 && !taken
}

// replaceStrays has each stray replaced. Where the budget has no room for both, they go first in waves, once that buys anything.
func (l *leader) replaceStrays(d *draft) {
	t, strays := &l.troubles, sortedKeys(d.base.strays)
	for i, name := range strays {
		m := t.machines[name]
		m.replace, m.inWave = true, i <= d.base.Version.Machines/pool.DipWaves && d.base.Counted() && len(d.base.passing) == 0
		t.machines[name] = m
	}
}

// typeOf returns the name that the catalog has for an instance's type and model version, if it has one.
func (s *Settings) typeOf(got provider.Instance) string {
	for _, name := range []string{got.Type, catalog.Tagged(got.Type, got.Runs.String())} {
		var runs catalog.ModelID
		if r := s.runs(name); r != nil {
			runs = r.ModelID
		}
		if s.Catalog.Find(name) != nil && runs == got.Runs {
			return name
		}
	}
	return ""
}
