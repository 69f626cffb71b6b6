package place

import (
	"cmp"
	"math"
	"slices"
)

// A stock caller reaches any gateway of its zone, which passes the query on if its own cell lacks the model. So an unsteered model
// gets a home in every cell of a region, within two bounds. journal/one-hop.md has the gain, and the designs that lost.
const (
	// All the safe copies in the region may fill spreadMemory of it. Every group then still has room to be at ease, with memory kept
	// free for rollouts. A copy that only saves a hop mustn't take either, since a quiet model needs both in a surge.
	spreadMemory = easyStrain * (1 - keptFree)
	// Each cell then has less of the model's load, and so shorter batches. Those may waste spreadWaste of the region's time, which
	// is within what a rating leaves spare.
	spreadWaste = 0.005
	// A model that is in every cell already stays until a bound is passed by spreadSlack.
	spreadSlack = 1.12
)

// footprint is what models take of a region: shares of its memory, and of its time in their batches' overhead.
type footprint struct{ memory, waste float64 }

// spreadOut chooses the models that live in every cell of a region. Those that save most hops for their memory go first.
func (p *pool) spreadOut(r *region, densest []*model) {
	if len(r.cells) < 2 || !slices.ContainsFunc(densest, func(m *model) bool { return m.unsteered }) {
		return
	}
	footprintOf := p.footprintsIn(r)
	var taken footprint
	for _, m := range densest {
		taken.memory += footprintOf(m).memory
	}
	for _, m := range densest {
		if !m.unsteered {
			continue
		}
		slack := spreadSlack
		if slices.ContainsFunc(r.cells, func(c *cell) bool { return m.presence(c) == 0 && c.couldSplit(m) }) {
			slack = 1
		}
		before := footprintOf(m)
		m.throughout = append(m.throughout, r)
		after := footprintOf(m)
		with := footprint{taken.memory + after.memory - before.memory, taken.waste + after.waste - before.waste}
		if with.memory <= slack*spreadMemory && with.waste <= slack*spreadWaste {
			taken = with
		} else {
			m.throughout = m.throughout[:len(m.throughout)-1]
		}
	}
}

// footprintsIn returns a function that estimates a model's footprint, with the homes that it is worth. It takes all the region's
// cells to be like the largest.
func (p *pool) footprintsIn(r *region) func(*model) footprint {
	largest := slices.MaxFunc(r.cells, func(a, b *cell) int { return cmp.Compare(a.capacity, b.capacity) })
	memoryGB := rounding
	for _, c := range r.cells {
		memoryGB += c.memoryGB
	}
	return func(m *model) footprint {
		homes, h := min(math.Ceil(p.worth(m, r)), float64(len(r.cells))), p.homeIn(m, largest)
		f := footprint{memory: homes * h.memoryGB / memoryGB}
		for _, k := range largest.kinds {
			f.waste += (1 - k.efficiency(m.Queries, h.load)) * k.capacity / largest.capacity * m.planned * m.fullness / p.capacity
		}
		return f
	}
}
