package controller

import (
	"cmp"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/place"
	"larkspur/internal/control/store"
)

// A shared pool's time is divided by its models' loads, so a model whose load rose at once would take the others' time until new
// machines had booted. A rise of a model's own demand, or of its queries' size, therefore counts only as far as the pool has grown for it.

// versionsToPlace returns the versions that want machines, with their loads in products a second. A copy takes time to load, so a
// model whose share is climbing is placed for where that is heading. With ahead, so is one whose rise the pool has yet to grow for.
func (l *leader) versionsToPlace(d *store.Draft, p *poolRound, ahead bool) (versions []place.Version) {
	l.grantDemands(d, p)
	l.grantSizes(d.Settings(), p)
	unmet, common := l.unmetRises(d.Settings(), p), l.commonPart(d.Settings(), p)
	d.Settings().EachVersion(func(m *store.Model, v *store.ModelVersion) {
		if !m.WantsMachines(v) {
			return
		}
		t := m.Traffic
		if m.Demand(t) == 0 { // it is alone, and has all that the budget buys
			t = &store.Traffic{DemandQPS: max(1, p.rating.QPS)}
		}
		const leastPart = 0.01 // so that a new model is served meanwhile
		size, part := plannedWork(m, v), max(leastPart, 1-unmet*l.riseOf(m))
		growth := max(1, l.gauges.shares.Rising[m.Name]/max(1, m.Traffic.DemandQPS))
		if !ahead {
			growth *= part
		}
		sent := t
		if m.Share > 0 && common < 1 {
			sent = &store.Traffic{DemandQPS: common * t.DemandQPS}
		}
		if !m.Rollout.Active() { // which ends only once its version is ready for the whole demand
			t = sent
		}
		versions = append(versions, place.Version{
			ID: v.Tag, Model: m.Name, MemoryGB: v.MemoryGB, MinZones: m.MinZones, Settings: v.Settings, Unsteered: d.Settings().Protocol != catalog.Native,
			Queries: place.QueriesOf(&m.Traffic.Workload).Costing(cmp.Or(v.Cost, 1)),
			Load:    part * size * m.Needs(sent, v), Planned: growth * size * m.Planned(t, v),
		})
	})
	return versions
}

// plannedWork is store.WorkOf for the mix that machines are rented for.
func plannedWork(m *store.Model, v *store.ModelVersion) float64 {
	return m.Traffic.PlannedWorkload().MeanSize() * cmp.Or(v.Cost, 1)
}

// grantDemands takes the models' demands as rented for, once the pool holds them or can grow no more.
func (l *leader) grantDemands(d *store.Draft, p *poolRound) {
	grows := p.rating.QPS < p.demandQPS && (machinesComing(d) || !p.target.Short)
	if grows && l.gauges.granted != nil {
		return
	}
	models, best := d.Settings().Models, 0.0
	met := func(m *store.Model) float64 {
		return min(1, m.Rating(d.Base.VersionRating).QPS/max(1, (1-2*ratingSlack)*wholeDemand(m)))
	}
	for i := 0; grows && i < len(models); i++ {
		best = max(best, met(&models[i]))
	}
	l.gauges.granted = make(map[string]float64, len(models))
	for i := range models {
		m := &models[i]
		l.gauges.granted[m.Name] = wholeDemand(m)
		if best > 0 { // a new leader tells the rises by which models are rated for less of their demands than another
			l.gauges.granted[m.Name] *= met(m) / best
		}
	}
}

func machinesComing(d *store.Draft) bool {
	return d.Ordered+d.Base.InStage(store.Requested)+d.Base.InStage(store.Booting) > 0
}

// grantSizes takes the models' larger queries as rented for, as far as the pool holds them.
func (l *leader) grantSizes(s *store.Settings, p *poolRound) {
	unmet, sizes := l.unmetRises(s, p), map[string]float64{}
	for i := range s.Models {
		m := &s.Models[i]
		if planned := m.Traffic.PlannedWorkload().MeanSize(); planned > m.Traffic.DeclaredWorkload().MeanSize() {
			sizes[m.Name] = planned - unmet*max(0, planned-l.grantedSize(m))
		}
	}
	l.gauges.grantedSizes = sizes
}

func (l *leader) grantedSize(m *store.Model) float64 {
	return max(m.Traffic.DeclaredWorkload().MeanSize(), l.gauges.grantedSizes[m.Name])
}

// commonPart returns how much of their parts of the common demand the models may count, beside those with demands of their own. The
// parts sum to more than that demand for a while after load has moved, and any client can raise one that follows the load.
func (l *leader) commonPart(s *store.Settings, p *poolRound) float64 {
	var parts, common, own float64 // queries a second, and twice products a second
	for i := range s.Models {
		m := &s.Models[i]
		work := plannedWork(m, m.Heaviest()) * (1 - l.riseOf(m))
		own += store.OwnDemand(m) * work
		if m.Share > 0 {
			parts, common = parts+m.Traffic.DemandQPS, common+m.Traffic.DemandQPS*work
		}
	}
	const leastShare = 0.1 // of the pool, which an automatic demand keeps however short that is
	switch rated := ratedWork(s, p); {
	case own == 0 || common == 0 || rated == 0:
		return 1
	case s.Auto:
		return min(1, max(rated-own, leastShare*rated)/common)
	}
	return min(1, cmp.Or(s.SharedQPS, parts)/parts)
}

// ratedWork returns a shared pool's rating in products a second of the catalog's model.
func ratedWork(s *store.Settings, p *poolRound) float64 {
	return p.rating.QPS * s.Workload.MeanSize() * s.MeanCost()
}

// wholeDemand returns a model's own demand, together with any part of the common one.
func wholeDemand(m *store.Model) float64 {
	if m.Share > 0 {
		return store.OwnDemand(m) + m.Traffic.DemandQPS
	}
	return store.OwnDemand(m)
}

// riseOf returns the share of a model's load that is beyond its granted demand, or its granted size.
func (l *leader) riseOf(m *store.Model) float64 {
	bySize := min(1, l.grantedSize(m)/m.Traffic.PlannedWorkload().MeanSize())
	if raised := min(store.OwnDemand(m), wholeDemand(m)-l.gauges.granted[m.Name]); raised > 0 {
		return 1 - bySize*(1-raised/wholeDemand(m))
	}
	return 1 - bySize
}

// unmetRises returns the share of the models' rises that the pool has no machines for.
func (l *leader) unmetRises(s *store.Settings, p *poolRound) float64 {
	var all, risen float64 // products a second
	common := l.commonPart(s, p)
	for i := range s.Models {
		m := &s.Models[i]
		load := (common*wholeDemand(m) + (1-common)*store.OwnDemand(m)) * plannedWork(m, m.Heaviest())
		all, risen = all+load, risen+load*l.riseOf(m)
	}
	if risen == 0 {
		return 0
	}
	return min(1, max(0, all-ratedWork(s, p))/risen)
}

// fixedLoad returns the products a second that a shared pool's models are sent within demands of their own.
func (l *leader) fixedLoad(s *store.Settings) (products float64) {
	for i := range s.Models {
		if m := &s.Models[i]; s.SharesMachines && m.Share == 0 {
			products += min(l.gauges.loads[m.Name], store.OwnDemand(m)) * m.Traffic.Workload.MeanSize()
		}
	}
	return products
}
