package controller

import (
	"cmp"
	"math"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/pool"
)

// All versions share one budget, and each is planned within an allowance. While the budget is enough for all, a version
// may spend whatever the others don't. When it isn't, each is entitled to a part in proportion to the work that its weight
// brings it, and the others give back as much of that as it can really buy machines with. So a shortage cuts every model by
// about the same share, no machine goes for money that would lie idle, and a version that is being rolled out grows only
// with money that is spare.

// claim is one version's place among the others, as its steering sees it.
type claim struct {
	// budget is what the planner is given: the allowance, or an earlier one that gives the same target.
	allowance, budget catalog.Money
	// others counts the other versions' machines by plain type, since they share the cloud's quotas.
	others map[string]int
	// These are as in a situation.
	shifting, growing bool
	carriesQPS        float64
}

// claimOf works out a version's claim.
func (l *leader) claimOf(d *draft, m *Model, v *ModelVersion) claim {
	s, budget := d.settings(), d.spendable()
	c := claim{others: map[string]int{}, shifting: m.Rollout.active()}
	spent := d.spendByTag(func(machineType string, n int) {
		if tagOf(machineType) != v.Tag {
			c.others[plainType(machineType)] += n
		}
	})
	c.growing = v.Goal > v.Weight
	if c.growing {
		c.carriesQPS = s.needs(m, v, present)
	}
	if !m.wantsMachines(v) {
		return c
	}
	c.allowance = allowanceOf(v.Tag, l.stakes(d), budget)
	c.budget = c.allowance
	// A new budget makes the planner choose again, so a target that still fits keeps the one that it was chosen for.
	if p := l.stewardOf(v.Tag).previous; c.allowance < budget && p != nil && !p.Target.Short && p.Settings.DemandQPS > 0 && p.Settings.Budget > 0 &&
		p.Settings.DemandQPS == s.planned(m, v) && max(p.Target.Price, spent[v.Tag]) <= min(c.allowance, p.Settings.Budget) && d.spend() <= budget {
		c.budget = p.Settings.Budget
	}
	return c
}

// price estimates what it costs to hold a rate, from the latest target. It is at most limit, and is that without a target.
func (l *steward) price(qps float64, limit catalog.Money) catalog.Money {
	switch p := l.previous; {
	case qps == 0:
		return 0
	case p == nil || p.Target.RatedQPS == 0:
		return limit
	case !p.Target.Short && qps >= p.Settings.DemandQPS:
		return min(limit, p.Target.Price)
	default:
		return catalog.Money(min(float64(limit), float64(p.Target.Price)*qps/p.Target.RatedQPS))
	}
}

// stake is one version's part in the budget.
type stake struct {
	tag string
	// work is what its weight would cost on its best type, at its limit.
	work float64
	// spent is the price of its part of the pool, and kept of the machines that aren't draining.
	spent, kept catalog.Money
	// each is the least that one of those costs, and unit the least that another would. Either is 0 if there is none.
	each, unit catalog.Money
	// It is entitled to no more than it could spend, and if the budget allows, to the one machine without which it fails.
	// Those floors are given in the order of their rank.
	floor, ceiling, entitled catalog.Money
	rank                     int
	// owed is the price of the whole machines that it lacks, within its entitlement. Unsure says that it has no target yet.
	owed   catalog.Money
	unsure bool
	// yields is what it must give up, whatever it is entitled to, for the first machine of an immediate rollback.
	yields catalog.Money
	// auto says that its demand follows the load. Secure is the price of its demand, or of as much of an automatic one as it holds.
	auto   bool
	secure catalog.Money
}

