package plan

import (
	"cmp"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/plan/ilp"
)

// A query stays in its caller's zone as far as that zone's cells can answer it. So where callers have zones, what crosses is
// each zone's shortfall: its load beyond its own capacity. The market pays for shortfalls as it does for machines, and so
// weighs a dear machine near the load against a cheap one elsewhere. journal/renting-by-zone.md has the designs that lost.

// localShares returns the share of the load that each zone with a cell should be able to answer. It is nil if the load doesn't
// decide where machines go: if callers have no zones, or the pool is too small for a cell in each zone that has a dispatcher.
func (r *Request) localShares(cells int) catalog.ZoneShares {
	if r.zoneCover > 0 {
		return r.ClientZones
	}
	zones := distinct(r.cellZones(cells))
	if r.ClientZones == nil || len(zones) < len(r.dispatcherZones()) || slices.Contains(zones, "") {
		return nil
	}
	shares := catalog.ZoneShares{}
	homeless := r.ClientZones.Total() - r.ClientZones.Sum(zones)
	for _, zone := range zones {
		shares[zone] = r.ClientZones[zone] + homeless/float64(len(zones))
	}
	return shares
}

func distinct(zones []string) []string { return slices.Compact(slices.Sorted(slices.Values(zones))) }

// stretch is the load that a zone keeps, as a multiple of its rating. It fills its reserve too before it sends a query elsewhere,
// but insurance can't count on that.
func (r *Request) stretch() float64 {
	if r.zoneCover > 0 {
		return 1
	}
	return 1 + r.Reserve
}

// shortfallPrice is what each query a second of a zone's shortfall costs an hour.
func (r *Request) shortfallPrice() float64 {
	price := r.usdPerProductRate()
	if r.zoneCover > 0 {
		// An insured zone must have its own machines, so a shortfall is made dearer than any that could fill it.
		const dearer = 4
		for i, t := range r.Catalog.Types {
			if products := r.products(i); products > 0 {
				price = max(price, dearer*t.Price.USD()/products)
			}
		}
	}
	return price * r.Workload.MeanSize()
}

// priceShortfalls adds the zones' shortfalls to the market's cost, for a load that the model puts at target. A group's machines
// may lie in its zones in any way that the quotas allow. Fractions will do for that, since deal makes them whole.
func (m *market) priceShortfalls(estimate model, target float64) {
	g := m.request.grouping
	if g == nil || g.shares == nil {
		return
	}
	inZone := map[string][]ilp.Sum{}
	for _, zone := range g.shares.Zones() {
		inZone[zone] = make([]ilp.Sum, len(g.members))
	}
	for t, set := range g.members {
		unplaced := m.machines[t]
		for _, member := range set {
			if machines := inZone[g.source.Catalog.Types[member].Zone]; machines != nil {
				here := m.Real(0, float64(g.source.offer(member).most())).Times(1)
				machines[t] = machines[t].Plus(1, here)
				unplaced = unplaced.Plus(-1, here)
			}
		}
		m.AtLeast(unplaced, 0)
	}
	for _, zone := range g.shares.Zones() {
		shortfall := m.Real(0, unlimited).Times(1)
		capacity := estimate(&m.Problem, inZone[zone]).Times(1)
		m.AtLeast(shortfall.Plus(1, capacity), g.shares[zone]*target/m.request.stretch())
		m.cost = m.cost.Plus(g.source.shortfallPrice(), shortfall)
	}
}

// shortfallCost is what a pool's shortfalls cost an hour, if it is rated as well as is likely.
func (r *Request) shortfallCost(n counts) catalog.Money {
	g := r.grouping
	if g == nil || g.shares == nil {
		return 0
	}
	rated := likelyShare * r.firstMethod().models[0].estimate(n)
	load := min(rated, cmp.Or(r.DemandQPS, unlimited))
	capacity := g.source.capacityShares(r.deal(n))
	if cells := r.arrange(n).Cells; cells < len(g.shares) && r.zoneCover == 0 {
		capacity = sharesAmong(g.source.cellZones(cells), nil) // unlike the rough pool, this one can't have a cell in each zone
	}
	return catalog.FromUSD(shortfall(g.shares, load, capacity, rated*r.stretch()) * g.source.shortfallPrice())
}

// shortfall returns the queries a second of a load that their own zones have no capacity for.
func shortfall(loadShares catalog.ZoneShares, load float64, capacityShares catalog.ZoneShares, capacity float64) (sum float64) {
	for _, zone := range loadShares.Zones() {
		sum += max(0, loadShares[zone]*load-capacityShares[zone]*capacity)
	}
	return sum
}

// capacityShares returns the share of a pool's capacity that each zone's machines have.
func (r *Request) capacityShares(n counts) catalog.ZoneShares {
	shares := catalog.ZoneShares{}
	for i, count := range n {
		if count > 0 {
			shares[r.Catalog.Types[i].Zone] += float64(count) * r.products(i)
		}
	}
	shares.ScaleTo(1, shares.Zones())
	return shares
}

// Traffic returns what the bytes that cross between zones cost an hour, when a plan's pool serves the demand or as much as it is
// rated for. Queries cross to reach a cell with room, and batches to reach a machine outside their cell's zone.
func Traffic(r Request, p Plan) catalog.Money {
	if !r.hasZones() || p.Cells == 0 {
		return 0
	}
	seated := r.seat(p.Pool.counts(r.Catalog), p.Cells)
	load := min(p.RatedQPS, cmp.Or(r.DemandQPS, unlimited))
	crossing := seated.crossing * load
	if _, unknown := seated.capacity[""]; !unknown {
		crossing += shortfall(r.ClientZones, load, seated.capacity, p.RatedQPS*r.stretch())
	}
	return catalog.FromUSD(crossing * r.Workload.MeanSize() * r.usdPerProductRate())
}
