package controller

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/fleet"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/pool"
	"larkspur/internal/control/store"
)

// A round tends all the pools together. It counts the machines once, divides the budget once, has every pool that isn't idle
// planned, and carries their moves out. It then rates what is left. So it waits for the planner at most twice, however many pools
// there are.

// steward is what a leader keeps for one pool from round to round.
type steward struct {
	pool.Reconciler
	saved    pool.Settings // that its saved rating is for
	lastSeen time.Duration // when it last had a machine, or else when this leader first looked
}

// stewardOf returns the steward of the types with a tag.
func (l *leader) stewardOf(tag string) *steward {
	s := l.stewards[tag]
	if s == nil {
		s = new(steward)
		l.stewards[tag] = s
	}
	return s
}

// learnSaved gives each steward its pool's saved rating, and forgets the pools and the models that have gone.
func (l *leader) learnSaved() {
	c := &l.state.Config
	stewards, models := make(map[string]*steward, len(l.stewards)), make(map[string]*modelState, len(l.models))
	c.Settings.EachPool(func(m *store.Model, v *store.ModelVersion) {
		s := l.stewardOf(v.Tag)
		s.saved = c.Settings.PlanningSettings(m, v.Tag)
		s.Learn(c.Rating.Pools[v.Tag], s.saved.Workload)
		stewards[v.Tag], models[store.Stream(m)] = s, l.stateOf(m)
	})
	for i := range c.Settings.Models {
		m := &c.Settings.Models[i]
		models[store.Stream(m)] = l.stateOf(m)
		l.stateOf(m).saved = m
	}
	l.holdings.Touch()
	l.stewards, l.models = stewards, models
}

// poolRound is one pool in one round.
type poolRound struct {
	*steward
	settings pool.Settings
	// Machines are rented for demandQPS, and must be rated for carriesQPS meanwhile.
	demandQPS, carriesQPS float64
	dormant               bool
	// Its machines run this version.
	model   *store.Model
	version *store.ModelVersion

	// allowance is the pool's part of the budget, and spent the price of its machines as the round began.
	allowance, spent catalog.Money
	// awaited is the price of its first machine, which the others must leave while it has none. downsized says that a cut leaves it
	// too little for any machine that it has, but enough for a cheaper one.
	awaited   catalog.Money
	downsized bool
	situation *pool.Situation
	// target is the pool that it is on its way to.
	target plan.Plan
	rating pool.Rating // the saved one, until the round has a newer
}

// poolsOf returns the pools that a draft's models need: one for each version, for that version's part of the load, or one for all.
func (l *leader) poolsOf(d *store.Draft) (pools []*poolRound) {
	s := d.Settings()
	s.EachPool(func(m *store.Model, v *store.ModelVersion) {
		t := s.TrafficOf(m)
		pools = append(pools, &poolRound{
			steward: l.stewardOf(v.Tag), settings: s.PlanningSettings(m, v.Tag), demandQPS: m.Planned(t, v), carriesQPS: m.Needs(t, v),
			dormant: d.Base.Dormant(m, v), model: m, version: v, rating: d.Base.Rating.Pools[v.Tag],
		})
	})
	return pools
}

func (p *poolRound) tag() string { return p.version.Tag }
func (p *poolRound) growing() bool {
	return p.version.Goal > p.version.Weight || p.model.IsShadow(p.version)
}

// free returns the money that the pool may still grow by. It is negative after a budget cut, until enough has been evicted.
// A pool that is only over its allowance shrinks without evictions.
func (p *poolRound) free(d *store.Draft) catalog.Money {
	spare, left := d.Free(), p.allowance-p.spent
	if p.downsized { // though the others' evictions may have met the cut, they have left no money for their own next machines
		return left
	}
	if spare < 0 {
		return min(0, max(spare, left))
	}
	return max(0, min(spare, left))
}

// tend steers and rates every pool, moves the versions' weights, and calls next with the pools' targets as one plan.
func (l *leader) tend(d *store.Draft, edited bool, next func(plan.Plan)) {
	d.Stuck = l.fleet.Stuck()
	pools, c := l.poolsOf(d), l.fleet.TakeCensus(d)
	l.divideBudget(d, c, pools)
	for _, p := range pools {
		l.situate(d, c, p)
	}
	l.steer(d, pools, edited, func(moved []*poolRound) {
		if len(moved) > 0 {
			c = l.fleet.TakeCensus(d)
		}
		for _, p := range moved {
			l.situate(d, c, p)
		}
		l.rate(d, pools, func(rerated bool) {
			var parts map[string]pool.Rating
			if d.Settings().SharesMachines {
				parts = l.placeVersions(d, pools[0], rerated)
			} else if l.presence.Informed(l.env.Now()) {
				l.advanceRollouts(d, c, pools)
			}
			if rerated || parts != nil || d.Change.Settings != nil {
				d.Change.Rating = wholeRating(d.Settings(), pools)
				if d.Settings().SharesMachines {
					d.Change.Rating.Versions = d.SavedVersionRatings()
				}
			}
			if parts != nil {
				d.Change.Rating.Versions = parts
			}
			if edited {
				next(wholePlan(d.Settings(), pools))
			} else {
				next(plan.Plan{}) // which nobody has asked for
			}
		})
	})
}

