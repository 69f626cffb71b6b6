package fleet

import (
	"cmp"
	"maps"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/ledger"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/pool"
	"larkspur/internal/control/presence"
	"larkspur/internal/control/store"
)

// MaxMachines is the most machines in a pool, and MaxOfType of one type. The leader drafts a version in one turn of its
// loop, and a larger one would keep it from its followers until they chose another.
const MaxMachines, MaxOfType = 60_000, 40_000

// Census counts a draft's machines by type, for all pools at once.
type Census struct {
	Spent   map[string]catalog.Money // by tag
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
	// Kept are the machines that aren't draining, and up those of them that serve.
	Kept, Up store.Tally
	// inQuota counts this pool's machines of the type in every stage, since a draining one still takes its place in the
	// quota.
	inQuota    int
	notice     time.Duration // the shortest of those that are Warned
	OutOfTouch bool          // a machine that is meant to serve is at no dispatcher
}

// of returns a type's headcount, to add to.
func (c *Census) of(machineType string) *headcount {
	k := c.types[machineType]
	if k == nil {
		k = new(headcount)
		c.types[machineType] = k
	}
	return k
}

// Count returns a type's headcount, which is zero if it has no machines.
func (c *Census) Count(machineType string) headcount {
	if k := c.types[machineType]; k != nil {
		return *k
	}
	return headcount{}
}

// TakeCensus does work that grows only with the types in use, and with the machines that aren't simply serving.
func (f *Fleet) TakeCensus(d *store.Draft) *Census {
	now := f.env.Now()
	c := &Census{
		types: make(map[string]*headcount, d.Base.GroupCount()), Spent: map[string]catalog.Money{},
		inQuota: map[string]int{}, supply: map[string]ledger.Supply{},
		ration: f.ration(d, now), zones: store.DispatcherZones(d), unheard: f.presence.Overdue(now),
	}
	d.EachGroup(func(m store.Machine, n int, price catalog.Money) {
		if m.Stage == "" || m.Own {
			return
		}
		k := c.of(m.Type)
		c.Spent[catalog.TagOf(m.Type)] += price * catalog.Money(sets.OneIf(m.InPool()))
		k.Kept.AddIf(!m.Leaving(), n, price)
		k.Up.AddIf(m.Stage == store.Serving, n, price)
		k.inQuota += n
		c.inQuota[store.PlainType(m.Type)] += n
	})
	f.takeStock(d, c, now)
	return c
}

// takeStock counts each type's machines as the planner sees them.
// It starts from the saved tallies, as if every serving machine were well, and then corrects them for the exceptions.
func (f *Fleet) takeStock(d *store.Draft, c *Census, now time.Duration) {
	for g, saved := range d.Base.Tallies() {
		if k := c.of(g.MachineType); g.Stage == store.Serving {
			k.Serving, k.HeldPrice = saved.Count, saved.Price
		}
	}
	for name := range f.exceptions(d) {
		if saved := d.Base.Machine(name); saved.Stage == store.Serving {
			c.of(saved.Type).Serving--
			c.of(saved.Type).HeldPrice -= saved.Price
		}
		m, ok := d.Machine(name)
		if !ok || m.Own {
			continue
		}
		k, present := c.of(m.Type), f.Rated(name, now)
		k.OutOfTouch = k.OutOfTouch || (m.Stage == store.Serving && !f.presence.Present(name, now))
		if f.Stays(m) {
			k.HeldPrice += m.Price
		}
		switch {
		case m.Coming():
			k.Coming++
			k.Requested += sets.OneIf(m.Stage == store.Requested && c.ration != nil)
		case f.Replacing(m):
			k.Unwell++
			k.Expendable += sets.OneIf(f.Expendable(d, name))
			k.Failed += sets.OneIf(f.Failed(name))
			k.UnwellRated += sets.OneIf(present)
		case m.Stage == store.Serving && present:
			k.Serving++
			k.Quiet += sets.OneIf(f.presence.Absence(name, now) > presence.QuietAfter)
		case m.Stage == store.Serving:
			k.Missing++
		case m.Stage == store.Warned && present && f.noticeLeft(name, now) > 0:
			k.Warned++
			k.notice = min(cmp.Or(k.notice, node.Never), f.noticeLeft(name, now))
		default:
			k.Leaving++
		}
	}
	for name, m := range f.presence.Own() {
		if _, listed := d.Machine(name); !listed && f.Rated(name, now) && m.Model.Real == d.Settings().RealModel {
			unwell := f.troubles.machines[name].replace
			c.of(m.Type).Own += sets.OneIf(!unwell)
			c.of(m.Type).UnwellRated += sets.OneIf(unwell)
		}
	}
	// A leader that is too new to have heard of the operator's machines goes by the saved rating.
	for machineType, rated := range d.Base.Rating.Healthy {
		own := rated - d.Base.Count(machineType, store.Serving) - d.Base.Count(machineType, store.Warned)
		if own > 0 && !f.presence.Informed(now) {
			c.of(machineType).Own = max(c.of(machineType).Own, own)
		}
	}
	// After a restore, a machine may serve for minutes before the cloud lists it. Until then it is rated as the operator's are.
	if d.Base.Rebuilding && !d.Base.Counted() {
		orphans := f.ledger.OrphansNames()
		for name, machineType := range f.presence.Unsaved() {
			if _, listed := d.Machine(name); !listed && !orphans[name] && f.presence.Attached(name) {
				c.of(machineType).Own++
			}
		}
	}
	// A machine that no dispatcher has reported in this term may keep a rating up, but not raise it: the previous leader
	// may have found it missing.
	for _, name := range f.presence.Unreported() {
		m, _ := d.Machine(name)
		switch k := c.of(m.Type); {
		case k.Serving+k.Warned+k.Own <= d.Base.Rating.Healthy[m.Type]:
		case m.Stage == store.Serving:
			k.Serving, k.Missing = k.Serving-1, k.Missing+1
		case m.Stage == store.Warned && f.noticeLeft(name, now) > 0:
			k.Warned, k.Leaving = k.Warned-1, k.Leaving+1
		}
	}
}

