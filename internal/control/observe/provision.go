package observe

import (
	"math"
	"reflect"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/stats"
)

const (
	// rentSamples is how long the rated workload must have called for more machines before they are rented. With the 4 to
	// 6 s that it takes to measure, a flood or an odd client's burst of up to 8 s rents nothing, and one that lasts is
	// ordered within the promised 20 s. A change in much of the traffic doesn't wait (see general).
	rentSamples = 6
	// releaseSamples is how long it must have called for fewer before any go. That is about a boot, so a pool that was
	// needed a moment ago isn't given up for a lull shorter than it would take to get it back.
	releaseSamples = 60
	// calmSamples is the same for less jitter. Stalls come and go within minutes, and each return would miss for a whole boot.
	calmSamples = 300
	// widespread is the share of the demand, in queries a second, that must be unlike the declared mix before the measured
	// mix is taken to hold at the whole demand.
	widespread = 0.1
	// A fixed demand is owed at any moment, however light the load was before. So there oddShare of the demand is enough,
	// if those queries have taken the declared ones' place. An odd client's come on top of them. Any share is enough
	// if they have taken it one for one. A sample is of declared queries if its mean size is within the share nearSize of theirs.
	oddShare, nearSize = 0.01, 0.3
	// sameSize is how far the mean sizes of two bins may differ, as a share, for their queries to count as alike.
	sameSize = 0.1
	// loadSamples is how many samples of the load the median is taken over.
	loadSamples = 5
	// The load is a flood, and not chance or growth, from overDemand times the demand's queries or floodWork times its products.
	overDemand, floodWork = 1.15, 2
)

// Provision chooses the planned workload, the one that machines are rented for. Its zero value is ready.
//
// The rated workload follows the traffic within seconds, because the rating must be true. Machines are slow to get and
// are shared by every client, so the planned one follows only what lasts, and only as far as the evidence goes.
type Provision struct {
	loads      []float64
	sizes      []float64 // the latest samples' Evidence.Size
	mix, delay trend
	// declaredLoad is the latest load that was in the declared mix. An idle cluster's is 0.
	declaredLoad float64
}

// Evidence is what the planned workload is chosen from, at one sample.
type Evidence struct {
	Declared, Rated, Planned *catalog.Workload
	// Load is the queries a second that are offered, and Demand is those that the pool is meant for.
	Load, Demand float64
	// Size is the mean products of the sample's queries, or 0 if it has none.
	Size float64
	// Floor says that the pool must hold the declared workload whatever arrives.
	Floor bool
	// Stale says that the latest traffic no longer looks like the rated mix. Partial says that some of it may be unseen.
	Stale, Partial bool
}

// Observe takes one sample, and returns the workload to plan for, which is usually the planned one.
func (p *Provision) Observe(e Evidence) catalog.Workload {
	p.loads = append(stats.Last(p.loads, loadSamples-1), e.Load)
	next, load := *e.Planned, stats.Median(p.loads)
	if e.Size > 0 {
		p.sizes = append(stats.Last(p.sizes, rentSamples-1), e.Size)
	}

	wanted := e.wantedMix(load, load < 2*p.declaredLoad && p.declaredLoad < 2*load)
	lighter := covers(&next, &wanted)
	switch {
	case reflect.DeepEqual(wanted.Classes, next.Classes):
		p.mix = trend{}
	case lighter && load > overDemand*e.Demand: // a flood of small queries dilutes the mix, but the others' are no smaller
		p.mix = trend{}
	case !lighter && !e.Partial && p.mix.samples == 0 && e.general(slices.Max(p.loads)): // not the tail of a flood
		next.Classes, p.mix = wanted.Classes, trend{}
	case e.Stale || e.Partial:
	case !lighter && p.mix.samples >= rentSamples-1 && p.belies(&e):
	case p.mix.lasts(!lighter, releaseSamples):
		next.Classes = wanted.Classes
	}

	delay := e.Rated.Delay.AtLeast(e.Declared.Delay)
	release := releaseSamples
	if delay.Path == next.Delay.Path {
		release = calmSamples
	}
	if delay == next.Delay {
		p.delay = trend{}
	} else if p.delay.lasts(delay.Path > next.Delay.Path || delay.Jitter > next.Delay.Jitter, release) {
		next.Delay = delay
	}
	return next
}

