package controller

import (
	"iter"
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/pool"
)

// maxMachines is the most machines in a pool, and maxOfType of one type. The leader drafts a version in one turn of its
// loop, and a larger one would keep it from its followers until they chose another.
const maxMachines, maxOfType = 60_000, 40_000

// survey returns the situation that a draft describes. Its work grows only with the machines that aren't simply serving.
func (l *leader) survey(d *draft) *pool.Situation {
	now, settings := l.env.Now(), d.settings()
	s := &pool.Situation{
		Settings: *settings.asPool(), Dispatchers: len(d.membership().Dispatchers), Free: d.free(),
		Stock: make([]pool.Stock, len(settings.Catalog.Types)), MostWell: l.troubles.mostWell, Unsure: l.troubles.unsure,
		MeetsDemand: d.base.Rating.OfMachines() >= settings.DemandQPS, Unheard: l.health.overdue(now),
	}
	if d.scope == nil || d.scope.version == "" {
		s.Settings.Budget = d.spendable()
	}
	s.Settings.Catalog = plan.Bounded(settings.Catalog, s.Settings.Budget, maxOfType)
	s.Zones, s.Ration = dispatcherZones(d), l.ration(d, now)
	of := func(machineType string) *pool.Stock {
		if i := slices.IndexFunc(settings.Catalog.Types, func(t catalog.Type) bool { return t.Name == machineType }); i >= 0 {
			return &s.Stock[i]
		}
		return new(pool.Stock)
	}
	for i, t := range settings.Catalog.Types {
		saved := d.base.tallies[group{t.Name, Serving}]
		supply := l.ledger.Supply(t.Name)
		rents, scarce := l.rents(settings, t.Name), supply.Scarce
		s.Stock[i] = pool.Stock{
			Serving: saved.count, HeldPrice: saved.price, SoldOut: !rents || scarce, Scarce: rents && scarce, OnTrial: l.onTrial(&t),
			Refused: supply.Lately,
		}
	}
	if in := d.scope; in != nil {
		s.Shifting, s.Growing, s.CarriesQPS = in.shifting, in.growing, in.carriesQPS
		for i, t := range settings.Catalog.Types {
			s.Stock[i].Others = in.others[plainType(t.Name)] * count(t.MaxCount > 0)
		}
	}
	notice := node.Never
	for name := range l.exceptions(d) {
		if saved := d.base.machines[name]; saved.Stage == Serving {
			of(saved.Type).Serving--
			of(saved.Type).HeldPrice -= saved.Price
		}
		m, ok := d.machine(name)
		if !ok || m.Own || !d.has(m.Type) {
			continue
		}
		k, present := of(m.Type), l.rated(name, now)
		if l.stays(m) {
			k.HeldPrice += m.Price
		}
		switch {
		case m.coming():
			k.Coming++
			k.Requested += count(m.Stage == Requested && s.Ration != nil)
		case l.troubles.replacing(m):
			k.Unwell++
			k.Expendable += count(l.expendable(d, name))
			k.Failed += count(l.failed(name))
			k.UnwellRated += count(present)
		case m.Stage == Serving && present:
			k.Serving++
			k.Quiet += count(l.health.absence(name, now) > quietAfter)
		case m.Stage == Serving:
			k.Missing++
		case m.Stage == Warned && present && l.noticeLeft(name, now) > 0:
			k.Warned++
			notice = min(notice, l.noticeLeft(name, now))
		default:
			k.Leaving++
		}
	}
	for name, m := range l.health.own {
		if _, listed := d.machine(name); !listed && l.rated(name, now) && m.Model.Real == settings.RealModel {
			unwell := l.troubles.machines[name].replace
			of(m.Type).Own += count(!unwell)
			of(m.Type).UnwellRated += count(unwell)
		}
	}
	// A machine that no dispatcher has reported in this term may keep a rating up, but not raise it: the previous leader
	// may have found it missing.
	for _, name := range sortedKeys(l.health.inherited) {
		m, _ := d.machine(name)
		switch k := of(m.Type); {
		case k.Serving+k.Warned+k.Own <= d.base.Rating.Healthy[m.Type]:
		case m.Stage == Serving:
			k.Serving, k.Missing = k.Serving-1, k.Missing+1
		case m.Stage == Warned && l.noticeLeft(name, now) > 0:
			k.Warned, k.Leaving = k.Warned-1, k.Leaving+1
		}
	}
	s.HeedOutages(&l.outages, now)
	if notice != node.Never {
		s.Fit(notice)
	}
	return s
}

// exceptions returns the names of the machines that the tally of serving ones doesn't describe.
func (l *leader) exceptions(d *draft) map[string]struct{} {
	names := maps.Clone(d.base.passing)
	include(names, maps.Keys(d.moved), maps.Keys(l.health.lost), maps.Keys(l.health.relapses), maps.Keys(l.troubles.machines))
	return names
}

func include(set map[string]struct{}, lists ...iter.Seq[string]) {
	for _, names := range lists {
		for name := range names {
			set[name] = struct{}{}
		}
	}
}

// ration returns nil if the cloud has told of no limit. It also does until a first pool serves or is throttled, since a cloud
// may exempt that pool. Its machines are queued for the count of the cloud, and would otherwise look like a backlog.
func (l *leader) ration(d *draft, now time.Duration) *pool.Ration {
	bucket := l.ledger.Bucket()
	if bucket.Burst == 0 || (d.base.Rating.LimitQPS == 0 && bucket.Tokens(now) == float64(bucket.Burst)) {
		return nil
	}
	return pool.NewRation(bucket, d.rented+d.base.inStage(Requested), d.base.inStage(Booting), now)
}