// situate gives a pool its situation.
func (l *leader) situate(d *store.Draft, c *fleet.Census, p *poolRound) {
	l.member.ShowLife()
	settings := p.settings
	settings.Budget, settings.DemandQPS = p.allowance, p.demandQPS
	if sharesBudget := p.allowance > 0 && p.allowance < d.Spendable(); sharesBudget && d.Free() >= 0 {
		settings.Budget = p.SteadyBudget(p.allowance, p.spent, p.demandQPS)
	}
	settings.Catalog.Types, settings.Sharing.LeastGB = l.withRealMemory(settings.Catalog.Types), l.gauges.cramp.leastGB
	s := l.fleet.Survey(d, c, settings)
	s.Free, s.MeetsDemand = p.free(d), p.rating.QPS >= p.demandQPS
	s.Shifting, s.Growing = p.model.Rollout.Active(), p.growing()
	if s.Growing {
		s.CarriesQPS = p.carriesQPS
	}
	p.situation = s
}

// steer adds to a draft the evictions that a cut calls for, and the moves that bring each pool closer to its target. It calls
// next with the pools that it may have changed.
func (l *leader) steer(d *store.Draft, pools []*poolRound, edited bool, next func(moved []*poolRound)) {
	able := l.ableToSteer(d)
	if !edited && !able {
		next(nil)
		return
	}
	var awake []*poolRound
	var choices []func() pool.Choice
	// Versions that carry their whole load have the first call on spare money, to replace what they have lost.
	for _, growing := range []bool{false, true} {
		for _, p := range pools {
			if p.dormant {
				p.Sleep()
			} else if p.growing() == growing {
				awake, choices = append(awake, p), append(choices, p.Choose(l.planner, p.situation, edited))
			}
		}
	}
	l.planner.Await(func() {
		var moved []*poolRound
		taken, awaited := pool.Taken{ByType: map[string]int{}}, catalog.Money(0)
		for _, p := range awake {
			awaited += p.awaited
		}
		for i, p := range awake {
			l.member.ShowLife()
			choice := choices[i]()
			awaited -= p.awaited
			if choice.Moves == nil && p.free(d) >= 0 {
				p.target = choice.Target
				continue
			}
			p.target, moved, l.hurried = choice.Target, append(moved, p), l.hurried || choice.Late
			l.evict(d, p, choice)
			switch {
			case !able || choice.Moves == nil:
			case taken.Take(choice.Moves, d.Free()-awaited):
				l.carryOut(d, p, choice.Moves)
				p.Adopt(choice, edited)
			default:
				p.Adopt(choice, edited)
				l.deferred, awaited = true, awaited+p.awaited
			}
		}
		next(moved)
	})
}

// ableToSteer reports whether the leader knows enough to change the pools.
func (l *leader) ableToSteer(d *store.Draft) bool {
	now, joined := l.env.Now(), len(d.Membership().Dispatchers)
	if joined == 0 {
		return false
	}
	if l.gathered == 0 {
		l.gathered = now + gatherFor
	}
	if joined < l.opts.Dispatchers && l.state.Version.Machines == 0 && now < l.gathered {
		return false
	}
	return l.presence.Informed(now) && (l.opts.Provider == nil || l.ledger.Listed())
}

// carryOut picks the machines for a pool's moves.
func (l *leader) carryOut(d *store.Draft, p *poolRound, m *pool.Moves) {
	drain := func(n int, cause string, match func(store.Machine) bool) {
		if n > 0 {
			victims := l.victimsIn(d, p, match)
			for _, v := range victims[:min(n, len(victims))] {
				if held := l.gauges.cramp.holdsMachines && l.fleet.Stays(v); l.fleet.Vacated(v) && !held {
					d.Move(v, store.Draining, cause)
				}
			}
		}
	}
	for i := range m.Stock {
		t := &m.Settings.Catalog.Types[i]
		// Until the cloud has been counted, nothing could be rented in the place of a machine that looks spare.
		drain(m.DropIdle[i]+m.DropServing[i], "not needed", func(x store.Machine) bool {
			if x.Type != t.Name || !l.fleet.Stays(x) {
				return false
			}
			return (l.state.Counted() && !l.state.Rebuilding) || x.Stage == store.Requested
		})
		drain(m.DropExpendable[i], "unwell, and making room for their replacements", func(x store.Machine) bool {
			expendable := x.Type == t.Name && l.fleet.Replacing(x) && l.fleet.Expendable(d, x.Name)
			return expendable && (l.state.Counted() || l.fleet.Failed(x.Name))
		})
		drain(m.DropReplaced[i], "unwell, and replaced", func(x store.Machine) bool { return x.Type == t.Name && l.fleet.Replacing(x) })
		drain(m.DropWarned[i], "drained ahead of their reclaim", func(x store.Machine) bool { return x.Type == t.Name && x.Stage == store.Warned })
		if m.Rent[i] > 0 {
			l.fleet.Order(d, t, m.Rent[i])
		}
	}
	arrange(d, p, m)
}

