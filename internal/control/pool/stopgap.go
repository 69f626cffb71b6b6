package pool

import (
	"cmp"
	"math"
	"slices"

	"larkspur/internal/control/plan"
)

// stopgap returns moves that only rent: enough to meet the demand at an efficiency, from the types that boot in time
// if they can. It takes the cheapest first, or the largest if that would exceed the ration of launches.
func stopgap(s *Situation, efficiency float64) *Moves {
	if efficiency == 0 || s.Settings.DemandQPS == 0 || len(s.Settings.Pool) > 0 {
		return newMoves(s, plan.Plan{})
	}
	order, limitOf := s.DearFirst(), plan.Limiter(&s.Settings.Catalog, &s.Settings.Workload)
	m := stopgapFrom(s, efficiency, order, limitOf)
	if !s.exceeds(s.Count(func(i int, k Stock) int { return k.Held() + m.Rent[i] })) {
		return m
	}
	size := func(i int) float64 { return limitOf(plan.Pool{s.Settings.Catalog.Types[i].Name: 1}) }
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(size(a), size(b)) })
	return stopgapFrom(s, efficiency, order, limitOf)
}

// within cuts a stopgap down to the target of the previous moves, if the next choice will need no more. Otherwise a machine
// that the target has no place for would be rented, released and rented again for as long as the planner is slow.
func (m *Moves) within(previous *Moves) *Moves {
	if previous.suffices(m.Situation) {
		for i, k := range m.Stock {
			m.Rent[i] = min(m.Rent[i], max(0, previous.wanted(i)-k.Held()))
		}
	}
	return m
}

// stopgapFrom takes the types from the last of an order to its first.
func stopgapFrom(s *Situation, efficiency float64, order []int, limitOf func(plan.Pool) float64) *Moves {
	m := newMoves(s, plan.Plan{})
	limit := func() float64 {
		return limitOf(s.Count(func(i int, k Stock) int { return k.Held() + k.Own + m.Rent[i] }))
	}
	ample := max(s.Settings.DemandQPS/plan.RoomyShare, plan.RoomyLimit(&s.Settings.Workload))
	needed, free := min(s.Settings.DemandQPS/efficiency, ample), s.Free
	lack := needed - limit()
	for _, slow := range []bool{false, true} {
		for _, i := range slices.Backward(order) {
			t, k := &s.Settings.Catalog.Types[i], s.Stock[i]
			each := limitOf(plan.Pool{t.Name: 1})
			helps := lack > minSwapGain*needed && each > 0
			if helps && k.Slow == slow && !k.SoldOut {
				m.Rent[i] = int(min(math.Ceil(lack/each), float64(k.Room(t, free))))
				free -= t.Price * money(m.Rent[i])
				if m.Rent[i] > 0 {
					lack = needed - limit()
				}
			}
		}
	}
	return m
}
