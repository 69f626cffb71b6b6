package controller

import (
	"cmp"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/control/provider"
)

// A restored version lacks the machines that were rented since its backup, and lists some that have long gone. So nothing is
// rented until the listings must have shown all that runs. Meanwhile those machines are all that can serve, so they are
// adopted into the pool as far as the budget allows. That adds nothing to the bill.

// adoptWithin is how long a new leader waits to hear which machines serve. An orphan must be released within 10 s.
const adoptWithin = 5 * time.Second

// counted reports whether a whole listing must have shown every machine that was asked for before the founding, the restore or the doubt.
func (a *account) counted() bool {
	return a.listed && a.listedFrom >= max(0, a.countingSince+a.terms.Lag)
}

// mayLaunch reports whether enough is known to ask for machines. A backup's open request may have been settled since.
func (a *account) mayLaunch() bool {
	saved := &a.leader.state.Config
	if !saved.Uncounted {
		return a.listed && !a.awaitsPredecessors() && (saved.Doubted == 0 || a.counted())
	}
	orphans := a.orphansPrice()
	return a.counted() && (orphans == 0 || saved.Liability()+orphans+saved.Predecessors.Bill <= saved.Settings.Budget)
}

// recount brings a restored version in line with what the cloud runs.
func (l *leader) recount(d *draft, now time.Duration) {
	a, h := l.account, l.health
	if d.base.Doubted != 0 && a.counted() {
		if d.change.Doubted = new(uint64); a.terms.Lag > 0 { // or else with the next version that is saved anyway
			d.note("the listings show no machine of a lost version, so renting may go on")
		}
	}
	if !d.base.Uncounted || !a.listed || (now < h.began+adoptWithin && (!h.informed(now) || len(h.inherited) > 0)) {
		return
	}
	var found []provider.Instance
	for id, orphan := range a.orphans {
		_, adopted := d.base.withID(id)
		if _, going := a.releases.waiting[id]; !adopted && !going && !a.instances[id].ended {
			found = append(found, orphan)
		}
	}
	if len(found) > 0 {
		for _, m := range d.settings().Models {
			l.standIn(d, m.Name, found)
		}
		l.adopt(d, found)
	} else if len(a.orphans) == 0 && a.counted() {
		d.change.Counted = true
		d.note("all that the cloud ran before the restore is known")
	}
}

// standIn gives a share of a model's queries to the version that most of its orphans run, if the backup gave it none, and
// rolls that version back. So they serve until the backup's versions have machines.
func (l *leader) standIn(d *draft, model string, orphans []provider.Instance) {
	s, running := d.settings(), map[string]int{}
	m := s.Model(model)
	for _, got := range orphans {
		if listed := s.typeOf(got); listed != "" {
			for _, v := range m.Versions {
				running[v.Version] += count(v.Tag == tagOf(listed))
			}
		} else if got.Runs.Model == model && got.Runs.Check() == nil && s.Catalog.Type(catalog.Tagged(got.Type, m.heaviest().Tag)) != nil {
			running[got.Runs.Version]++
		}
	}
	others := len(d.find(func(x Machine) bool { return slices.Contains(m.tags(), tagOf(x.Type)) && l.health.attached(x.Name) }))
	version := ""
	for _, name := range sortedKeys(running) {
		if v := m.Version(name); v != nil && (v.Weight > 0 || v.Retired) {
			others += running[name]
		} else if running[name] > running[version] {
			version = name
		}
	}
	if version == "" || m.Rollout.active() {
		return
	}
	before := *s
	m = d.editModel(model)
	for i := range m.Versions {
		m.Versions[i].Before = m.Versions[i].Weight
	}
	if err := l.addVersion(d, model, &RolloutEdit{ModelID: catalog.ModelID{Model: model, Version: version}}); err != nil {
		*d.editSettings() = before
		return
	}
	m = d.editModel(model)
	m.Rollout = Rollout{Version: version}
	m.aim(config.WholeWeight * running[version] / (running[version] + others))
	for i := range m.Versions {
		m.Versions[i].Weight = m.Versions[i].Goal
	}
	m.rollBack()
	d.note("%s/%s, which the restore gave up, serves until it is rolled back", model, version)
}

// adopt puts orphans in the pool, and releases those that have no place. Each takes that of machines
// which the cloud doesn't list, and one that serves that of any which don't.
func (l *leader) adopt(d *draft, orphans []provider.Instance) {
	serves := func(i provider.Instance) int { return count(l.health.attached(i.Machine.Name)) }
	slices.SortFunc(orphans, func(x, y provider.Instance) int { return cmp.Or(serves(y)-serves(x), cmp.Compare(x.ID, y.ID)) })
	unlisted := func(m Machine) int {
		i, known := l.account.instances[m.id()]
		return count(l.account.listedFrom >= 0 && (!known || i.ended))
	}
	idle, free := l.victims(d, func(m Machine) bool {
		_, unreported := l.health.inherited[m.Name]
		return m.inPool() && (!l.health.attached(m.Name) || (unreported && unlisted(m) > 0))
	}), d.free()
	slices.SortStableFunc(idle, func(x, y Machine) int { return unlisted(y) - unlisted(x) })
	for _, got := range orphans {
		m := Machine{Name: got.Machine.Name, Type: d.settings().typeOf(got), Seat: got.Machine.Seat, Price: got.MaxPrice}
		if s := d.settings(); m.Type == "" && serves(got) > 0 && len(s.Models) == 0 && s.Catalog.Type(got.Type) != nil &&
			got.Runs.Model == cmp.Or(s.SoleModel, s.Catalog.First().Model) {
			m.Type, m.Stray = got.Type, true
		}
		_, taken := d.machine(m.Name)
		usable := m.Name != "" && m.Type != "" && m.Price > 0 && !taken
		for ; usable && free < m.Price && len(idle) > 0 && serves(got)+unlisted(idle[0]) > 0; idle = idle[1:] {
			d.move(idle[0], Evicted, "gave way to machines that run")
			free += idle[0].Price
		}
		if !usable || free < m.Price {
			l.account.release(got.ID, got.Type, got.MaxPrice)
			continue
		}
		if got.ID != m.Name {
			m.ID = got.ID
		}
		d.move(m, Booting, "rented after the backup")
		free -= m.Price
	}
}

// replaceStrays has each stray replaced. Where the budget has no room for both, they go first in waves, once that buys anything.
func (l *leader) replaceStrays(d *draft) {
	t, strays := &l.troubles, sortedKeys(d.base.strays)
	for i, name := range strays {
		m := t.machines[name]
		m.replace, m.inWave = true, i <= d.base.Version.Machines/dipWaves && l.account.mayLaunch() && len(d.base.passing) == 0
		t.machines[name] = m
	}
}

// typeOf returns the name that the catalog has for an instance's type and model version, if it has one.
func (s *Settings) typeOf(got provider.Instance) string {
	for _, t := range s.Catalog.Types {
		var runs catalog.ModelID
		if r := s.runs(t.Name); r != nil {
			runs = r.ModelID
		}
		if plainType(t.Name) == got.Type && runs == got.Runs {
			return t.Name
		}
	}
	return ""
}
