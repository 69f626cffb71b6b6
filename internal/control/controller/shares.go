package controller

import (
	"larkspur/internal/control/observe"
	"larkspur/internal/control/store"
	"larkspur/internal/control/watch"
)

// followShares writes into a draft each model's part of a fixed demand. The samples are in the order of the models.
func (l *leader) followShares(d *store.Draft, samples []observe.Sample) {
	s := d.Settings()
	var parts []watch.Part
	lent := 0.0 // queries a second. Only some cells may count a tenant's flood as lent, and the rest would pass for a rise.
	for i := range s.Models {
		if m, t := &s.Models[i], s.TrafficOf(&s.Models[i]); m.Share > 0 && !t.Auto {
			parts = append(parts, watch.Part{Model: m.Name, Declared: m.Share, LoadQPS: samples[i].Queries, DemandQPS: t.DemandQPS})
			lent += samples[i].Lent / t.PlannedWorkload().MeanSize()
		}
	}
	demand, shares := s.SharedQPS, &l.gauges.shares
	wereRising := len(shares.Rising)
	var changed []watch.Part
	switch rating := &d.Base.Rating; {
	case s.SharesMachines && s.Auto: // a model that floods gets its part only once the pool has grown for it
		demand = max(s.CommonDemand().QPS, watch.Load(parts))
		changed = shares.FollowLate(demand, max(rating.QPS, rating.UnreservedQPS)-lent, parts)
	case s.SharesMachines && len(floodedBySize(d, samples)) > 0:
		changed = shares.FollowLate(demand, 0, parts)
	case s.SharesMachines:
		changed = shares.FollowLate(demand, demand-lent, parts)
	default:
		changed = shares.Follow(demand, parts)
	}
	if wereRising+len(l.gauges.shares.Rising) > 0 {
		l.holdings.Touch()
	}
	for _, part := range changed {
		d.EditTraffic(d.Settings().Model(part.Model)).DemandQPS = part.DemandQPS
		d.Note("%s has %.3g%% of the demand", part.Model, 100*part.DemandQPS/demand)
	}
}

// lapsedParts returns the share of each model's part of a fixed demand that has no claim on a short budget. After load has moved, the
// parts sum to more than the demand for minutes. That surplus is taken from what the models aren't sent.
func (l *leader) lapsedParts(s *store.Settings) map[string]float64 {
	lapsed, surplus, unused := map[string]float64{}, -s.SharedQPS, 0.0
	for i := range s.Models {
		if m, t := &s.Models[i], s.TrafficOf(&s.Models[i]); m.Share > 0 && t.KeepsDeclared() {
			idle := max(0, t.DemandQPS-l.gauges.loads[m.Name])
			lapsed[m.Name], surplus, unused = idle/t.DemandQPS, surplus+t.DemandQPS, unused+idle
		}
	}
	const drift = 0.05 // of the demand, by which the parts may be off while no load moves
	if surplus <= drift*s.SharedQPS || unused == 0 {
		return nil
	}
	for name := range lapsed {
		lapsed[name] *= min(1, surplus/unused)
	}
	return lapsed
}
