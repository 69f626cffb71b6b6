// Package budget divides one hourly budget among the pools that share it.
//
// Its invariant is that the pools' entitlements never sum to more than the budget, and that after a cut each pool's allowance is
// either its entitlement, or what the others leave as they stand. So once every pool is within its allowance, all of them are within
// the budget, and one division is enough to meet a cut.
//
// While the budget is enough for all, a pool may spend whatever the others don't. When it isn't, each is entitled to a part in
// proportion to the work that it is given, and the others give back as much of that as it can really buy machines with. So a
// shortage cuts every model by about the same share, no machine goes for money that would lie idle, and a version that is being
// rolled out grows only with money that is spare.
package budget

import (
	"cmp"
	"math"
	"slices"

	"larkspur/internal/base/catalog"
)

// Stake is one pool's part in the budget.
type Stake struct {
	// Work is what its present load would cost on its best type, at its limit. Cost is what the planner's machines for that
	// load cost. Unsure says that the planner has chosen none yet.
	Work   float64
	Cost   catalog.Money
	Unsure bool
	// Spent is the price of its machines, and Kept of those that aren't draining.
	Spent, Kept catalog.Money
	// Each is the least that one of those costs, and Unit the least that another would. Either is 0 if there is none.
	Each, Unit catalog.Money
	// Least is the price of the cheapest new machines that are sure to serve it by themselves, or 0 if none are.
	Least catalog.Money
	// It is entitled to no more than the Ceiling that it could spend, and if the budget allows, to the Floor without which it fails.
	// Floors are given in the order of their Rank.
	Floor, Ceiling catalog.Money
	Rank           int
	// Yields is what it must give up, whatever it is entitled to, for the first machine of an immediate rollback.
	Yields catalog.Money
	// Auto says that any client can raise its demand, since that follows the load.
	Auto bool

	secure   catalog.Money // the price of its demand, or of as much of an automatic one as it holds
	entitled catalog.Money
	owed     catalog.Money // the price of the whole machines that it lacks, within its entitlement
}

// Divide returns each stake's allowance, which is the most that its pool may be planned to cost. Spare money is in every
// allowance, and goes to whichever pool rents first. Divide may change the stakes' floors.
func Divide(all []*Stake, budget catalog.Money) []catalog.Money {
	for _, k := range all {
		switch {
		case k.Auto:
			k.secure = min(k.Cost, k.Kept)
		case k.Unsure:
			k.secure = k.Kept
		default:
			k.secure = min(k.Cost, k.Ceiling, budget)
		}
	}
	protect(all, budget, func(k *Stake) bool { return k.Auto })
	protect(all, budget, func(k *Stake) bool { return k.Auto && k.Work > surge*float64(k.Kept) })
	entitle(all, budget)

	var spent, held catalog.Money
	for _, k := range all {
		if wants := max(k.Floor, min(k.Cost, k.entitled)); k.Unit > 0 && wants > k.Kept {
			k.owed = (wants - k.Kept) / k.Unit * k.Unit
		}
		spent += k.Spent
		held += k.holds()
	}
	gives, allowances := repayments(all, budget), make([]catalog.Money, len(all))
	for i, k := range all {
		spare := budget - held + k.holds()
		switch {
		case spent > budget: // a cut
			allowances[i] = max(spare, k.entitled)
		case k.Yields > 0:
			allowances[i] = max(spare, k.Kept-gives[k], 0)
		default:
			allowances[i] = max(spare, k.Kept-gives[k], k.entitled)
		}
	}
	return allowances
}

// Cheapest returns its floor on the cheapest machines that serve it.
func (k *Stake) Cheapest() catalog.Money { return min(k.Floor, cmp.Or(k.Least, k.Floor)) }

// holds is the money that no other pool may count on.
func (k *Stake) holds() catalog.Money { return max(k.Spent, k.Kept+k.owed) }

func (k *Stake) over() catalog.Money { return max(k.Yields, k.Kept-k.entitled) }

// repayments returns what each stake must give up, so that the others get what they are owed. The money comes from a version
// that is rolled back at once, then from those with no entitlement, and then from those furthest over theirs.
func repayments(all []*Stake, budget catalog.Money) map[*Stake]catalog.Money {
	lacking := -budget
	for _, k := range all {
		lacking += k.Kept
		if !k.Unsure {
			lacking += k.owed
		}
	}
	if lacking <= 0 {
		return nil
	}
	gives := map[*Stake]catalog.Money{}
	for _, k := range slices.SortedStableFunc(slices.Values(all), func(a, b *Stake) int {
		return cmp.Or(cmp.Compare(b.Yields, a.Yields), cmp.Compare(min(1, a.entitled), min(1, b.entitled)), cmp.Compare(b.over(), a.over()))
	}) {
		gives[k] = min(max(0, lacking), k.over())
		if k.Each > 0 { // only whole machines can go
			lacking -= (gives[k] + k.Each - 1) / k.Each * k.Each
		}
	}
	return gives
}

// surge is how many times what it holds an automatic demand must ask for, to be taken for a flood.
const surge = 2

// protect raises the floors of the stakes that aren't suspect, if the budget has that beside most of what the suspect ones
// hold. So a load that any client can raise takes nothing from a demand that the operator has set, and a flood nothing
// from any other.
func protect(all []*Stake, budget catalog.Money, suspect func(*Stake) bool) {
	const most = 0.9
	for _, k := range all {
		if suspect(k) {
			budget -= max(k.Floor, min(k.Kept-k.Each, catalog.Money(most*float64(k.Kept))))
		} else {
			budget -= max(k.Floor, k.secure)
		}
	}
	if budget < 0 || !slices.ContainsFunc(all, suspect) {
		return
	}
	for _, k := range all {
		if !suspect(k) {
			k.Floor = max(k.Floor, k.secure)
		}
	}
}

// entitle divides the budget in proportion to the work, between each stake's floor and its ceiling.
func entitle(all []*Stake, budget catalog.Money) {
	fitFloors(all, budget)
	most := 0.0
	for _, k := range all {
		if k.Work > 0 {
			most = max(most, float64(k.Ceiling)/k.Work)
		}
	}
	at := func(rate float64) (sum catalog.Money) {
		for _, k := range all {
			k.entitled = max(k.Floor, catalog.Money(min(float64(k.Ceiling), math.Round(rate*k.Work))))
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

// fitFloors lowers the floors that the budget has no room for. Every stake gets the cheapest machines that serve it before any keeps a
// dearer one.
func fitFloors(all []*Stake, left catalog.Money) {
	ranked := slices.SortedStableFunc(slices.Values(all), func(a, b *Stake) int { return a.Rank - b.Rank })
	least := make([]catalog.Money, len(ranked))
	for i, k := range ranked {
		if cheapest := k.Cheapest(); cheapest <= left {
			least[i], left = cheapest, left-cheapest
		}
	}
	for i, k := range ranked {
		if k.Floor-least[i] > left {
			k.Floor = least[i]
		}
		left -= k.Floor - least[i]
	}
}
