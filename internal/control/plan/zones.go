package plan

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"larkspur/internal/base/catalog"
)

// A catalog with zones has a type for each capacity pool: one family of machines in one zone. Many of them differ only in
// their zone, and to weigh each against the others would be slow and gain nothing. So the planner
//
//  1. merges the capacity pools that are alike into groups, and chooses how many machines each group gets (grouped),
//  2. bounds the largest preemptible capacity pool, if that costs little (diversify),
//  3. deals each group's machines out to its capacity pools (deal.go), and those to the cells (homes.go).
//
// A rating is by family, whatever the zones. journal/zones.md has the designs that were tried.
const (
	// wantedPools is how many capacity pools the preemptible machines are spread over at best. AWS advises ten or more.
	wantedPools = 10
	// spreadCost is the share of the cheapest pool's cost that spreading may add, by the model. Once it is rehearsed, the pool
	// may add twice that.
	spreadCost = 0.015
	// spreadSlack is the factor by which a capacity pool may pass its equal share, since the total isn't known exactly.
	spreadSlack = 1.05
)

// grouping relates a request whose types are groups to the one that it was made from.
type grouping struct {
	source  *Request
	members [][]int        // by group: its types in the source
	cells   map[string]int // by zone
	// shares is the result of localShares. If it is nil, the load goes wherever the cells have room, and crossings prices the rest.
	shares catalog.ZoneShares
	// crossings has a row for each zone, with a term for each group. For a pool, a row's sum is what it costs an hour to
	// reach the zone's machines that its own cells have no room for, if that is above 0.
	crossings [][]float64
}

func (r *Request) hasZones() bool {
	return slices.ContainsFunc(r.Catalog.Types, func(t catalog.Type) bool { return t.Zone != "" })
}

// merge sorts the types into sets of one family and profile that are also alike in some other way. It returns a request
// with one type for each set, named for its first member, and without a supply.
func (r *Request) merge(alike func(a, b int) bool) (merged *Request, members [][]int) {
	merged = new(*r)
	merged.Catalog, merged.Supply, merged.AtLeast = new(*r.Catalog), map[string]Supply{}, Pool{}
	merged.Catalog.Types, merged.grouping, merged.caps = nil, nil, nil
	for i, t := range r.Catalog.Types {
		set := slices.IndexFunc(members, func(set []int) bool {
			first := &r.Catalog.Types[set[0]]
			return first.Family() == t.Family() && first.SameProfile(&t) && alike(set[0], i)
		})
		if set < 0 {
			set, members, merged.Catalog.Types = len(members), append(members, nil), append(merged.Catalog.Types, t)
		}
		members[set] = append(members[set], i)
	}
	return merged, members
}

// byFamily returns the request and the pool without zones. A family's speed is the mean of its machines'.
func (r *Request) byFamily(n counts) (*Request, counts) {
	if !r.hasZones() {
		return r, n
	}
	r, n = r.original(), r.deal(n)
	merged, members := r.merge(func(int, int) bool { return true })
	merged.zoned = r
	sums := make(counts, len(members))
	for i, set := range members {
		t, excess := &merged.Catalog.Types[i], 0.0
		for _, member := range set {
			sums[i], excess = sums[i]+n[member], excess+float64(n[member])*(r.speed(member)-1)
		}
		t.Zone, merged.Supply[t.Name] = "", Supply{Speed: 1 + excess/float64(max(1, sums[i]))}
	}
	return merged, sums
}

func (r *Request) original() *Request {
	if r.grouping != nil {
		return r.grouping.source
	}
	return r
}

// grouped returns the request with its capacity pools in groups, or as it is if there are no zones.
func (r *Request) grouped() *Request {
	if !r.hasZones() {
		return r
	}
	// Where the cells are decides what a zone costs, and their number depends on the pool. A rough pool will do for that.
	return r.groupedFor(cmp.Or(r.roughLayout().Cells, len(r.Zones), len(r.Catalog.Zones())))
}

