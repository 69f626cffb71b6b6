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
	for i := range s.Models {
		if m, t := &s.Models[i], s.TrafficOf(&s.Models[i]); m.Share > 0 && !t.Auto {
			parts = append(parts, watch.Part{Model: m.Name, Declared: m.Share, LoadQPS: samples[i].Queries, DemandQPS: t.DemandQPS})
		}
	}
	demand, shares := s.SharedQPS, &l.gauges.shares
	wereRising := len(shares.Rising)
	var changed []watch.Part
	switch rating := &d.Base.Rating; {
	case s.SharesMachines && s.Auto: // a model that floods gets its part only once the pool has grown for it
		demand = max(s.CommonDemand().QPS, watch.Load(parts))
		changed = shares.FollowLate(demand, max(rating.QPS, rating.UnreservedQPS), parts)
	case s.SharesMachines && len(floodedBySize(d, samples)) > 0:
		changed = shares.FollowLate(demand, 0, parts)
	case s.SharesMachines:
		changed = shares.FollowLate(demand, demand, parts)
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
