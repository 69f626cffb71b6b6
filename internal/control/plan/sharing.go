package plan

import (
	"cmp"
	"math"
	"slices"
	"time"

	"larkspur/internal/control/place"
	"larkspur/internal/control/plan/ilp"
)

// A batch holds one model version. So where models share a pool, a quiet one makes short batches, and no batch may be so long that it
// holds the others up. What that costs follows from each type's curve: little for a CPU, and much for an accelerator. The models also
// need memory, however light their load. journal/rating-shared-pools.md compares this arithmetic with what pools hold.
const (
	// sharingTiers is into how many equal parts the load is sorted, by how busy its models are.
	sharingTiers = 4
	// packing is the share of memory that copies of mixed sizes can be counted on to fill.
	packing = 0.9
)

// SharedModel is one of the models that share a pool.
type SharedModel struct {
	Load     float64 // in any unit that they all have
	MemoryGB float64
	MinZones int
}

// Sharing sums up the models that share a pool. It is zero for a pool of one model version. Its figures are rounded, so that it stays
// equal while the models' loads only waver.
type Sharing struct {
	Models int
	// Shares has, for each tier of the load, the share of all the load that one of its models has.
	Shares [sharingTiers]float64
	// TiersGB has the memory for one copy of each tier's models.
	TiersGB [sharingTiers]float64
	// MemoryGB is for the fewest copies of every model, and a rollout of the largest. Each machine that is busy adds BusyGB, for the
	// copies that its load needs and a rollout of those.
	MemoryGB, BusyGB float64
	// The largest model has LargestGB. Copies is the most that any model needs.
	LargestGB float64
	Copies    int
}

// SharingOf sums some models up.
func SharingOf(models []SharedModel) Sharing {
	s := Sharing{Models: len(models)}
	var total, rollout, busyRollout float64
	for _, m := range models {
		copies := max(place.SafeCopies, m.MinZones)
		s.MemoryGB += float64(copies) * m.MemoryGB
		s.BusyGB += m.Load * m.MemoryGB
		s.LargestGB, s.Copies = max(s.LargestGB, m.MemoryGB), max(s.Copies, copies)
		rollout, busyRollout = max(rollout, float64(copies)*m.MemoryGB), max(busyRollout, m.Load*m.MemoryGB)
		total += m.Load
	}
	s.MemoryGB += rollout
	if total == 0 {
		return s
	}
	s.BusyGB = coarse(place.BusyCopies * (s.BusyGB + busyRollout) / total)
	var logShares [sharingTiers]float64 // their means by load. One model may lie in several tiers.
	from := 0.0
	for _, m := range slices.SortedFunc(slices.Values(models), func(a, b SharedModel) int { return cmp.Compare(b.Load, a.Load) }) {
		to := from + sharingTiers*m.Load/total
		for tier := int(from); float64(tier) < min(to, sharingTiers) && to > from; tier++ {
			part := (min(to, float64(tier+1)) - max(from, float64(tier))) / (to - from)
			logShares[tier] += part * (to - from) * math.Log(m.Load/total)
			s.TiersGB[tier] += part * m.MemoryGB
		}
		from = to
	}
	for tier, logShare := range logShares {
		s.Shares[tier], s.TiersGB[tier] = coarse(math.Exp(logShare)), coarse(s.TiersGB[tier])
	}
	return s
}

// coarse rounds a figure to a power of the root of 2.
func coarse(x float64) float64 { return math.Exp2(math.Round(2*math.Log2(x)) / 2) }

// mixed is flow for a shared pool. longest gives the time that a type's batches may take where it has one model.
func (r *Request) mixed(longest func(typeIndex int, deadline time.Duration) time.Duration) model {
	queries := place.QueriesOf(r.Workload)
	var streams []stream
	for _, share := range r.Sharing.Shares {
		load := r.cellLoad(share)
		for _, s := range r.streams(func(i int, deadline time.Duration) float64 {
			t, length := &r.Catalog.Types[i], longest(i, deadline)
			if r.Sharing.Models > 1 {
				length = min(length, t.Curve.Time(int(math.Ceil(place.BatchesOf(t, r.Workload).Size(queries, load)))))
			}
			return r.speed(i) * t.Limit(length) / (1 + r.Reserve)
		}) {
			s.products /= sharingTiers
			streams = joinStream(streams, s)
		}
	}
	return shareAmong(streams)
}

// joinStream adds a stream to one with the same rates, if there is one, which keeps the programme small.
func joinStream(streams []stream, s stream) []stream {
	for i := range streams {
		if slices.Equal(streams[i].rates, s.rates) {
			streams[i].products += s.products
			return streams
		}
	}
	return append(streams, s)
}

