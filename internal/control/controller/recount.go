package controller

import (
	"cmp"
	"math"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/control/provider"
)

// A restored version lacks the machines that were rented since its backup, and lists some that have long gone. So nothing is
// rented until the listings must have shown all that runs. Meanwhile those machines are all that can serve, so they are
// adopted into the pool as far as the budget allows. That adds nothing to the bill. None is released as spare until all are
// counted, and the weights go where the machines are.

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
		d.change.Doubted = new(uint64)
		if a.terms.Lag > 0 { // or else with the next version that is saved anyway
			d.note("the listings have caught up, so renting may go on")
		}
	}
	settling := d.base.Uncounted && l.settling(d)
	a.adopted = a.adopted || settling
	if !d.base.Uncounted || !a.listed || (now < h.began+adoptWithin && (!h.informed(now) || len(h.inherited) > 0)) {
		return
	}
	var found []provider.Instance
	for id, orphan := range a.orphans {
		if _, going := a.releases.waiting[id]; !d.base.owns(orphan) && !going && !a.instances[id].ended {
			found = append(found, orphan)
		}
	}
	if len(found) > 0 {
		found = l.freeNames(d, found)
		if len(found) > 0 {
			l.adopt(d, l.wakeVersions(d, found))
		}
	} else if len(a.orphans) == 0 && a.counted() && !settling {
		d.change.Counted = true
		d.note("all that the cloud ran before the restore is known")
	}
}

// freeNames removes the machines that a draft only waits for, if orphans run under their names. A machine is asked for again only
// once its request has been settled. So the lost versions settled such a request, and it is like any other that the backup lacks.
// It returns the orphans that needn't wait for the outcome of one that is being sent.
func (l *leader) freeNames(d *draft, orphans []provider.Instance) []provider.Instance {
	const cause = "asked for again after the backup"
	runs := map[string]bool{}
	for _, got := range orphans {
		runs[got.Machine.Name] = true
		if m, listed := d.machine(got.Machine.Name); listed && (d.base.queued(m) || d.requeued[m.Name]) {
			d.remove(m, cause)
		}
	}
	for _, r := range d.base.requestsAfter(&d.change) {
		try := l.account.attempt(r)
		if try.calling && l.env.Now() < try.since+adoptWithin {
			for _, asked := range r.Machines {
				delete(runs, asked.Name)
			}
		}
		sent := try.calling || try.lastDoubt > try.firstDoubt || (l.account.counted() && l.account.terms.Lag > 0)
		if sent || try.spent() || !slices.ContainsFunc(r.Machines, func(m provider.Machine) bool { return runs[m.Name] }) {
			continue // it may have been sent since the restore, or may still be open
		}
		d.change.Settled, try.outcome = append(d.change.Settled, r.Token), &provider.Outcome{Refusal: provider.ErrWithdrawn}
		for _, asked := range r.Machines {
			if m, listed := d.machine(asked.Name); listed {
				d.remove(m, cause)
			}
		}
	}
	return slices.DeleteFunc(orphans, func(got provider.Instance) bool { return !runs[got.Machine.Name] })
}

// settling reports whether a machine has joined, and is yet to be rated.
func (l *leader) settling(d *draft) bool {
	return slices.ContainsFunc(sortedKeys(d.base.passing), func(name string) bool {
		return d.base.machines[name].Stage == Booting && l.health.attached(name)
	})
}

// wakeVersions lists or wakes a version that orphans run, and returns those that needn't wait for another round. It takes one
// version a round, since a version keeps its slot and its place in the list only once its machines have been saved.
func (l *leader) wakeVersions(d *draft, orphans []provider.Instance) (ready []provider.Instance) {
	s, asleep := d.settings(), map[string][]provider.Instance{}
	listed := ""
	for _, got := range orphans {
		m, id := s.Model(got.Runs.Model), ""
		if name := s.typeOf(got); name != "" {
			if m, v := s.versionOf(name); m != nil && d.base.dormant(m, v) {
				id, listed = m.ID(v), max(listed, m.ID(v))
			}
		} else if m != nil && m.Name == got.Runs.Model && got.Runs.Check() == nil && s.Catalog.Type(catalog.Tagged(got.Type, m.heaviest().Tag)) != nil {
			id = got.Runs.String()
		}
		asleep[id] = append(asleep[id], got)
	}
	ids := sortedKeys(asleep)
	next := cmp.Or(listed, ids[len(ids)-1]) // a new one would unlist those that sleep
	if next == "" {
		return orphans
	}
	before, id := *s, catalog.ParseModelID(next)
	if err := l.addVersion(d, id.Model, &RolloutEdit{ModelID: id}); err != nil {
		*d.editSettings() = before
	} else {
		d.note("%s has machines that the backup lacks", next)
	}
	return append(asleep[""], asleep[next]...)
}

// followMachines shares a model's queries by its versions' ratings, if the restored weights leave it short and that holds more.
// The goals stay the backup's, so the weights return as in any rollout, once machines can be rented.
func (l *leader) followMachines(d *draft, m *Model, ratings map[string]Rating) {
	s, total := l.scalesOf(d, m, ratings), 0.0
	var upTo []float64
	for i, v := range m.Versions {
		total += max(0, s.ratings[i].QPS-v.DemandQPS) * float64(count(!v.Retired && (v.Goal > 0 || !m.Rollout.Now)))
		upTo = append(upTo, total)
	}
	has, demand := s.carries(m.weights()), d.settings().TrafficOf(m).DemandQPS
	enough := cmp.Or(demand, math.Inf(1))
	if total == 0 || has >= enough || (has > 0 && !l.account.adopted) {
		return
	}
	weights, given := make([]int, len(upTo)), 0
	for i := range upTo {
		weights[i] = int(math.Round(config.WholeWeight*upTo[i]/total)) - given
		given += weights[i]
	}
	could := s.carries(weights)
	if could <= minReturnGain*has && could < enough {
		return
	}
	m = d.editModel(m.Name)
	m.HoldQPS = 0
	if could < enough {
		m.HoldQPS = could
	}
	for i := range m.Versions {
		v := &m.Versions[i]
		v.Weight, v.Ahead = weights[i], 0
		if v.Weight > 0 && v.Goal == 0 && !m.Rollout.active() {
			for j := range m.Versions {
				m.Versions[j].Before = m.Versions[j].Goal
			}
			m.Rollout = Rollout{Version: v.Version, Phase: RollingBack}
		}
	}
	d.note("%s's weights follow the machines that the restore found, until those are replaced", m.Name)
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
		free, l.account.adopted = free-m.Price, true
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
