package controller

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/holdings"
	"larkspur/internal/control/place"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/pool"
	"larkspur/internal/control/rollout"
	"larkspur/internal/control/store"
	"larkspur/internal/serve/uplink"
)

// ratingSlack is the share by which a version's saved rating is put under its part of the pool's. It then stands while that part
// moves by less either way, so that not every change of a load makes a version.
const ratingSlack = 0.01

// placeVersions is a round's work on the versions of a shared pool. It has their copies loaded, moves their weights as far as those
// allow, and returns their ratings. It returns nil if the saved ones stand.
func (l *leader) placeVersions(d *store.Draft, p *poolRound, rerated bool) map[string]pool.Rating {
	now := l.env.Now()
	if !l.ableToPlace(d, now) {
		return scaledRatings(d.SavedVersionRatings(), d.Base.Rating.Pools[p.tag()].QPS, p.rating.QPS)
	}
	l.orderConfigs(d)
	due := l.holdings.Due(now) || rerated || !d.Empty()
	if due {
		l.holdings.Place(l.versionsToPlace(d, p, l.holdings.Stocking()), l.describeMachines(d, now), d.Settings().TagOfDeclared, now)
	}
	l.advanceInPlace(d)
	l.dropOldLayouts(d)
	l.followCramp(d, p, now)
	if !due && d.Empty() {
		return nil
	}
	orders, parts := l.holdings.Orders(l.versionsToPlace(d, p, false), now)
	l.sendOrders(orders)
	return rateVersions(d, parts, p, l.holdings.Growing())
}

// ableToPlace reports whether the leader knows what every machine holds. An edit's draft may never be saved, so it orders nothing.
// A first pool is given its versions as a whole, or its first machine would be ordered to hold them all.
func (l *leader) ableToPlace(d *store.Draft, now time.Duration) bool {
	if l.holdings == nil || l.edited {
		return false
	}
	knowsEveryMachine := l.presence.Informed(now) && l.presence.AllReported()
	if !knowsEveryMachine {
		return false
	}
	coming := d.Base.InStage(store.Requested)+d.Base.InStage(store.Booting) > 0
	return !coming || !l.holdings.Gathering(gatherFor, now)
}

// unready returns the pool.Rating.Unready of some machines, given the saved one.
func (l *leader) unready(d *store.Draft, healthy plan.Pool, saved float64) float64 {
	// The reserve covers the loads of the usual rollouts, but not those of a growing pool, whose copies don't fit its load yet. Once
	// something has been left out, it is until nearly all is ready. Each step is worth a new version.
	const covered, nearlyReady, step = 0.05, 0.025, 0.03
	if !d.Settings().SharesMachines {
		return 0
	}
	usable := l.holdings.Usable()
	if usable == 0 {
		return saved
	}
	capacity, types := 0.0, describeTypes(d.Settings())
	for _, name := range sets.Sorted(healthy) {
		capacity += float64(healthy[name]) * types[name].Capacity
	}
	lacks := 1 - usable/max(capacity, usable)
	usual := saved == 0 && lacks < covered
	if lacks < nearlyReady || (usual && !l.holdings.Growing()) {
		return 0
	}
	return math.Round(lacks/step) * step
}

// describeTypes counts capacity as a dispatcher does, in products a second at the longest deadline.
func describeTypes(s *store.Settings) map[string]place.Machine {
	var longest time.Duration
	for _, class := range s.Workload.Classes {
		longest = max(longest, class.Deadline)
	}
	types := map[string]place.Machine{}
	for _, t := range s.CorrectedTypes(s.Catalog.Types) {
		m := place.Machine{Zone: t.Zone, MemoryGB: t.MemoryGB, Capacity: t.Limit(longest, s.Workload.MeanSize()) * cmp.Or(s.Speeds[t.Name], 1), Batches: place.BatchesOf(&t, &s.Workload)}
		if s.ClientZones != nil {
			m.Region = t.Zone
		}
		types[t.Name] = m
	}
	return types
}

// withRealMemory returns some types with no more memory than their running machines have.
func (l *leader) withRealMemory(types []catalog.Type) []catalog.Type {
	for i := range types {
		if has := l.holdings.RealMemory(types[i].Name, types[i].MemoryGB); has < types[i].MemoryGB {
			types = slices.Clone(types)
			types[i].MemoryGB = has
		}
	}
	return types
}

func (l *leader) describeMachines(d *store.Draft, now time.Duration) holdings.Describe {
	types := describeTypes(d.Settings())
	return func(name, machineType string) (place.Machine, bool) {
		described := types[store.PlainType(machineType)]
		m, listed := d.Machine(name)
		_, own := l.presence.OwnMachine(name)
		// A stray may wait long for the money to replace it. It leaves once that is done, as any spare machine does.
		described.Leaving = m.Stage == store.Warned || (l.fleet.Condemned(name) && !m.Stray)
		stays := (listed || own) && !m.Leaving()
		return described, stays && described.Capacity > 0 && l.fleet.Rated(name, now)
	}
}

func (l *leader) sendOrders(byDispatcher map[string][]config.Order) {
	for _, k := range l.links {
		if k.sent == 0 || k.conn.Pending() > maxBacklog {
			continue
		}
		if orders := byDispatcher[k.join.Name]; len(orders) > 0 {
			uplink.SendOrders(k.conn, orders)
		}
		for _, peer := range k.relays {
			if orders := byDispatcher[peer]; len(orders) > 0 {
				uplink.RelayOrders(k.conn, peer, orders)
			}
		}
	}
}

