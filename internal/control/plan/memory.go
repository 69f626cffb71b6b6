package plan

import (
	"math"
	"slices"

	"larkspur/internal/control/place"
	"larkspur/internal/control/plan/ilp"
)

// The models of a shared pool need memory, however light their load. That is a constraint in two ways: their copies must fit in the
// sum of the machines' memory, with some to spare, and each must fit whole on a machine, beside the others there.

// packing is the share of memory that copies of mixed sizes can be counted on to fill.
const packing = 0.9

// sized is the copies of one version, of which no two are on one machine.
type sized struct {
	gigabytes float64 // of each
	copies    int
}

func (s sized) total() float64 { return float64(s.copies) * s.gigabytes }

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
	r.needMemory(&m.Problem, m.machines, qps, furtherGB, nil)
}

// needMemory is that for any problem. The pool may lack the share of each need that lacking gives, which is nil for none. On slow
// machines a model needs several copies side by side to split its largest query, so their memory counts for that much less.
func (r *Request) needMemory(p *ilp.Problem, machines []ilp.Sum, qps float64, furtherGB, lacking ilp.Sum) {
	s := &r.Sharing
	if s.Models == 0 {
		return
	}
	need := func(has ilp.Sum, least float64) { p.AtLeast(has.Plus(least, lacking), least) }
	var raw, all, room, roomy, largest, served ilp.Sum
	for i := range r.Catalog.Types {
		t := &r.Catalog.Types[i]
		sideBySide := place.BatchesOf(t, r.Workload).SideBySide(place.QueriesOf(r.Workload))
		busy := p.Real(0, unlimited).Times(1)
		p.AtMost(busy.Plus(-1, machines[i]), 0)
		served = served.Plus(r.products(i), busy)
		worth := packing / sideBySide
		raw, all = raw.Plus(t.MemoryGB, machines[i]), all.Plus(worth*t.MemoryGB, machines[i])
		room = room.Plus(worth*t.MemoryGB, machines[i]).Plus(-worth*min(s.BusyGB, t.MemoryGB), busy)
		if fit := math.Floor(t.MemoryGB / s.LargestGB); fit >= 1 {
			roomy, largest = roomy.Plus(1, machines[i]), largest.Plus(min(fit, 2), machines[i])
		}
	}
	p.AtLeast(served, qps*r.Workload.MeanSize())
	need(room.Plus(-1, furtherGB), s.MemoryGB-float64(s.Copies)*min(s.BusyGB, 2*s.LargestGB)) // a busy model's fewest copies are among those for its load
	need(all, s.MemoryGB)
	if s.LeastGB > 0 {
		need(raw, s.LeastGB)
	}
	levels := r.memoryLevels()
	if len(levels) > 0 && slices.Max(levels) >= s.LargestGB { // or the others are all that can be served
		need(roomy, float64(s.Copies))
		need(largest, 2*float64(s.Copies)) // two versions, in a rollout
	}
	// The copies that are too large for the machines under a level must fit on the rest.
	under := 0.0
	for _, level := range levels {
		var filled ilp.Sum
		fills := map[float64]float64{}
		for _, memoryGB := range levels {
			fills[memoryGB] = fill(s.between(under, memoryGB), memoryGB)
		}
		for i, t := range r.Catalog.Types {
			filled = filled.Plus(fills[t.MemoryGB], machines[i])
		}
		if gigabytes := totalGB(s.between(under, slices.Max(levels))); gigabytes > 0 {
			need(filled, (1-sizeError)*gigabytes)
		}
		under = level
	}
}

// sizeError is what a sum of sizes may be off by, as a share of it.
const sizeError = 1e-9

// memoryLevels returns the memories of the machines that can be had, least first.
func (r *Request) memoryLevels() (levels []float64) {
	for i, t := range r.Catalog.Types {
		if r.offer(i).most() > 0 {
			levels = append(levels, t.MemoryGB)
		}
	}
	slices.Sort(levels)
	return slices.Compact(levels)
}

// between returns the copies that are over one size, and no more than another.
func (s *Sharing) between(overGB, upToGB float64) []sized {
	return slices.DeleteFunc(slices.Clone(s.sizes), func(v sized) bool { return v.gigabytes <= overGB || v.gigabytes > upToGB })
}

func totalGB(sizes []sized) (gigabytes float64) {
	for _, v := range sizes {
		gigabytes += v.total()
	}
	return gigabytes
}

// fill returns how much of each machine's memory some copies take, if each machine in turn gets the largest that still fit. The copies
// must be largest first, and each must fit a machine. It uses them up.
func fill(left []sized, memoryGB float64) float64 {
	gigabytes, machines := totalGB(left), 0
	for ; len(left) > 0; machines++ {
		free := (1 + sizeError) * memoryGB
		for i := range left {
			if v := &left[i]; v.gigabytes <= free {
				free, v.copies = free-v.gigabytes, v.copies-1
			}
		}
		left = slices.DeleteFunc(left, func(v sized) bool { return v.copies == 0 })
	}
	return gigabytes / float64(max(1, machines))
}

// mostWithLessMemory is most for a budget, or quotas, that can't give the models all their memory. One copy of each comes first, then
// the demand, and then the other copies.
func (r *Request) mostWithLessMemory(estimate model, n int) []mix {
	lackingUpTo := func(share float64) (*market, ilp.Sum) {
		m := r.market()
		lacking := m.Real(0, share).Times(1)
		r.needMemory(&m.Problem, m.machines, 0, nil, lacking)
		return m, lacking
	}
	roomiest := func(qps float64) (lacks float64, _ []mix) {
		m, lacking := lackingUpTo(1)
		m.AtLeast(r.firstMethod().models[0](&m.Problem, m.favoured).Times(1), qps)
		best := m.Best(ilp.Sum{}.Plus(-1, lacking), 1, ilp.Down)
		if len(best) == 0 {
			return 1, nil
		}
		return best[0].Of(lacking), m.mixes(best, estimate)
	}
	least, fallback := roomiest(0)
	if least < rounding { // the memory can be had, though perhaps not with a machine that this estimate counts
		return fallback
	}
	const withOneCopy = 1 - 1.0/place.SafeCopies
	forDemand, _ := roomiest(r.DemandQPS / MinShare)
	m, _ := lackingUpTo(max(least, min(forDemand, withOneCopy)) + rounding)
	if found := m.most(estimate, n); found != nil {
		return found
	}
	return fallback
}

// LackOfMemory returns the share of their room that a pool lacks for the request's models.
func LackOfMemory(r Request, pool Pool) float64 {
	if r.Sharing.Models == 0 {
		return 0
	}
	var p ilp.Problem
	var machines []ilp.Sum
	capacity, lacking := 0.0, p.Real(0, unlimited).Times(1)
	for i, n := range pool.counts(r.Catalog) {
		machines = append(machines, p.Real(float64(n), float64(n)).Times(1))
		capacity += float64(n) * r.products(i)
	}
	r.needMemory(&p, machines, min(r.DemandQPS, (1-rounding)*capacity/r.Workload.MeanSize()), nil, lacking)
	x := p.Relaxed(ilp.Sum{}.Plus(-1, lacking))
	if x == nil {
		return 1
	}
	return min(1, math.Round(x.Of(lacking)/rounding)*rounding)
}