// stakes returns every version's stake in a draft.
func (l *leader) stakes(d *draft) (all []*stake) {
	s, budget, spent := d.settings(), d.spendable(), d.spendByTag(nil)
	kept, up := map[string]tally{}, map[string]tally{} // by type
	d.eachGroup(func(m Machine, n int, price catalog.Money) {
		if m.inPool() && !m.leaving() {
			kept[m.Type] = tally{count: kept[m.Type].count + n, price: kept[m.Type].price + price}
		}
		if m.Stage == Serving {
			up[m.Type] = tally{count: up[m.Type].count + n, price: up[m.Type].price + price}
		}
	})
	least := func(a, b catalog.Money) catalog.Money { return min(cmp.Or(a, b), b) }
	var needs []float64
	going, awaited := map[string]*stake{}, map[string]catalog.Money{} // in an immediate rollback, by model
	s.eachVersion(func(m *Model, v *ModelVersion) {
		k, n, best := &stake{tag: v.Tag, spent: spent[v.Tag], unsure: l.stewardOf(v.Tag).previous == nil}, s.narrowed(m, v.Tag), 0.0
		for _, t := range n.Catalog.Types {
			has, limit := kept[t.Name], plan.Limit(&n.Catalog, n.PlannedWorkload(), plan.Pool{t.Name: 1})
			k.kept += has.price
			if has.count > 0 {
				// Those that are booting go first. If a cheaper one lowered the floor, renting it would be a reason to release it.
				last := cmp.Or(up[t.Name], has)
				k.each = least(k.each, (last.price+money(last.count-1))/money(last.count))
			}
			room := pool.Stock{Serving: has.count}.Room(&t, budget)
			if supply := l.ledger.Supply(t.Name); !l.rents(s, t.Name) || supply.Scarce || supply.Lately || limit == 0 {
				room = 0
			} else if supply.Refused {
				room = min(room, 1) // so that the others give up no more than it takes to find out
			}
			if room > 0 {
				k.unit, k.ceiling = least(k.unit, t.Price), k.ceiling+money(room)*t.Price
			}
			if room > 0 || has.count > 0 {
				best = max(best, limit/float64(max(1, t.Price)))
			}
		}
		need := s.needs(m, v, present)
		k.ceiling += k.kept
		if best > 0 {
			k.work = need / best
		}
		own := d.base.VersionRating(m, v).Healthy.Machines() > 0 && k.spent == 0
		switch first := cmp.Or(k.each, k.unit); {
		case own:
		case m.Rollout.Now && v.Goal > v.Weight:
			k.floor = first
			if k.kept == 0 {
				awaited[m.Name] += first
			}
		case v.DemandQPS > 0 || (v.Weight > 0 && (!m.Rollout.active() || v.Goal > 0 || v.Weight == slices.Max(m.weights()))):
			k.floor, k.rank = first, 1+count(k.kept == 0)
		}
		if m.Rollout.Now && v.Version == m.Rollout.Version {
			going[m.Name] = k
		}
		k.auto, k.secure = s.TrafficOf(m).Auto, k.kept
		if k.auto {
			k.secure = l.stewardOf(v.Tag).price(need, k.kept)
		} else if !k.unsure {
			k.secure = l.stewardOf(v.Tag).price(need, min(k.ceiling, budget))
		}
		all, needs = append(all, k), append(needs, need)
	})
	for model, k := range going {
		k.yields = min(k.kept, awaited[model])
	}
	protect(all, budget, func(k *stake) bool { return k.auto })
	protect(all, budget, func(k *stake) bool { return k.auto && k.work > surge*float64(k.kept) })
	entitle(all, budget)
	for i, k := range all {
		if wants := max(k.floor, l.stewardOf(k.tag).price(needs[i], k.entitled)); k.unit > 0 && wants > k.kept {
			k.owed = (wants - k.kept) / k.unit * k.unit
		}
	}
	return all
}

// surge is how many times what it holds an automatic demand must ask for, to be taken for a flood.
const surge = 2

// protect raises the floors of the stakes that aren't suspect, if the budget has that beside most of what the suspect ones
// hold. So a load that any client can raise takes nothing from a demand that the operator has set, and a flood nothing
// from any other.
func protect(all []*stake, budget catalog.Money, suspect func(*stake) bool) {
	const most = 0.9
	for _, k := range all {
		if suspect(k) {
			budget -= max(k.floor, min(k.kept-k.each, catalog.Money(most*float64(k.kept))))
		} else {
			budget -= max(k.floor, k.secure)
		}
	}
	if budget < 0 || !slices.ContainsFunc(all, suspect) {
		return
	}
	for _, k := range all {
		if !suspect(k) {
			k.floor = max(k.floor, k.secure)
		}
	}
}

