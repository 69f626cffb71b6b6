package plan

import (
	"math"
	"math/bits"

	"larkspur/internal/control/plan/rehearsal"
)

const (
	// maxRehearsalMachines is the number of machines past which a cell gains under a percent of efficiency.
	maxRehearsalMachines = 200
	// maxDeepRehearsalMachines bounds a cell that needs more machines than that to absorb its largest queries.
	maxDeepRehearsalMachines = 2000
	// maxBaselineRehearsalSlots is in slots, because the cost of KAIROS's assignment grows steeply with them.
	maxBaselineRehearsalSlots = 40
	// shapeBits is how many binary digits of each count a shape keeps.
	shapeBits = 3
	// A trial's usual length suits a squared gap_cv of up to usualClumps. It grows with that, up to maxClumps times.
	usualClumps, maxClumps = 4, 4
)

// shape returns the cell to rehearse for a pool: one of its cells, cut down to a size that rehearses quickly, and rounded
// so that pools which differ a little share a rehearsal. A smaller cell is no more efficient, so cutting down is safe.
func (r *Request) shape(n counts, cells, effort int) counts {
	queries := r.profileLimit(n) * rehearsal.ShortestTrial(r.Workload).Seconds() / float64(effort)
	cuts := max(float64(cells), queries/rehearsal.DefaultQueries)
	if !r.isBaseline() {
		machines := float64(n.machines())
		cuts = min(r.maxCuts(n), max(cuts, queries/float64(r.cheapQueries(n)), machines/maxRehearsalMachines))
		digits := shapeBits
		if r.maxCuts(n) < 0.25 {
			digits += 2 // one large query needs much of this pool at once, so every machine counts
		}
		return n.cut(cells, max(cuts, float64(cells), machines/maxDeepRehearsalMachines), digits)
	}
	// A baseline's efficiency turns on its share of base machines. So the shape keeps that share as it is in the cell
	// with the fewest, and is rounded more finely.
	cuts = max(cuts, float64(r.slots(n))/maxBaselineRehearsalSlots)
	base := r.kairos().base()
	fewest := math.Floor(float64(n[base])/float64(cells) + 0.1) // one cell in ten may have one less
	if fewest == 0 || cuts == 1 || r.slots(n) == n[base]*r.Catalog.Types[base].Slots {
		return n.cut(cells, cuts, shapeBits+1)
	}
	kept := max(1, math.Round(fewest*float64(cells)/cuts))
	// A pool with very few base machines would otherwise not be cut down at all.
	cell := n.cut(cells, max(fewest*float64(cells)/kept, cuts/2), shapeBits+1)
	cell[base] = int(kept)
	return cell
}

// cut divides the counts, and keeps that many binary digits of each. It leaves out the types that some cells lack.
func (n counts) cut(cells int, by float64, digits int) counts {
	cell := make(counts, len(n))
	for t, count := range n {
		if count >= cells {
			cell[t] = max(1, int(math.Round(float64(count)/by)))
			cell[t] &^= 1<<max(0, bits.Len(uint(cell[t]))-digits) - 1
		}
	}
	return cell
}

func (r *Request) slots(n counts) int {
	sum := 0
	for t, count := range n {
		sum += count * r.Catalog.Types[t].Slots
	}
	return sum
}

// trialLength returns how many queries each trial plays: fewer where each costs more, so that rating stays quick.
func (r *Request) trialLength(cell counts, effort int) int {
	if r.isBaseline() {
		const fewest, cheapUpTo = 10_000, 14.0 // queries, slots
		dearness := max(1, float64(r.slots(cell))/cheapUpTo)
		return max(fewest, int(rehearsal.DefaultQueries/(dearness*dearness)))
	}
	enough := int(r.profileLimit(cell) * rehearsal.ShortestTrial(r.Workload).Seconds())
	// Queries that come in clumps say less each. With gap_cv 4, the usual length rated a pool 6% over what it held.
	clumps := max(1, min(maxClumps, r.Workload.GapCV*r.Workload.GapCV/usualClumps))
	return int(clumps * float64(max(r.cheapQueries(cell), min(enough, effort*rehearsal.DefaultQueries))))
}

// cheapQueries returns how many queries a trial can afford, given how many batches each is split into.
func (r *Request) cheapQueries(cell counts) int {
	const fewest, cheapUpTo = 4000, 2.0 // queries, batches for each
	return max(fewest, int(rehearsal.DefaultQueries/max(1, r.batches(cell)/r.profileLimit(cell)/cheapUpTo)))
}

// profileLimit is the limit without measured speeds, which a rehearsal doesn't have.
func (r *Request) profileLimit(n counts) float64 {
	return Limit(r.Catalog, r.Workload, n.pool(r.Catalog))
}
