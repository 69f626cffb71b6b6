package controller

import (
	"cmp"
	"fmt"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/budget"
	"larkspur/internal/control/fleet"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/pool"
	"larkspur/internal/control/store"
)

// divideBudget gives each pool its allowance. The others divide the budget as if there were no shadow versions, which get what those neither
// have nor are on their way to.
func (l *leader) divideBudget(d *store.Draft, c *fleet.Census, pools []*poolRound) {
	if !slices.ContainsFunc(pools, (*poolRound).isOnlyShadow) {
		l.divideAmong(d, c, pools)
		return
	}
	others, spare := slices.DeleteFunc(slices.Clone(pools), (*poolRound).isOnlyShadow), d.Spendable()
	l.divideAmong(d, c, others)
	for _, p := range others {
		wanted := catalog.Money(0)
		if moves := p.Latest(); moves != nil && !p.dormant {
			wanted = min(moves.Target.Price, p.allowance)
		}
		spare -= max(p.spent, wanted)
	}
	for _, p := range pools {
		if p.isOnlyShadow() {
			p.spent, p.allowance = c.Spent[p.tag()], max(0, spare)
			spare -= p.spent
		}
	}
}

func (p *poolRound) isOnlyShadow() bool {
	return p.model.IsShadow(p.version) && p.version.DemandQPS == 0
}

func (l *leader) divideAmong(d *store.Draft, c *fleet.Census, pools []*poolRound) {
	stakes := make([]*budget.Stake, len(pools))
	awaited := map[*store.Model]catalog.Money{} // the price of the first machines that an immediate rollback waits for
	lapsed := l.lapsedParts(d.Settings())
	for i, p := range pools {
		l.member.ShowLife()
		stakes[i] = l.stakeOf(d, c, p)
		stakes[i].Work *= 1 - lapsed[p.model.Name]
		if p.rollsBackAtOnce() && stakes[i].Kept == 0 {
			awaited[p.model] += stakes[i].Floor
		}
	}
	for i, p := range pools {
		if p.version.Version == p.model.Rollout.Version {
			stakes[i].Yields = min(stakes[i].Kept, awaited[p.model])
		}
	}
	for i, allowance := range budget.Divide(stakes, d.Spendable()) {
		p, k := pools[i], stakes[i]
		p.spent, p.downsized = k.Spent, d.Free() < 0 && k.Floor > 0 && allowance < k.Each
		if k.Kept == 0 {
			p.awaited = min(k.Floor, cmp.Or(k.Least, k.Unit))
		}
		if p.model.WantsMachines(p.version) {
			p.allowance = allowance
		}
	}
}

// checkFirstMachines refuses a draft that adds models, if the budget buys machines for all only once another model has given up its
// last one for a cheaper one. That model would have none for a boot.
func (l *leader) checkFirstMachines(d *store.Draft) error {
	isNew := func(m store.Model) bool { return d.Base.Settings.Model(m.Name) == nil }
	if d.Settings().SharesMachines || d.Free() < 0 || !slices.ContainsFunc(d.Settings().Models, isNew) {
		return nil
	}
	var floors, cheapest catalog.Money
	c := l.fleet.TakeCensus(d)
	for _, p := range l.poolsOf(d) {
		l.member.ShowLife()
		k := l.stakeOf(d, c, p)
		floors, cheapest = floors+k.Floor, cheapest+k.Cheapest()
	}
	if cheapest > d.Spendable() || floors <= d.Spendable() {
		return nil
	}
	return fmt.Errorf("a new model's first machine could be paid for only with another model's last one: raise the budget by $%g an hour",
		(floors - d.Spendable()).USD())
}

// rollsBackAtOnce reports whether the pool's version gets its weight back as soon as it has a machine.
func (p *poolRound) rollsBackAtOnce() bool {
	return p.model.Rollout.Now && p.version.Goal > p.version.Weight
}

// stakeOf sums up what a pool has and could rent, for the division of the budget.
func (l *leader) stakeOf(d *store.Draft, c *fleet.Census, p *poolRound) *budget.Stake {
	k := &budget.Stake{Spent: c.Spent[p.tag()], Unsure: p.Latest() == nil, Auto: p.settings.FollowsLoad(), Cost: p.Cost(p.carriesQPS, d.Spendable())}
	least := func(a, b catalog.Money) catalog.Money { return min(cmp.Or(a, b), b) }
	best := 0.0 // the most queries a second for the money
	for i, limit := range p.Limits(&p.settings) {
		t := &p.settings.Catalog.Types[i]
		has := c.Count(t.Name)
		k.Kept += has.Kept.Price
		if has.Kept.Count > 0 {
			// Those that are booting go first. If a cheaper one lowered the floor, renting it would be a reason to release it.
			last := cmp.Or(has.Up, has.Kept)
			k.Each = least(k.Each, (last.Price+catalog.Money(last.Count-1))/catalog.Money(last.Count))
		}
		room := pool.Stock{Serving: has.Kept.Count}.Room(t, d.Spendable())
		supply := l.fleet.Supply(c, t.Name)
		unavailable := !l.fleet.Rents(d.Settings(), t) || supply.Scarce || supply.Lately
		if unavailable || limit == 0 {
			room = 0
		} else if supply.Refused {
			room = min(room, 1) // so that the others give up no more than it takes to find out
		}
		if room > 0 {
			k.Unit, k.Ceiling = least(k.Unit, t.Price), k.Ceiling+catalog.Money(room)*t.Price
			if n := plan.FewestMachines(t, p.settings.PlannedWorkload()); n > 0 && n <= room {
				k.Least = least(k.Least, catalog.Money(n)*t.Price)
			}
		}
		if room > 0 || has.Kept.Count > 0 {
			best = max(best, limit/float64(max(1, t.Price)))
		}
	}
	k.Ceiling += k.Kept
	if best > 0 {
		k.Work = p.carriesQPS / best
	}
	switch {
	case len(p.rating.Healthy) > 0 && k.Spent == 0: // the operator's own machines serve it
	case p.rollsBackAtOnce():
		k.Floor = cmp.Or(k.Each, k.Unit)
	case p.model.Indispensable(p.version):
		k.Floor, k.Rank = cmp.Or(max(k.Each, min(k.Kept, k.Least)), k.Least, k.Unit), 1+sets.OneIf(k.Kept == 0)
	}
	return k
}