// rate gives each pool the rating of its healthy machines, and tells next whether any is new. Machines that the draft drains
// are out of it, so the lower rating is saved no later than the order that takes them away.
func (l *leader) rate(d *store.Draft, pools []*poolRound, next func(rerated bool)) {
	if !l.presence.Informed(l.env.Now()) && d.Change.Settings == nil {
		next(false)
		return
	}
	was, is := &d.Base.Membership, d.Membership()
	newDispatchers, degraded := !slices.Equal(was.Dispatchers, is.Dispatchers), l.fleet.CountDegraded(d)
	ratings := make([]func() *pool.Rating, len(pools))
	for i, p := range pools {
		healthy := p.situation.Healthy()
		review := pool.Review{Saved: p.rating, Degraded: l.fleet.MeanSpeeds(healthy, degraded, p.settings.Speeds, p.rating.Degraded), NewCells: newDispatchers}
		review.Healthy = l.gauges.unparked(healthy)
		review.Unready = l.unready(d, review.Healthy, p.rating.Unready)
		review.NewSettings = d.Change.Settings != nil && !reflect.DeepEqual(&p.settings, &p.saved)
		if is != was && !reflect.DeepEqual(store.LayoutOf(was, p.model, p.version), store.LayoutOf(is, p.model, p.version)) {
			review.NewCells = true
		}
		ratings[i] = p.Rate(l.planner, p.situation, review)
	}
	l.planner.Await(func() {
		rerated := false
		for i, p := range pools {
			l.member.ShowLife()
			if r := ratings[i](); r != nil {
				if why := explainRating(&p.rating, r); why != "" && d.Empty() {
					d.NoteFor(p.model, p.version, why)
				}
				p.rating, rerated = *r, true
			}
		}
		next(rerated)
	})
}

// explainRating says why a new rating is worth a version, if it is.
func explainRating(was, is *pool.Rating) string {
	switch {
	case !maps.Equal(is.Healthy, was.Healthy):
		return fmt.Sprintf("%d machines are healthy, against %d before", is.Healthy.Machines(), was.Healthy.Machines())
	case len(is.Degraded) < len(was.Degraded):
		return "degraded machines have recovered"
	case !maps.Equal(is.Degraded, was.Degraded):
		return "degraded machines are rated at their speed"
	case is.Unready != was.Unready:
		return fmt.Sprintf("%.0f%% of the capacity waits for models to load", 100*is.Unready)
	case !is.Provisional:
		return "the provisional rating was rehearsed"
	}
	return ""
}

// wholeRating rates the cluster at the settings' weights.
func wholeRating(s *store.Settings, pools []*poolRound) *store.Rating {
	whole, rated := &store.Rating{Pools: make(map[string]pool.Rating, len(pools))}, byTag(pools)
	for _, m := range s.Pooled() {
		whole.Add(m.Rating(func(v *store.ModelVersion) pool.Rating { return rated[v.Tag].rating }))
	}
	s.EachPool(func(_ *store.Model, v *store.ModelVersion) { whole.Pools[v.Tag] = rated[v.Tag].rating })
	return whole
}

// wholePlan returns the pools' targets as one plan, at the settings' weights.
func wholePlan(s *store.Settings, pools []*poolRound) plan.Plan {
	if len(pools) == 1 {
		return pools[0].target // with its layout and its insurance, which can't be summed
	}
	all, planned := plan.Plan{Policy: s.Policy, Pool: plan.Pool{}}, byTag(pools)
	for _, p := range pools {
		maps.Copy(all.Pool, p.target.Pool)
		all.Price += p.target.Price
		all.Short = all.Short || (p.target.Short && p.target.RatedQPS < p.carriesQPS)
	}
	for i := range s.Models {
		all.RatedQPS += s.Models[i].Rating(func(v *store.ModelVersion) pool.Rating {
			qps := planned[v.Tag].target.RatedQPS
			return pool.Rating{QPS: qps, Healthy: plan.Pool{v.Tag: sets.OneIf(qps > 0)}}
		}).QPS
	}
	return all
}

func byTag(pools []*poolRound) map[string]*poolRound {
	index := make(map[string]*poolRound, len(pools))
	for _, p := range pools {
		index[p.tag()] = p
	}
	return index
}
