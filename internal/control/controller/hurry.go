package controller

import (
	"cmp"
	"math"
	"slices"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/control/plan"
)

// The planner rehearses each new shape of cell, which on a busy host takes seconds. Neither a notice nor a rating that
// must fall can wait for that. So a round that times out goes by the pool's limit, which is only arithmetic: it rents a
// stopgap, and saves a provisional rating (journal/reclaims.md).
const (
	// plannerTimeout is how long a round waits for the planner. It is a small part of a short notice.
	plannerTimeout = 400 * time.Millisecond
	// roundTimeout is how long a round waits in all, if its settings are new, so that the last plan and rating say little.
	// Budget cuts and the leader's other work wait behind it.
	roundTimeout = 2 * time.Second
	// provisionalShare is the share of the last rehearsed efficiency that a provisional rating counts on.
	provisionalShare = 0.97
)

// offLoop runs work away from the node's goroutine, and then next if this term still lasts.
func (l *leader) offLoop(work, next func()) {
	l.env.Go(work, func() {
		if !l.resigned {
			next()
		}
	})
}

// patience returns how long a round with new settings may still wait for the planner.
func (l *leader) patience() time.Duration {
	return max(l.began+roundTimeout-l.env.Now(), plannerTimeout/4)
}

// promptly is offLoop with a timeout. If the work takes longer, late is called then, and finally is called in place of next
// when the work ends. A dry run has no timeout, since it holds nothing up.
func (l *leader) promptly(timeout time.Duration, work, next, late, finally func()) {
	if l.isCopy {
		l.offLoop(work, next)
		return
	}
	over := false
	l.late = func() {
		over = true
		late()
	}
	l.plannerTimer.Set(l.env.Now() + timeout)
	l.offLoop(work, func() {
		if over {
			finally()
			l.wake()
			return
		}
		l.plannerTimer.Set(node.Never)
		next()
	})
}

// stopgap returns moves that only rent: enough to meet the demand at an efficiency, from the types that boot in time
// if they can. It takes the cheapest first, or the largest if that would exceed the ration of launches.
func stopgap(s *situation, efficiency float64) *moves {
	order := s.dearFirst()
	m := stopgapFrom(s, efficiency, order)
	if !s.exceeds(s.pool(func(i int, k stock) int { return k.held() + m.rent[i] })) {
		return m
	}
	size := func(i int) float64 { return s.limit(plan.Pool{s.Settings.Catalog.Types[i].Name: 1}) }
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(size(a), size(b)) })
	return stopgapFrom(s, efficiency, order)
}

// within cuts a stopgap down to the target of the previous moves, if the next choice will keep that. Otherwise a machine
// that the target has no place for would be rented, released and rented again for as long as the planner is slow.
func (m *moves) within(previous *moves) *moves {
	if previous.settles(m.situation) {
		for i, k := range m.Stock {
			m.rent[i] = min(m.rent[i], max(0, previous.wanted(i)-k.held()))
		}
	}
	return m
}

// stopgapFrom takes the types from the last of an order to its first.
func stopgapFrom(s *situation, efficiency float64, order []int) *moves {
	m := newMoves(s, plan.Plan{})
	if efficiency == 0 || s.Settings.DemandQPS == 0 || len(s.Settings.Pool) > 0 {
		return m
	}
	limit := func() float64 {
		return s.limit(s.pool(func(i int, k stock) int { return k.held() + k.Own + m.rent[i] }))
	}
	needed, free := s.Settings.DemandQPS/efficiency, s.Free
	for _, slow := range []bool{false, true} {
		for _, i := range slices.Backward(order) {
			t, k := &s.Settings.Catalog.Types[i], s.Stock[i]
			lack, each := needed-limit(), s.limit(plan.Pool{t.Name: 1})
			if lack > minSwapGain*needed && each > 0 && k.Slow == slow && !k.SoldOut {
				m.rent[i] = int(min(math.Ceil(lack/each), float64(k.room(t, free))))
				free -= t.Price * money(m.rent[i])
			}
		}
	}
	return m
}

// provisional rates a pool without a rehearsal. More capacity never lowers the rating.
func provisional(s *situation, r, old Rating, efficiency float64) *Rating {
	r.Provisional, r.LimitQPS = true, s.limit(r.Healthy)
	r.QPS = provisionalShare * efficiency * r.LimitQPS
	if r.LimitQPS >= old.LimitQPS {
		r.QPS = max(r.QPS, old.QPS)
	}
	return &r
}
