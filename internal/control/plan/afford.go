package plan

import (
	"cmp"
	"slices"

	"larkspur/internal/base/catalog"
)

// Afford returns as much of a pool as the request's budget pays for. Machines that are held keep their price.
//
// It adds one machine at a time, of the type that has least of its number, and among equals of the dearest. So the pool
// shrinks in proportion, and no money is left that would pay for another of its machines. Those that are held come first.
func Afford(r Request, whole Pool) Pool {
	types, left := r.Catalog.Types, r.Budget
	wanted, has, supplies := whole.counts(r.Catalog), make(counts, len(types)), make([]Supply, len(types))
	for i, t := range types {
		supplies[i] = r.Supply[t.Name]
	}
	held := func(i int) bool { return has[i] < supplies[i].Held }
	price := func(i int) catalog.Money {
		if held(i) {
			return min(types[i].Price, supplies[i].HeldPrice/catalog.Money(supplies[i].Held))
		}
		return types[i].Price
	}
	before := func(a, b int) bool {
		if held(a) != held(b) {
			return held(a)
		}
		return cmp.Or(has[a]*wanted[b]-has[b]*wanted[a], cmp.Compare(types[b].Price, types[a].Price)) < 0
	}
	for {
		next := -1
		for i := range types {
			mayAdd := has[i] < wanted[i] && price(i) <= left
			if mayAdd && (next < 0 || before(i, next)) {
				next = i
			}
		}
		if next < 0 {
			return has.pool(r.Catalog)
		}
		left -= price(next)
		has[next]++
	}
}

// Bounded returns a catalog in which no type has a quota of over so many machines, if the budget pays for more.
func Bounded(c catalog.Catalog, budget catalog.Money, most int) catalog.Catalog {
	for i, t := range c.Types {
		if budget/max(1, t.Price) > catalog.Money(most) && (t.MaxCount == 0 || t.MaxCount > most) {
			c.Types = slices.Clone(c.Types)
			c.Types[i].MaxCount = most
		}
	}
	return c
}

// DearFirst returns the indexes of the types, from the highest price for a product served to the lowest.
func DearFirst(c *catalog.Catalog, w *catalog.Workload) []int {
	order, value := make([]int, len(c.Types)), make([]float64, len(c.Types))
	limit := Limiter(c, w)
	for i, t := range c.Types {
		order[i] = i
		value[i] = limit(Pool{t.Name: 1}) / float64(max(1, t.Price))
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(value[a], value[b]) })
	return order
}
