package place

import (
	"math"
	"time"

	"larkspur/internal/base/catalog"
)

// On a shared machine, a full batch takes about batchShare of the shortest deadline, and its queries gather for gatherShare of it.
const batchShare, gatherShare = 0.4, 0.3

// A type that does longBatchGain times as much with batches of longBatchShare gets those.
const longBatchShare, longBatchGain = 0.45, 1.01

// QueriesOf describes a workload's queries.
func QueriesOf(w *catalog.Workload) Queries {
	q := Queries{Mean: w.MeanSize(), Gather: time.Duration(gatherShare * float64(w.ShortestDeadline()))}
	for _, c := range w.Classes {
		// A query with more time can take several turns of a slot.
		turns := float64(c.Deadline) / float64(w.ShortestDeadline())
		q.Largest = max(q.Largest, float64(c.Sizes[len(c.Sizes)-1].Products)/turns)
	}
	return q
}

// Costing returns the queries of a version whose batches take some times as long as the catalog says.
func (q Queries) Costing(times float64) Queries {
	return Queries{q.Mean * times, q.Largest * times, q.Gather}
}

// BatchesOf describes how a type scores a workload.
func BatchesOf(t *catalog.Type, w *catalog.Workload) Batches {
	curve := t.CurveFor(w.MeanSize())
	within := func(share float64) int {
		return max(curve.Largest(time.Duration(share*float64(w.ShortestDeadline()))), curve.Quickest().Products)
	}
	full := within(batchShare)
	if long := within(longBatchShare); curve.Rate(long) > longBatchGain*curve.Rate(full) {
		full = long
	}
	b := Batches{Slots: t.Slots, Full: float64(full)}
	// The overhead is read off the line through a full batch and a much shorter one.
	short := max(1, full/8)
	if each := (curve.Time(full) - curve.Time(short)).Seconds() / float64(max(1, full-short)); each > 0 {
		b.Overhead = max(0, curve.Time(full).Seconds()/each-b.Full)
	} else if full > 1 {
		const flat = 100 // a short batch takes as long as a full one
		b.Overhead = flat * b.Full
	}
	return b
}

// Size returns the products in a usual batch of a version that is sent some load in the machine's cell.
func (b Batches) Size(q Queries, load float64) float64 {
	return min(b.Full, q.Mean+load*q.Gather.Seconds())
}

// SideBySide returns how many such machines a quiet version needs in a cell to be safe.
func (b Batches) SideBySide(q Queries) float64 {
	return math.Floor(q.Largest/max(rounding, b.width(q))/safeStrain) + 1
}

// PartOfHome estimates the share of a pool's load that a model has in each of its homes, from its share of all the load, its fewest
// homes, and the pool's cells.
func PartOfHome(share, homes, cells float64) float64 {
	return share / min(cells, max(homes, share*cells/homeShare))
}