func (r *Request) groupedFor(cells int) *Request {
	g := &grouping{source: r, cells: map[string]int{}, shares: r.localShares(cells)}
	for _, zone := range r.cellZones(cells) {
		g.cells[zone]++
	}
	// The zones are alike, even those in which a small pool has no cell, so that deal uses them all.
	oneZone := r.inOneZone()
	// A difference in speed within the type's spread is luck, and says nothing of new machines.
	var merged *Request
	merged, g.members = r.merge(func(a, b int) bool {
		x, y := &r.Catalog.Types[a], &r.Catalog.Types[b]
		alike := x.Price == y.Price && math.Abs(r.speed(a)/r.speed(b)-1) <= x.SpeedSpread && r.Supply[x.Name].Late == r.Supply[y.Name].Late
		if !alike {
			return false
		}
		return (x.Zone == "") == (y.Zone == "") && (!oneZone || g.cells[x.Zone] == g.cells[y.Zone])
	})
	merged.grouping = g
	for i, set := range g.members {
		t := &merged.Catalog.Types[i]
		s := Supply{SoldOut: true, Late: r.Supply[t.Name].Late}
		t.MaxCount = 0
		for _, member := range set {
			o := r.offer(member)
			s.Held, s.HeldPrice = s.Held+o.held, s.HeldPrice+catalog.Money(o.held)*o.heldPrice
			s.SoldOut = s.SoldOut && o.most() == o.held
			s.Speed += r.speed(member) * float64(1+o.held)
			t.MaxCount += o.most()
			merged.AtLeast[t.Name] += r.AtLeast[r.Catalog.Types[member].Name]
		}
		s.Speed /= float64(len(set) + s.Held)
		merged.Supply[t.Name] = s
	}
	if g.shares == nil && g.cells[""] == 0 { // or nobody knows what crosses
		for _, zone := range r.Catalog.Zones() {
			g.crossings = append(g.crossings, g.crossing(zone, maxCellLoad*float64(g.cells[zone])/float64(cells)))
		}
	}
	return merged
}

// crossing returns the row of crossings for a zone whose cells have room for a share of the pool.
func (g *grouping) crossing(zone string, room float64) []float64 {
	r, row := g.source, make([]float64, len(g.members))
	for i, set := range g.members {
		var here, all float64
		for _, member := range set {
			if r.offer(member).most() == 0 {
				continue
			}
			all += g.weight(member)
			if r.Catalog.Types[member].Zone == zone {
				here += g.weight(member)
			}
		}
		row[i] = (here/max(1, all) - room) * r.products(set[0]) * r.usdPerProductRate()
	}
	return row
}

// weight is a capacity pool's due part of its group's machines.
func (g *grouping) weight(member int) float64 {
	return float64(max(1, g.cells[g.source.Catalog.Types[member].Zone]))
}

// products is the limit of one machine in products a second, at the longest deadline.
func (r *Request) products(typeIndex int) float64 {
	longest := slices.MaxFunc(r.Workload.Classes, func(a, b catalog.Class) int { return cmp.Compare(a.Deadline, b.Deadline) })
	return r.speed(typeIndex) * r.limitOf(typeIndex, longest.Deadline)
}

// CrossingPrice returns what it costs an hour to send one product a second to another zone, with its part of the query's own
// bytes, and its score back.
func CrossingPrice(c *catalog.Catalog, w *catalog.Workload) float64 {
	size := w.MeanSize()
	return c.QueryCrossingUSD(size) / size * 3600
}

func (r *Request) usdPerProductRate() float64 { return CrossingPrice(r.Catalog, r.Workload) }

// cost is what the planner minimises: a pool's price, and the model's estimate of its traffic between zones.
func (r *Request) cost(n counts) catalog.Money {
	cost := r.price(n) + r.shortfallCost(n)
	for _, row := range r.crossings() {
		usd := 0.0
		for t, each := range row {
			usd += each * float64(n[t])
		}
		cost += catalog.FromUSD(max(0, usd))
	}
	return cost
}

func (r *Request) crossings() [][]float64 {
	if r.grouping == nil {
		return nil
	}
	return r.grouping.crossings
}

// canRunDry reports whether a type stands for capacity pools that the cloud may take back whole. A type without zones
// doesn't, because the cloud picks its machines from many.
func (r *Request) canRunDry(typeIndex int) bool {
	t := &r.Catalog.Types[typeIndex]
	return t.Preemptible && t.Zone != ""
}