// entitle divides the budget in proportion to the work, between each stake's floor and its ceiling.
func entitle(all []*stake, budget catalog.Money) {
	left, most := budget, 0.0
	for _, k := range slices.SortedStableFunc(slices.Values(all), func(a, b *stake) int { return a.rank - b.rank }) {
		if k.floor > left {
			k.floor = 0
		}
		left -= k.floor
		if k.work > 0 {
			most = max(most, float64(k.ceiling)/k.work)
		}
	}
	at := func(rate float64) (sum catalog.Money) {
		for _, k := range all {
			k.entitled = max(k.floor, catalog.Money(min(float64(k.ceiling), math.Round(rate*k.work))))
			sum += k.entitled
		}
		return sum
	}
	fits := 0.0
	for range 64 {
		if middle := (fits + most) / 2; at(middle) <= budget {
			fits = middle
		} else {
			most = middle
		}
	}
	at(fits)
}

// allowanceOf returns what the version with a tag may spend.
func allowanceOf(tag string, all []*stake, budget catalog.Money) catalog.Money {
	mine, spare, spent, lacking := new(stake), budget, money(0), -budget
	for _, k := range all {
		spent, lacking = spent+k.spent, lacking+k.kept+k.owed*money(count(!k.unsure))
		if k.tag == tag {
			mine = k
		} else {
			spare -= max(k.spent, k.kept+k.owed)
		}
	}
	if spent > budget { // a cut
		return max(mine.entitled, spare)
	}
	// The money that is lacking comes from a version that is rolled back at once, then from those with no entitlement, and
	// then from those furthest over theirs.
	over := func(k *stake) catalog.Money { return max(k.yields, k.kept-k.entitled) }
	for _, k := range slices.SortedStableFunc(slices.Values(all), func(a, b *stake) int {
		return cmp.Or(cmp.Compare(b.yields, a.yields), count(a.entitled > 0)-count(b.entitled > 0), cmp.Compare(over(b), over(a)))
	}) {
		gives := min(max(0, lacking), over(k))
		if k == mine {
			return max(k.entitled*money(count(k.yields == 0)), k.kept-gives, spare)
		}
		lacking -= k.each * money(pool.MachinesFor(gives, k.each))
	}
	return 0
}

// SpendByTag returns the price of each model version's part of the pool.
func (c *Config) SpendByTag() map[string]catalog.Money { return newDraft(c).spendByTag(nil) }

// spendByTag returns the price of each version's part of the draft's pool. It tells counted, which may be nil, how many
// machines each type has in the cloud's quota, in several parts.
func (d *draft) spendByTag(counted func(machineType string, n int)) map[string]catalog.Money {
	spent := map[string]catalog.Money{}
	d.eachGroup(func(m Machine, n int, price catalog.Money) {
		if m.inPool() {
			spent[tagOf(m.Type)] += price
		}
		if counted != nil && m.Stage != "" && !m.Own {
			counted(m.Type, n)
		}
	})
	return spent
}

// eachGroup calls add for groups of like machines, with counts and prices that add up to the draft's. Some are negative.
func (d *draft) eachGroup(add func(like Machine, n int, price catalog.Money)) {
	for g, t := range d.base.tallies {
		add(Machine{Type: g.machineType, Stage: g.stage}, t.count, t.price)
	}
	for name, m := range d.moved {
		old := d.base.machines[name]
		add(old, -1, -old.Price)
		add(m, 1, m.Price)
	}
}

// free returns the money that the draft's pool may still grow by. It is negative after a budget cut, until enough has
// been evicted. A version that is only over its allowance shrinks without evictions.
func (d *draft) free() catalog.Money {
	spare := d.spendable() - d.spend()
	if d.scope == nil || d.scope.version == "" {
		return spare
	}
	left := d.scope.allowance - d.spendByTag(nil)[d.scope.tags[0]]
	if spare < 0 {
		return min(0, max(spare, left))
	}
	return max(0, min(spare, left))
}
