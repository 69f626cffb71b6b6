package controller

import (
	"cmp"
	"iter"
	"maps"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/ledger"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/pool"
)

// maxMachines is the most machines in a pool, and maxOfType of one type. The leader drafts a version in one turn of its
// loop, and a larger one would keep it from its followers until they chose another.
const maxMachines, maxOfType = 60_000, 40_000

// census counts a draft's machines by type, for all pools at once.
type census struct {
	spent   map[string]catalog.Money // by tag
	types   map[string]*headcount
	inQuota map[string]int           // by plain type, since the pools share the cloud's quotas
	supply  map[string]ledger.Supply // the same
	ration  *pool.Ration
	zones   []string // of the dispatchers
	unheard bool     // as in a pool.Situation
}

// headcount is one type's part of a census.
type headcount struct {
	pool.Stock
	// kept are the machines that aren't draining, and up those of them that serve.
	kept, up   tally
	inQuota    int
	notice     time.Duration // the shortest of those that are Warned
	outOfTouch bool          // a machine that is meant to serve is at no dispatcher
}

// of returns a type's headcount, to add to.
func (c *census) of(machineType string) *headcount {
	k := c.types[machineType]
	if k == nil {
		k = new(headcount)
		c.types[machineType] = k
	}
	return k
}

func (c *census) count(machineType string) headcount {
	if k := c.types[machineType]; k != nil {
		return *k
	}
	return headcount{}
}

func (t *tally) addIf(is bool, n int, price catalog.Money) {
	if is {
		t.count, t.price = t.count+n, t.price+price
	}
}

// takeCensus does work that grows only with the types in use, and with the machines that aren't simply serving.
func (l *leader) takeCensus(d *draft) *census {
	now := l.env.Now()
	c := &census{
		types: make(map[string]*headcount, len(d.base.tallies)), spent: map[string]catalog.Money{},
		inQuota: map[string]int{}, supply: map[string]ledger.Supply{},
		ration: l.ration(d, now), zones: dispatcherZones(d), unheard: l.health.overdue(now),
	}
	d.eachGroup(func(m Machine, n int, price catalog.Money) {
		if m.Stage == "" || m.Own {
			return
		}
		k := c.of(m.Type)
		c.spent[tagOf(m.Type)] += price * money(count(m.inPool()))
		k.kept.addIf(!m.leaving(), n, price)
		k.up.addIf(m.Stage == Serving, n, price)
		k.inQuota += n
		c.inQuota[plainType(m.Type)] += n
	})
	l.takeStock(d, c, now)
	return c
}

// takeStock counts each type's machines as the planner sees them.
func (l *leader) takeStock(d *draft, c *census, now time.Duration) {
	for g, saved := range d.base.tallies {
		if k := c.of(g.machineType); g.stage == Serving {
			k.Serving, k.HeldPrice = saved.count, saved.price
		}
	}
	for name := range l.exceptions(d) {
		if saved := d.base.machines[name]; saved.Stage == Serving {
			c.of(saved.Type).Serving--
			c.of(saved.Type).HeldPrice -= saved.Price
		}
		m, ok := d.machine(name)
		if !ok || m.Own {
			continue
		}
		k, present := c.of(m.Type), l.rated(name, now)
		k.outOfTouch = k.outOfTouch || (m.Stage == Serving && !l.health.present(name, now))
		if l.stays(m) {
			k.HeldPrice += m.Price
		}
		switch {
		case m.coming():
			k.Coming++
			k.Requested += count(m.Stage == Requested && c.ration != nil)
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
			k.notice = min(cmp.Or(k.notice, node.Never), l.noticeLeft(name, now))
		default:
			k.Leaving++
		}
	}
	for name, m := range l.health.own {
		if _, listed := d.machine(name); !listed && l.rated(name, now) && m.Model.Real == d.settings().RealModel {
			unwell := l.troubles.machines[name].replace
			c.of(m.Type).Own += count(!unwell)
			c.of(m.Type).UnwellRated += count(unwell)
		}
	}
	// A machine that no dispatcher has reported in this term may keep a rating up, but not raise it: the previous leader
	// may have found it missing.
	for _, name := range sortedKeys(l.health.inherited) {
		m, _ := d.machine(name)
		switch k := c.of(m.Type); {
		case k.Serving+k.Warned+k.Own <= d.base.Rating.Healthy[m.Type]:
		case m.Stage == Serving:
			k.Serving, k.Missing = k.Serving-1, k.Missing+1
		case m.Stage == Warned && l.noticeLeft(name, now) > 0:
			k.Warned, k.Leaving = k.Warned-1, k.Leaving+1
		}
	}
}

func (l *leader) supply(c *census, machineType string) ledger.Supply {
	plain := plainType(machineType)
	supply, known := c.supply[plain]
	if !known {
		supply = l.ledger.Supply(plain)
		c.supply[plain] = supply
	}
	return supply
}

// survey returns the situation of a pool with some settings, as yet with no money free.
func (l *leader) survey(d *draft, c *census, settings pool.Settings) *pool.Situation {
	types, notice := settings.Catalog.Types, node.Never
	s := &pool.Situation{
		Settings: settings, Dispatchers: len(d.membership().Dispatchers), Stock: make([]pool.Stock, len(types)), Ration: c.ration,
		MostWell: l.troubles.mostWell, Unsure: l.troubles.unsure, Unheard: c.unheard,
	}
	s.Settings.Catalog = plan.Bounded(settings.Catalog, settings.Budget, maxOfType)
	for i := range types {
		t := &types[i]
		k, supply, rents := c.count(t.Name), l.supply(c, t.Name), l.rents(d.settings(), t)
		k.SoldOut, k.Scarce, k.Refused, k.OnTrial = !rents || supply.Scarce, rents && supply.Scarce, supply.Lately, l.onTrial(d, t)
		if t.MaxCount > 0 {
			k.Others = c.inQuota[plainType(t.Name)] - k.inQuota
		}
		if k.notice > 0 {
			notice = min(notice, k.notice)
		}
		if t.Zone != "" {
			s.Zones = c.zones
		}
		s.Stock[i] = k.Stock
	}
	s.HeedOutages(&l.outages, l.env.Now())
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
