package plan

import (
	"cmp"
	"maps"
	"slices"

	"larkspur/internal/base/catalog"
)

// Two things make a pool ready for the loss of a zone. Every pool is spread over the zones, so that some of it is left. With
// Request.InsureZone, what is left meets the demand.

// inEveryZone returns the plan, or one that also has a machine in each zone that it leaves out, if it has machines enough.
// Dealing spreads only the types that are alike, so a zone with dearer machines would otherwise get none.
func (r *Request) inEveryZone(p Plan) Plan {
	zones := r.Catalog.Zones()
	if p.Pool.Machines() < len(zones) || r.inOneZone() {
		return p
	}
	spread, has := *r, r.capacityShares(p.Pool.counts(r.Catalog))
	spread.AtLeast = Pool{}
	for _, zone := range zones {
		if name := r.cheapestIn(zone); name != "" && has[zone] == 0 {
			spread.AtLeast[name] = 1
		}
	}
	if len(spread.AtLeast) == 0 {
		return p
	}
	maps.Copy(spread.AtLeast, r.AtLeast)
	if wider, err := spread.grouped().solve(); err == nil && wider.Short == p.Short {
		return wider
	}
	return p
}

// inOneZone reports whether all dispatchers share a zone. Losing it ends the service, so machines elsewhere would bring nothing but traffic.
func (r *Request) inOneZone() bool { return len(distinct(r.Zones)) == 1 }

// cheapestIn names the type that keeps a zone in use for the least money, or is empty if there is none. One that is held comes first.
func (r *Request) cheapestIn(zone string) string {
	var open []int
	for i, t := range r.Catalog.Types {
		if o := r.offer(i); t.Zone == zone && r.servesAll(i) && min(o.quota, o.held+o.fresh) > 0 {
			open = append(open, i)
		}
	}
	if len(open) == 0 {
		return ""
	}
	return r.Catalog.Types[slices.MinFunc(open, func(a, b int) int {
		x, y := r.offer(a), r.offer(b)
		return cmp.Or(min(1, y.held)-min(1, x.held), cmp.Compare(x.price, y.price))
	})].Name
}

// insuresZone reports whether the plan must insure against a lost zone. Once one is lost, the insurance has done its job, and
// isn't bought again until the zone returns.
func (r *Request) insuresZone() bool {
	asked := r.InsureZone && r.DemandQPS > 0
	return asked && len(r.Catalog.Zones()) > 1 && len(r.lostZones()) == 0
}

func (r *Request) lostZones() map[string]bool {
	lost := map[string]bool{}
	for _, t := range r.Catalog.Types {
		if r.Supply[t.Name].ZoneLost {
			lost[t.Zone] = true
		}
	}
	return lost
}

// LacksZoneInsurance reports whether a request asks for insurance against a lost zone that a pool doesn't give.
func LacksZoneInsurance(r Request, pool Pool) bool {
	return r.insuresZone() && RatingWithoutZone(r, pool) < r.DemandQPS
}

// RatingWithoutZone returns the rating of what is left of a pool once the zone with most of its capacity is lost.
func RatingWithoutZone(r Request, pool Pool) float64 {
	shares := r.capacityShares(pool.counts(r.Catalog))
	largest := slices.MaxFunc(r.Catalog.Zones(), func(a, b string) int { return cmp.Compare(shares[a], shares[b]) })
	left := maps.Clone(pool)
	maps.DeleteFunc(left, func(name string, _ int) bool { return r.Catalog.Type(name).Zone == largest })
	return Rating(r, left)
}

// insuringZone returns a pool that meets the demand without any one zone, given the plain one that just meets it. If the budget or the
// quotas allow none, it returns the nearest that they do.
//
// It plans for a larger demand, of which each zone must hold its part by itself. Machines come whole, so it then rates what a
// loss would leave, and asks for more until that is enough.
func (r *Request) insuringZone(plain Plan) Plan {
	const rounds, leastStep, mostStep = 8, 1.005, 1.5
	larger, best := *r, plain
	larger.ClientZones = r.insuredShares(plain)
	larger.zoneCover = larger.ClientZones.Total()
	larger.ClientZones.ScaleTo(1, larger.ClientZones.Zones())
	for round := range rounds {
		larger.DemandQPS = larger.zoneCover * r.DemandQPS
		larger.Launches = r.Launches
		p, err := larger.choosePool()
		if err != nil || p.RatedQPS < r.DemandQPS {
			break
		}
		best = p
		left := RatingWithoutZone(*r, p.Pool)
		best.Insurance.ZoneCovered = left >= r.DemandQPS
		if best.Insurance.ZoneCovered || p.Short || r.quotasBind(p.Pool) {
			break
		}
		// Each round is bolder, since a small step may give a small pool the same machines again.
		larger.zoneCover *= min(mostStep, max(r.DemandQPS/left, 1+(leastStep-1)*float64(1+round*round)))
	}
	best.Short, best.Traffic = false, Traffic(*r, best)
	best.Insurance.ZoneCost = max(0, best.Price+best.Traffic-plain.Price-plain.Traffic)
	return best
}

// quotasBind reports whether at most one zone could have more machines than it has in a pool. A larger pool would then
// grow only in the zone whose loss is worst.
func (r *Request) quotasBind(pool Pool) bool {
	var open []string
	for i, t := range r.Catalog.Types {
		if pool[t.Name] < r.offer(i).most() && r.products(i) > 0 {
			open = append(open, t.Zone)
		}
	}
	return len(distinct(open)) < 2
}

// insuredShares returns what each zone must hold, as a share of the demand. Equal parts take the fewest machines. A zone whose
// own load is larger holds that, if its traffic would cost more than the machines do.
func (r *Request) insuredShares(plain Plan) catalog.ZoneShares {
	zones, shares := r.Catalog.Zones(), catalog.ZoneShares{}
	trafficIsDearer := r.shortfallPrice() > plain.Price.USD()/plain.RatedQPS
	for _, zone := range zones {
		shares[zone] = 1 / float64(len(zones)-1)
		if trafficIsDearer {
			shares[zone] = max(shares[zone], r.ClientZones[zone])
		}
	}
	return shares
}

// ownDemand is the demand that the operator asked for, even while a larger one stands in for it.
func (r *Request) ownDemand() float64 { return r.DemandQPS / max(1, r.zoneCover) }
