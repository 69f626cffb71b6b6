package route

import (
	"math"
	"slices"

	"larkspur/internal/base/wire"
)

// A query stays in its router's zone while that zone has room. Each cell measures its demand, which is all that its own
// zone's callers have for it, wherever they send that (see wire.Spill). A zone's load is its demand over its capacity.
// Routers fill every zone to one level: fullLoad, or the mean load of all zones if that is higher. A zone above the level spills
// its excess to those below it, in proportion to their room.
//
// So a pool that has room for its load takes no zone past fullLoad. One that hasn't is equally short in every zone, as it would be
// without zones. Spilling doesn't change what is measured, so nothing feeds back, and a spill ends with its cause.
// See journal/spilling-between-zones.md.
const (
	// fullLoad is the load, as a share of its weight, up to which a zone keeps its queries. Its cells pass on the bursts that
	// they then have no room for.
	fullLoad = 0.99
	// overloadSlack is how much more overloaded than the mean a zone must be before it spills. Less is likely to be noise.
	overloadSlack = 1.02
)

// zoneView is what a router's members in one zone say of it.
type zoneView struct {
	name             string  // empty for the router's own
	capacity, demand float64 // of those members, in products a second
	members          int
	scale            float64 // the cells in the zone, for each member
}

func (z *zoneView) load() float64 { return z.demand / z.capacity }

// survey is the zones' loads, for one spreader.
type survey struct {
	own    zoneView
	others []zoneView
	level  float64 // that zones are filled to
}

// surveyZones adds up what the cells have said. Only those that fit count as capacity. The result is valid until the router's
// next survey.
func (s *spreader) surveyZones(fit func(*outlet) bool) *survey {
	v := &s.router.survey
	*v = survey{others: v.others[:0]}
	if s.best <= LastResort || s.router.opts.Zone == "" {
		return v
	}
	for _, o := range s.outlets {
		switch {
		case fit(o) && o.told.Weight > LastResort:
			z := v.zoneOf(o.link)
			z.members++
			z.capacity += o.told.Weight
			z.demand += o.told.Demand
		case !o.link.far && !o.link.spare:
			v.own.demand += o.orphanedDemand()
		}
	}
	v.own.scale = float64(max(s.subset.near.cells, v.own.members)) / float64(max(v.own.members, 1))
	demand, capacity := v.own.demand*v.own.scale, v.own.capacity*v.own.scale
	for i := range v.others {
		z := &v.others[i]
		z.scale = float64(max(s.subset.cellsIn[z.name], z.members)) / float64(z.members)
		demand += z.demand * z.scale
		capacity += z.capacity * z.scale
	}
	v.level = max(fullLoad, overloadSlack*demand/max(capacity, 1))
	return v
}

// orphanedDemand is the part of a lost cell's demand that the other cells have yet to measure. Without it, a zone that loses
// one of its two cells would put all its load on the other until that had noticed.
func (o *outlet) orphanedDemand() float64 {
	silence := o.link.router.env.Now() - o.link.heard
	return o.told.Demand * math.Exp(-float64(silence)/float64(wire.DemandMemory))
}

func (v *survey) zoneOf(l *link) *zoneView {
	if !l.far {
		return &v.own
	}
	i := slices.IndexFunc(v.others, func(z zoneView) bool { return z.name == l.zone })
	if i < 0 {
		i, v.others = len(v.others), append(v.others, zoneView{name: l.zone})
	}
	return &v.others[i]
}

// partAbove returns the part of the own zone's demand that lies above a load.
func (v *survey) partAbove(load float64) float64 {
	if v.own.members == 0 || v.own.load() <= load {
		return 0
	}
	return 1 - load/v.own.load()
}

// excess is the part of its demand that the own zone has no room for, whether or not another has.
func (v *survey) excess() float64 { return v.partAbove(fullLoad) }

// spill is the part that goes to other zones. If it is above 0, the own zone is above the mean, so another has room.
func (v *survey) spill() wire.Spill {
	return wire.Spill(min(math.Round(v.partAbove(v.level)*float64(wire.Guest)), float64(wire.MaxSpill)))
}

// roomAt is the room that a cell of another zone stands for, in products a second.
func (v *survey) roomAt(o *outlet) float64 {
	if o.told.Weight <= LastResort {
		return 0
	}
	z := v.zoneOf(o.link)
	return (v.level - z.load()) * z.scale * o.weight
}

// spills reports whether the next query goes to another zone. Its own size plays no part in that, so queries of every size
// spill alike.
func (s *spreader) spills(products int) bool {
	goes := s.spillOwed > 0
	s.spillOwed += s.spill.Share() * float64(products)
	if goes {
		s.spillOwed -= float64(products)
	}
	return goes
}
