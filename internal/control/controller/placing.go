package controller

import (
	"cmp"
	"maps"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/control/holdings"
	"larkspur/internal/control/place"
	"larkspur/internal/control/pool"
	"larkspur/internal/control/rollout"
	"larkspur/internal/serve/uplink"
)

// ratingSlack is the share by which a version's saved rating is put under its part of the pool's. It then stands while that part
// moves by less either way, so that not every change of a load makes a version.
const ratingSlack = 0.01

// placeVersions is a round's work on the versions of a shared pool. It has their copies loaded, moves their weights as far as those
// allow, and returns their ratings. It returns nil if the saved ones stand.
func (l *leader) placeVersions(d *draft, p *poolRound, rerated bool) map[string]pool.Rating {
	now := l.env.Now()
	if !l.ableToPlace(d, now) {
		return scaledRatings(d.base.Rating.Versions, d.base.Rating.Pools[p.tag()].QPS, p.rating.QPS)
	}
	due := l.holdings.Due(now) || rerated || !d.empty()
	if due {
		l.holdings.Place(l.versionsToPlace(d), l.describeMachines(d, now), now)
	}
	l.advanceInPlace(d)
	if !due && d.empty() {
		return nil
	}
	orders, parts := l.holdings.Orders(l.versionsToPlace(d), now)
	l.sendOrders(orders)
	return d.rateVersions(parts, p.rating.QPS)
}

// ableToPlace reports whether the leader knows what every machine holds. An edit's draft may never be saved, so it orders nothing.
// A first pool is given its versions as a whole, or its first machine would be ordered to hold them all.
func (l *leader) ableToPlace(d *draft, now time.Duration) bool {
	if l.holdings == nil || l.edited || !l.health.informed(now) || len(l.health.inherited) > 0 {
		return false
	}
	coming := d.base.inStage(Requested)+d.base.inStage(Booting) > 0
	return !coming || !l.holdings.Gathering(gatherFor, now)
}

// vacated reports whether a machine may be released without any version's needing it. If not, it has its copies moved.
func (l *leader) vacated(m Machine) bool {
	return l.holdings == nil || l.holdings.Vacate(m.Name, l.env.Now())
}

// versionsToPlace returns the versions that want machines, with their loads in products a second. A copy takes time to load, so a
// model whose share is climbing is placed for where that is heading.
func (l *leader) versionsToPlace(d *draft) (versions []place.Version) {
	d.settings().eachVersion(func(m *Model, v *ModelVersion) {
		if m.WantsMachines(v) {
			size := m.Traffic.Workload.MeanSize()
			growth := max(1, l.gauges.shares.Rising[m.Name]/max(1, m.Traffic.DemandQPS))
			versions = append(versions, place.Version{
				ID: v.Tag, MemoryGB: v.MemoryGB, MinZones: m.MinZones,
				Load: size * m.Needs(m.Traffic, v), Planned: growth * size * m.Planned(m.Traffic, v),
			})
		}
	})
	return versions
}

// describeMachines counts capacity as a dispatcher does, in products a second at the longest deadline.
func (l *leader) describeMachines(d *draft, now time.Duration) holdings.Describe {
	s, longest := d.settings(), time.Duration(0)
	for _, class := range s.Workload.Classes {
		longest = max(longest, class.Deadline)
	}
	types := map[string]place.Machine{}
	for _, t := range s.Catalog.Types {
		types[t.Name] = place.Machine{Zone: t.Zone, MemoryGB: t.MemoryGB, Capacity: t.Limit(longest) * cmp.Or(s.Speeds[t.Name], 1)}
	}
	return func(name, machineType string) (place.Machine, bool) {
		described := types[machineType]
		m, listed := d.machine(name)
		_, own := l.health.own[name]
		described.Leaving = m.Stage == Warned || l.troubles.machines[name].replace
		return described, (listed || own) && !m.leaving() && described.Capacity > 0 && l.rated(name, now)
	}
}

func (l *leader) sendOrders(byDispatcher map[string][]config.Order) {
	for _, k := range l.links {
		if orders := byDispatcher[k.join.Name]; len(orders) > 0 && k.sent > 0 && k.conn.Pending() <= maxBacklog {
			uplink.SendOrders(k.conn, orders)
		}
	}
}

// advanceInPlace moves each model's weights as far as its versions' copies allow, and unlists the versions that are retired.
func (l *leader) advanceInPlace(d *draft) {
	for i := range d.settings().Models {
		m := &d.settings().Models[i]
		if m.AtRest() {
			continue
		}
		m = l.rollBackIfFailed(d, m)
		facts := l.rolloutFacts(d, m)
		for j := range m.Versions {
			v := &m.Versions[j]
			const rounding = 1 + 1e-9
			ready := pool.Rating{QPS: rounding * l.holdings.Ready(v.Tag) / m.Traffic.Workload.MeanSize(), Healthy: d.base.VersionRating(v).Healthy}
			// A version that lacks copies gets them back within a load, so that is no reason to move its weight.
			facts.Capacities = append(facts.Capacities, rollout.Capacity{Rating: ready, Dormant: d.base.dormant(m, v), Growing: true, Away: len(ready.Healthy) > 0})
		}
		l.moveWeights(d, m, &facts)
	}
	d.base.Settings.eachVersion(func(m *Model, v *ModelVersion) {
		if v.Retired && d.base.dormant(m, v) {
			d.note("%s has been retired", m.ID(v))
			d.unlist(m.Name, v.Version)
		}
	})
}

// rollBackIfFailed ends the rollout of a version that some machine couldn't load, or lost. It returns the draft's model.
func (l *leader) rollBackIfFailed(d *draft, m *Model) *Model {
	v := m.Version(m.Rollout.Version)
	if v == nil || !m.Rollout.Active() || l.holdings.Failure(v.Tag) == "" {
		return m
	}
	back := m.Clone()
	if back.RollBack(false, nil) != nil { // it is on its way back already
		return m
	}
	back.Rollout.Cause = l.holdings.Failure(v.Tag)
	d.note("%s is being rolled back: %s", v.Tag, back.Rollout.Cause)
	*d.editModel(m.Name) = *back
	return back
}

// rateVersions gives each version its part of the pool's rating, in queries of its own size. It returns nil if the saved ratings stand.
func (d *draft) rateVersions(parts map[string]holdings.Part, poolQPS float64) map[string]pool.Rating {
	s, saved := d.settings(), d.base.Rating.Versions
	ratings, products, changed := make(map[string]pool.Rating, len(parts)), poolQPS*s.Workload.MeanSize(), false
	s.eachVersion(func(m *Model, v *ModelVersion) {
		part, held := parts[v.Tag]
		if !held {
			return
		}
		r, qps := saved[v.Tag], part.Share*products/m.Traffic.Workload.MeanSize()
		if r.QPS > qps || r.QPS < (1-2*ratingSlack)*qps || !maps.Equal(r.Healthy, part.Machines) {
			r, changed = pool.Rating{QPS: (1 - ratingSlack) * qps, Healthy: part.Machines}, true
		}
		ratings[v.Tag] = r
	})
	if !changed && len(ratings) == len(saved) {
		return nil
	}
	if d.empty() {
		d.note("the machines hold other copies of the models")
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
