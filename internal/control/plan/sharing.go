package plan

import (
	"cmp"
	"math"
	"slices"
	"time"

	"larkspur/internal/control/place"
)

// A batch holds one model version. So where models share a pool, a quiet one makes short batches, and no batch may be so long that it
// holds the others up. What that costs follows from each type's curve: little for a CPU, and much for an accelerator. The models also
// need memory, however light their load. journal/rating-shared-pools.md compares this arithmetic with what pools hold.

// sharingTiers is into how many equal parts the load is sorted, by how busy its models are.
const sharingTiers = 4

// SharedModel is one of the model versions that a shared pool must keep.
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
	// LeastGB is the memory that the machines must have together whatever those figures say, since some copy has found no room in less.
	LeastGB float64
	// sizes has the copies that MemoryGB is the sum of, largest first.
	sizes []sized
}

// SharingOf sums some models up.
func SharingOf(models []SharedModel) Sharing {
	s := Sharing{Models: len(models)}
	var total, busyRollout float64
	var rollout sized
	for _, m := range models {
		size := sized{m.MemoryGB, max(place.SafeCopies, m.MinZones)}
		s.sizes, s.MemoryGB = append(s.sizes, size), s.MemoryGB+size.total()
		s.BusyGB += m.Load * m.MemoryGB
		s.LargestGB, s.Copies = max(s.LargestGB, m.MemoryGB), max(s.Copies, size.copies)
		if size.total() > rollout.total() {
			rollout = size
		}
		busyRollout = max(busyRollout, m.Load*m.MemoryGB)
		total += m.Load
	}
	s.sizes, s.MemoryGB = append(s.sizes, rollout), s.MemoryGB+rollout.total()
	slices.SortStableFunc(s.sizes, func(a, b sized) int { return cmp.Compare(b.gigabytes, a.gigabytes) })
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
				length = min(length, t.CurveFor(queries.Mean).Time(int(math.Ceil(place.BatchesOf(t, r.Workload).Size(queries, load)))))
			}
			return r.speed(i) * r.limitOf(i, length) / (1 + r.Reserve)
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
