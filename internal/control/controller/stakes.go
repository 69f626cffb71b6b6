package controller

import (
	"cmp"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/budget"
	"larkspur/internal/control/pool"
)

// divideBudget gives each pool its allowance.
func (l *leader) divideBudget(d *draft, c *census, pools []*poolRound) {
	stakes := make([]*budget.Stake, len(pools))
	awaited := map[*Model]catalog.Money{} // the price of the first machines that an immediate rollback waits for
	for i, p := range pools {
		stakes[i] = l.stakeOf(d, c, p)
		if p.rollsBackAtOnce() && stakes[i].Kept == 0 {
			awaited[p.model] += stakes[i].Floor
		}
	}
	for i, p := range pools {
		if p.version.Version == p.model.Rollout.Version {
			stakes[i].Yields = min(stakes[i].Kept, awaited[p.model])
		}
	}
	for i, allowance := range budget.Divide(stakes, d.spendable()) {
		p := pools[i]
		p.spent = stakes[i].Spent
		if p.model.WantsMachines(p.version) {
			p.allowance = allowance
		}
	}
}

// rollsBackAtOnce reports whether the pool's version gets its weight back as soon as it has a machine.
func (p *poolRound) rollsBackAtOnce() bool { return p.model.Rollout.Now && p.growing() }

func (l *leader) stakeOf(d *draft, c *census, p *poolRound) *budget.Stake {
	k := &budget.Stake{Spent: c.spent[p.tag()], Unsure: p.Latest() == nil, Auto: p.settings.Auto, Cost: p.Cost(p.carriesQPS, d.spendable())}
	least := func(a, b catalog.Money) catalog.Money { return min(cmp.Or(a, b), b) }
	best := 0.0 // the most queries a second for the money
	for i, limit := range p.Limits(&p.settings) {
		t := &p.settings.Catalog.Types[i]
		has := c.count(t.Name)
		k.Kept += has.kept.price
		if has.kept.count > 0 {
			// Those that are booting go first. If a cheaper one lowered the floor, renting it would be a reason to release it.
			last := cmp.Or(has.up, has.kept)
			k.Each = least(k.Each, (last.price+money(last.count-1))/money(last.count))
		}
		room := pool.Stock{Serving: has.kept.count}.Room(t, d.spendable())
		if supply := l.supply(c, t.Name); !l.rents(d.settings(), t) || supply.Scarce || supply.Lately || limit == 0 {
			room = 0
		} else if supply.Refused {
			room = min(room, 1) // so that the others give up no more than it takes to find out
		}
		if room > 0 {
			k.Unit, k.Ceiling = least(k.Unit, t.Price), k.Ceiling+money(room)*t.Price
		}
		if room > 0 || has.kept.count > 0 {
			best = max(best, limit/float64(max(1, t.Price)))
		}
	}
	k.Ceiling += k.Kept
	if best > 0 {
		k.Work = p.carriesQPS / best
	}
	switch first := cmp.Or(k.Each, k.Unit); {
	case len(p.rating.Healthy) > 0 && k.Spent == 0: // the operator's own machines serve it
	case p.rollsBackAtOnce():
		k.Floor = first
	case p.model.Indispensable(p.version):
		k.Floor, k.Rank = first, 1+count(k.Kept == 0)
	}
	return k
}