// NoteDeclared takes a sample from a time when the rated mix is the declared one.
func (p *Provision) NoteDeclared(s *Sample, declared *catalog.Workload) {
	if expected := s.Queries * declared.MeanSize(); math.Abs(s.Products-expected) <= nearSize*expected {
		p.declaredLoad = s.Queries
	}
}

// belies reports whether the latest queries are nearer to the planned size than to a larger rated one. Large queries are refused
// most, so a short storm of retries raises the measured size. At a light load it then takes longer to prove that size wrong than
// to rent for it.
func (p *Provision) belies(e *Evidence) bool {
	rated, planned, sum := e.Rated.MeanSize(), e.Planned.MeanSize(), 0.0
	for _, size := range p.sizes {
		sum += size
	}
	return rated > (1+meanTolerance)*planned && sum < float64(len(p.sizes))*(rated+planned)/2
}

// wantedMix returns the mix that the whole demand would have. A change in many queries is taken to be general. A change
// in few is not multiplied: those count at the rate at which they arrive, and the rest of the demand is as declared.
// Unbroken says that the load is about what it was in the declared mix.
func (e *Evidence) wantedMix(load float64, unbroken bool) catalog.Workload {
	if reflect.DeepEqual(e.Rated.Classes, e.Declared.Classes) || load == 0 {
		return *e.Declared
	}
	rated, declared, wanted := expect(e.Rated), expect(e.Declared), *e.Rated
	// The share is rounded up to a quarter of an octave, so that it doesn't move with every sample.
	share := math.Exp2(math.Ceil(4*math.Log2(load/e.Demand)) / 4)
	enough := widespread * e.Demand
	if e.Floor && Holds(e.Rated, e.Declared) < widespread {
		enough = min(enough, max(load/2, oddShare*e.Demand))
		if unbroken {
			enough = min(enough, load/2)
		}
	}
	if share < 1 && load*rated.unlike(declared) < enough {
		var blend histogram
		blend.addScaled(rated, share)
		blend.addScaled(declared, 1-share)
		wanted = blend.workload(e.Declared)
	}
	if e.Floor && covers(e.Declared, &wanted) {
		return *e.Declared
	}
	return wanted
}

// general reports whether the rated mix is a change in much of the traffic that the pool is meant for, and no flood.
func (e *Evidence) general(load float64) bool {
	return load*expect(e.Rated).unlike(expect(e.Planned)) >= widespread*e.Demand && load <= overDemand*e.Demand &&
		load*e.Rated.MeanSize() <= floodWork*e.Demand*e.Planned.MeanSize()
}

// Widespread reports whether many of a mix's queries are unlike the declared one's, and not just an odd client's few.
func Widespread(mix, declared *catalog.Workload) bool {
	return expect(mix).unlike(expect(declared)) >= widespread
}

// Larger reports whether a mix's queries are clearly larger than another's, on average or at the most.
func Larger(mix, other *catalog.Workload) bool {
	largest := func(w *catalog.Workload) (size float64) {
		for _, b := range expect(w).bins {
			size = max(size, b.size())
		}
		return size
	}
	return mix.MeanSize() > (1+sameSize)*other.MeanSize() || largest(mix) > (1+sameSize)*largest(other)
}

// covers reports whether a pool for one mix also suits another: by each deadline the other has no more products to
// score, and its queries are no larger.
func covers(mix, other *catalog.Workload) bool {
	const rounding = 1.001 // a factor, so that equal mixes cover each other despite rounding
	have, need := expect(mix), expect(other)
	for k := range need.bins {
		haveProducts, haveSize := have.dueBy(k.deadline)
		needProducts, needSize := need.dueBy(k.deadline)
		if needProducts > rounding*haveProducts || needSize > haveSize {
			return false
		}
	}
	return true
}

// trend counts the samples in a row that have called for more machines, or for fewer.
type trend struct {
	more    bool
	samples int
}

// lasts takes one sample, and reports whether it is time to follow. A call for fewer must last release samples.
func (t *trend) lasts(more bool, release int) bool {
	if more != t.more {
		*t = trend{more: more}
	}
	t.samples++
	if t.samples < release && (!more || t.samples < rentSamples) {
		return false
	}
	*t = trend{}
	return true
}