// advanceInPlace moves each model's weights as far as its versions' copies allow, and unlists the versions that are retired.
func (l *leader) advanceInPlace(d *store.Draft) {
	for i := range d.Settings().Models {
		m := l.rollBackIfFailed(d, &d.Settings().Models[i])
		if m.AtRest() {
			continue
		}
		facts := l.rolloutFacts(d, m)
		for j := range m.Versions {
			v := &m.Versions[j]
			const rounding = 1 + 1e-9
			ready := pool.Rating{QPS: rounding * l.holdings.Ready(v.Tag) / plannedWork(m, v), Healthy: d.Base.VersionRating(v).Healthy}
			// A version that lacks copies gets them back within a load, so that is no reason to move its weight.
			facts.Capacities = append(facts.Capacities, rollout.Capacity{Rating: ready, Dormant: d.Base.Dormant(m, v), Growing: true, Away: len(ready.Healthy) > 0})
		}
		l.moveWeights(d, m, &facts)
	}
	d.Base.Settings.EachVersion(func(m *store.Model, v *store.ModelVersion) {
		if v.Retired && d.Base.Dormant(m, v) {
			d.Note("%s has been retired", m.ID(v))
			d.Unlist(m.Name, v.Version)
		}
	})
}

// rollBackIfFailed ends the rollout of a version that some machine couldn't load, or lost. It returns the draft's model.
func (l *leader) rollBackIfFailed(d *store.Draft, m *store.Model) *store.Model {
	v := m.Version(m.Rollout.Version)
	if v == nil || l.holdings.Blame(v.Tag) == "" {
		return m
	}
	// With no canary a rollout is done before its version's first query, and the model would be left with none that serves.
	failedDebut := m.Rollout.Phase == rollout.Done && l.holdings.Barred(v.Tag)
	if !m.Rollout.Active() && !failedDebut {
		return m
	}
	back := m.Clone()
	if back.RollBack(false, nil) != nil { // it is on its way back already
		return m
	}
	back.Rollout.Cause = l.holdings.Blame(v.Tag)
	d.Note("%s is being rolled back: %s", v.Tag, back.Rollout.Cause)
	*d.EditModel(m.Name) = *back
	return back
}

// rateVersions gives each version its part of the pool's rating, in queries of its own size. It returns nil if the saved ratings stand.
func rateVersions(d *store.Draft, parts map[string]holdings.Part, p *poolRound, growing bool) map[string]pool.Rating {
	s, saved, whole := d.Settings(), d.Base.Rating.Versions, &p.rating
	ratings, products, changed := make(map[string]pool.Rating, len(parts)), ratedWork(s, p), false
	s.EachVersion(func(m *store.Model, v *store.ModelVersion) {
		part, held := parts[v.Tag]
		if !held {
			return
		}
		r, qps := saved[v.Tag], part.Share*products/store.WorkOf(m, v)
		if usual := p.settings.Usual; usual != nil && !store.OddBeside(&m.Traffic.Workload, usual) {
			demand := m.Needs(m.Traffic, v) / (1 - 2*ratingSlack)
			qps = max(qps, min(demand, part.Share*whole.UsualProducts*s.MeanCost()/store.WorkOf(m, v)))
		}
		if whole.Unready > 0 || growing { // new machines take nothing from it, but it can't count on all that they add
			qps = min(qps, max(part.Sure/store.WorkOf(m, v), r.QPS/(1-ratingSlack)))
		}
		if r.QPS > qps || r.QPS < (1-2*ratingSlack)*qps || !maps.Equal(r.Healthy, part.Machines) {
			r, changed = pool.Rating{QPS: (1 - ratingSlack) * qps, Healthy: part.Machines}, true
		}
		ratings[v.Tag] = r
	})
	if !changed && len(ratings) == len(saved) {
		return nil
	}
	if d.Empty() {
		d.Note("the machines hold other copies of the models")
	}
	return ratings
}

// scaledRatings lowers the versions' ratings with their pool's. It returns nil unless that has fallen.
func scaledRatings(ratings map[string]pool.Rating, wasQPS, isQPS float64) map[string]pool.Rating {
	if isQPS >= wasQPS {
		return nil
	}
	scaled := make(map[string]pool.Rating, len(ratings))
	for tag, r := range ratings {
		r.QPS *= isQPS / wasQPS
		scaled[tag] = r
	}
	return scaled
}

// dropOldLayouts ends the layout that a version had for machines of its own, once shared ones can take its load. Until then its
// callers choose their cells by that layout.
func (l *leader) dropOldLayouts(d *store.Draft) {
	if len(d.Membership().Layouts) <= 1 {
		return
	}
	d.Settings().EachVersion(func(m *store.Model, v *store.ModelVersion) {
		if _, has := d.Membership().Layouts[v.Tag]; has && (l.holdings.Ready(v.Tag) > 0 || !m.WantsMachines(v)) {
			for name := range store.UnderEachName(m, v.Version, d.Membership().Layouts[v.Tag]) {
				delete(d.EditMembership().Layouts, name)
			}
			d.Note("%s is on shared machines", v.Tag)
		}
	})
}