// cellLoad returns the products a second that a model with some share of the load is sent in each of its cells.
func (r *Request) cellLoad(share float64) float64 {
	homes := float64(max(len(r.ClientZones), r.Sharing.Copies))
	part := share / homes
	if r.cells > 0 {
		part = place.PartOfHome(share, homes, float64(r.cells))
	}
	qps := r.DemandQPS
	if qps == 0 {
		qps = BudgetLimit(r.Catalog, r.Workload, r.Budget)
	}
	return part * qps * r.Workload.MeanSize()
}

// sharingShare returns what a pool does for the request's models, as a share of what it would do for one.
func (r *Request) sharingShare(n counts) float64 {
	if r.Sharing.Models == 0 {
		return 1
	}
	alone, shared := *r, *r
	alone.Sharing = Sharing{}
	shared.DemandQPS, shared.cells = alone.practical(usualBatchShare).estimate(n), r.arrange(n).Cells
	if shared.DemandQPS == 0 {
		return 1
	}
	return shared.practical(usualBatchShare).estimate(n) / shared.DemandQPS
}

// needMemory confines a market to the pools with room for every model, while they serve a rate. A model that is missing from a zone
// makes that zone's queries cross, so the market weighs room in every zone against that traffic.
func (m *market) needMemory(qps float64) {
	r, zones := m.request, float64(len(m.request.ClientZones))
	var furtherGB ilp.Sum
	if lacked := zones - float64(len(r.original().lostZones())+r.Sharing.Copies); r.Sharing.Models > 0 && lacked > 0 && qps > 0 {
		traffic := qps * r.Workload.MeanSize() * r.usdPerProductRate() * lacked / zones / sharingTiers
		for _, gigabytes := range r.Sharing.TiersGB {
			covered, uncovered := m.Real(0, 1).Times(1), m.Real(0, 1).Times(1)
			m.AtLeast(covered.Plus(1, uncovered), 1)
			furtherGB, m.cost = furtherGB.Plus(lacked*gigabytes, covered), m.cost.Plus(traffic, uncovered)
		}
	}
	r.needMemory(&m.Problem, m.machines, qps, furtherGB)
}

// needMemory is that for any problem. On slow machines a model needs several copies side by side to split its largest query, so their
// memory counts for that much less.
func (r *Request) needMemory(p *ilp.Problem, machines []ilp.Sum, qps float64, furtherGB ilp.Sum) {
	s := &r.Sharing
	if s.Models == 0 {
		return
	}
	var all, room, roomy, largest, served ilp.Sum
	for i := range r.Catalog.Types {
		t := &r.Catalog.Types[i]
		sideBySide := place.BatchesOf(t, r.Workload).SideBySide(place.QueriesOf(r.Workload))
		busy := p.Real(0, unlimited).Times(1)
		p.AtMost(busy.Plus(-1, machines[i]), 0)
		served = served.Plus(r.products(i), busy)
		worth := packing / sideBySide
		all = all.Plus(worth*t.MemoryGB, machines[i])
		room = room.Plus(worth*t.MemoryGB, machines[i]).Plus(-worth*min(s.BusyGB, t.MemoryGB), busy)
		if fit := math.Floor(t.MemoryGB / s.LargestGB); fit >= 1 {
			roomy, largest = roomy.Plus(1, machines[i]), largest.Plus(min(fit, 2), machines[i])
		}
	}
	p.AtLeast(served, qps*r.Workload.MeanSize())
	p.AtLeast(room.Plus(-1, furtherGB), s.MemoryGB-float64(s.Copies)*min(s.BusyGB, 2*s.LargestGB)) // a busy model's fewest copies are among those for its load
	p.AtLeast(all, s.MemoryGB)
	p.AtLeast(roomy, float64(s.Copies))
	p.AtLeast(largest, 2*float64(s.Copies)) // two versions, in a rollout
}

// LacksMemory reports whether a pool has too little room for the request's models.
func LacksMemory(r Request, pool Pool) bool {
	if r.Sharing.Models == 0 {
		return false
	}
	var p ilp.Problem
	var machines []ilp.Sum
	capacity := 0.0
	for i, n := range pool.counts(r.Catalog) {
		machines = append(machines, p.Real(float64(n), float64(n)).Times(1))
		capacity += float64(n) * r.products(i)
	}
	r.needMemory(&p, machines, min(r.DemandQPS, (1-rounding)*capacity/r.Workload.MeanSize()), nil)
	return p.Relaxed(machines[0]) == nil
}