// Supply returns what the cloud's latest answers say of a type. It asks the ledger once for each census.
func (f *Fleet) Supply(c *Census, machineType string) ledger.Supply {
	plain := store.PlainType(machineType)
	supply, known := c.supply[plain]
	if !known {
		supply = f.ledger.Supply(plain)
		c.supply[plain] = supply
	}
	return supply
}

// Survey returns the situation of a pool with some settings, as yet with no money free.
func (f *Fleet) Survey(d *store.Draft, c *Census, settings pool.Settings) *pool.Situation {
	types, notice := settings.Catalog.Types, node.Never
	s := &pool.Situation{
		Settings: settings, Dispatchers: len(d.Membership().Dispatchers), Stock: make([]pool.Stock, len(types)), Ration: c.ration,
		MostWell: f.troubles.mostWell, Unsure: f.troubles.unsure, Unheard: c.unheard,
	}
	s.Settings.Catalog = plan.Bounded(settings.Catalog, settings.Budget, MaxOfType)
	for i := range types {
		t := &types[i]
		k, supply, rents := c.Count(t.Name), f.Supply(c, t.Name), f.Rents(d.Settings(), t)
		k.SoldOut, k.Scarce, k.Refused, k.OnTrial = !rents || supply.Scarce, rents && supply.Scarce, supply.Lately, f.onTrial(d, t)
		if t.MaxCount > 0 {
			k.Others = c.inQuota[store.PlainType(t.Name)] - k.inQuota
		}
		if k.notice > 0 {
			notice = min(notice, k.notice)
		}
		if t.Zone != "" {
			s.Zones = c.zones
		}
		s.Stock[i] = k.Stock
	}
	s.HeedOutages(&f.outages, f.env.Now())
	if notice != node.Never {
		s.Fit(notice)
	}
	return s
}

// exceptions returns the names of the machines that the tally of serving ones doesn't describe.
func (f *Fleet) exceptions(d *store.Draft) map[string]struct{} {
	names := map[string]struct{}{}
	sets.Include(names, d.Base.Passing(), d.MovedNames(), f.presence.Lost(), f.presence.Relapsed(), maps.Keys(f.troubles.machines))
	return names
}

// ration returns nil if the cloud has told of no limit. It also does until a first pool serves or is throttled, since a cloud
// may exempt that pool. Its machines are queued for the count of the cloud, and would otherwise look like a backlog.
func (f *Fleet) ration(d *store.Draft, now time.Duration) *pool.Ration {
	bucket := f.ledger.Bucket()
	if bucket.Burst == 0 || (d.Base.Rating.LimitQPS == 0 && bucket.Tokens(now) == float64(bucket.Burst)) {
		return nil
	}
	return pool.NewRation(bucket, d.Ordered+d.Base.InStage(store.Requested), d.Base.InStage(store.Booting), now)
}