// diversify returns a pool that is spread over as many preemptible capacity pools as spreadCost pays for, and leaves the
// request with the caps that do so. The caps allow all machines that are held, so none is ever swapped for this.
func (r *Request) diversify(plain candidate) candidate {
	if r.grouping == nil || r.isBaseline() {
		return plain
	}
	m, products := r.mixing(plain.method), 0.0
	for t, count := range plain.counts {
		if r.canRunDry(t) {
			products += float64(count) * r.products(t)
		}
	}
	target, cost := r.favouredEstimate(m.models[0], plain.counts), r.cost(plain.counts).USD()
	for pools := wantedPools; pools > 1 && products > 0; pools-- {
		r.caps = r.capsFor(plain.counts, spreadSlack*products/float64(pools))
		if plain.within(r.caps) {
			return plain
		}
		if found, ok := m.cheapest(r, target, nil); ok && r.cost(found.counts).USD() <= (1+spreadCost)*cost {
			if c := r.fit(m, candidate{}); c.rated >= r.DemandQPS && r.cost(c.counts).USD() <= (1+2*spreadCost)*cost {
				return c
			}
			break
		}
	}
	r.caps = nil
	return plain
}

// keepingSpot returns the plan, or one that costs about the same and keeps the machines of a family that has run dry in another
// zone. A plan that replaces the dry pool comes in whole machines, so it would often trade a few healthy ones for one larger
// machine, just when they may not be had again. A plan that only releases machines stands.
func (r *Request) keepingSpot(p Plan) Plan {
	dry, rents := map[string]bool{}, false
	for i, t := range r.Catalog.Types {
		dry[t.Family()] = dry[t.Family()] || (r.canRunDry(i) && r.Supply[t.Name].SoldOut)
		rents = rents || p.Pool[t.Name] > r.Supply[t.Name].Held
	}
	keeping, releases := *r, false
	keeping.AtLeast = Pool{}
	maps.Copy(keeping.AtLeast, r.AtLeast)
	for _, t := range r.Catalog.Types {
		if held := r.Supply[t.Name].Held; dry[t.Family()] {
			keeping.AtLeast[t.Name] = max(held, r.AtLeast[t.Name])
			releases = releases || p.Pool[t.Name] < held
		}
	}
	if !rents || !releases || r.DemandQPS == 0 {
		return p
	}
	kept, err := keeping.grouped().solve()
	asGood := kept.RatedQPS >= min(p.RatedQPS, r.DemandQPS) && (kept.Insurance.Covered || !p.Insurance.Covered)
	// Machines come whole, so a small pool may need one more than a few percent pay for.
	dearest := slices.MaxFunc(r.Catalog.Types, func(a, b catalog.Type) int { return cmp.Compare(a.Price, b.Price) }).Price
	extra := kept.Price + kept.Traffic - p.Price - p.Traffic
	if err == nil && asGood && extra.USD() <= max(2*spreadCost*p.Price.USD(), dearest.USD()) {
		return kept
	}
	return p
}

// mixing returns the method, or the usual one if that would keep a pool to one group.
func (r *Request) mixing(m method) method {
	if r.grouping != nil && m.replacing != nil {
		return r.firstMethod()
	}
	return m
}

// capsFor returns the most machines of each group, if no capacity pool is to grow beyond so many products a second.
// They bring no other type into a pool.
func (r *Request) capsFor(pool counts, products float64) counts {
	caps := make(counts, len(r.Catalog.Types))
	for t, set := range r.grouping.members {
		for _, member := range set {
			o := r.grouping.source.offer(member)
			most := float64(o.most())
			if r.canRunDry(t) {
				most = min(most, math.Ceil(products/r.products(t)))
			} else if pool[t] == 0 {
				most = 0
			}
			caps[t] += max(o.held, int(most), r.grouping.source.AtLeast[r.grouping.source.Catalog.Types[member].Name])
		}
	}
	return caps
}

func (n counts) within(caps counts) bool {
	for t := range n {
		if n[t] > caps[t] {
			return false
		}
	}
	return true
}
