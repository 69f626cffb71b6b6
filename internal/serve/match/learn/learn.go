// Package learn finds out where a machine type's profile has the wrong shape: a time that is off by more at some sizes than at others,
// or a time for each query that the catalog lacks.
//
// A batch's time is taken to be
//
//	pace × (curve(products) + query_time × queries) × crowding(busy slots)
//
// The pace belongs to one machine and may change at any moment, so package match follows it. The rest belongs to the type. To tell
// the two apart, an Estimator looks only at pairs of batches that ran on one machine a short time apart. The ratio of their times
// doesn't depend on the pace. A pair says nothing of sizes outside its own two, so small batches never rescale large ones.
//
// A dispatcher keeps an Estimator for each type. It sends each Correction to the leader, which saves it and gives it to the planner
// and to every dispatcher as the type's profile. See journal/learning-a-machines-curve.md.
package learn

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
)

const (
	// octaves is how many doublings of size are told apart. The largest batch of any catalog is under 2^octaves.
	octaves = 20
	// A batch is paired with the one that ran up to trailLength before it, and at least minLag. A slow batch makes the very next
	// one larger, which would look like a property of the size. A step in the load gives trailLength pairs that span it.
	trailLength, minLag = 16, 4
	// maxGap is the most time between the two batches of a pair.
	maxGap = 30 * time.Second
	// Pairs are kept by the octave of their larger batch, so that a light load doesn't push out what a heavy one has shown. Those
	// that span farOctaves are kept apart, since only they tie the two together.
	bucketPairs, farOctaves = 64, 3
	// A full bucket of near pairs takes one in each replaceEvery. It then covers 13 s, and no single moment can fill it.
	replaceEvery = 200 * time.Millisecond
	// A pair counts for pairLife. By then the profile has what it showed, and it must not outvote newer ones.
	pairLife = 10 * time.Minute
	// The pace has jumped if two like batches differ by over jumpSigmas of the machine's noise, plus jumpShare.
	jumpSigmas, jumpShare = 4, 0.04
	// levelBatches is how many of the latest batches set the level of a corrected profile.
	levelBatches = 64
	// No fewer than enough measurements are believed.
	enough = 8
	// partMemory is over how many batches the usual size of a part is averaged.
	partMemory = 1024
)

// Batch is one that a machine has scored.
type Batch struct {
	Products, Queries int
	// Busy is the mean number of the machine's slots that were at work meanwhile, its own included.
	Busy        float64
	Took, Ended time.Duration
	// Beside is for how long before its start the machine was at work on batches that ended after it.
	Beside time.Duration
}

// sample is a Batch, in the form in which many are kept.
type sample struct {
	products, queries, busy float32
	logTook                 float32 // of seconds
}

type pair struct {
	earlier, later sample
	at             time.Duration
}

// Trail holds one machine's latest batches, since its pace last jumped. The zero value is ready.
type Trail struct {
	marks       [trailLength]mark
	first, size int
	grew        bool          // with the latest batch
	ended       time.Duration // the latest of its batches
	stint       stint
}

// mark is a sample on a Trail. The logarithms are kept so that each is taken once.
type mark struct {
	sample
	logProducts, logQueries, logBusy float32
	logMultiple                      float32 // of the profile's time
	at                               time.Duration
}

func (t *Trail) mark(i int) *mark { return &t.marks[(t.first+i)%trailLength] }

// jumped reports whether the machine's pace must have changed. Twice the products, queries or busy slots take from once to twice the
// time, by the profile and in truth. So no error of shape moves the multiple by a larger factor than those have moved by.
func (t *Trail) jumped(m *mark, noise float64) bool {
	abs := func(x float32) float32 { return max(x, -x) }
	chance := float32(jumpShare + jumpSigmas*noise)
	for i := range t.size {
		old := t.mark(i)
		explained := max(abs(m.logProducts-old.logProducts), abs(m.logQueries-old.logQueries)) + abs(m.logBusy-old.logBusy)
		if abs(m.logMultiple-old.logMultiple) > chance+explained {
			return true
		}
	}
	return false
}

func (t *Trail) dropOldest() { t.first, t.size = (t.first+1)%trailLength, t.size-1 }

// add puts a batch on the trail, and may take off the oldest as its partner. No batch is the earlier one of two pairs, or its noise
// would count twice. So a short trail gives a pair for every other batch, until it has grown to its full length.
func (t *Trail) add(m mark) (earlier sample, paired bool) {
	paired = t.size == trailLength || (t.size >= minLag && t.grew)
	if paired {
		earlier = t.mark(0).sample
		t.dropOldest()
	}
	*t.mark(t.size) = m
	t.size, t.grew = t.size+1, !paired
	return earlier, paired
}

// bucket holds the latest pairs of one kind, oldest first.
type bucket []pair

// Estimator learns one type's times from the batches of all its machines in a cell.
type Estimator struct {
	profile *catalog.Type
	crowd   [crowdSteps]float64 // see model

	near, far [octaves]bucket
	latest    [levelBatches]sample
	batches   int
	shown     [octaves]rate
	schedule  schedule
	offset    offset
	// products and parts are running means over the batches.
	products, parts float64
	// So are the seconds for which a batch ran, and for which its machine was idle before it.
	working, idle float64
}

// NewEstimator starts from a type's profile.
func NewEstimator(profile *catalog.Type) *Estimator {
	return &Estimator{profile: profile, schedule: schedule{corrections: correctionBurst}}
}

// Adopt takes the type's next profile. What has been seen stays if the profile is a learned one, and not if it is the operator's,
// who may have changed the machines too.
func (e *Estimator) Adopt(profile *catalog.Type, now time.Duration) {
	switch {
	case profile == e.profile:
	case profile.Learned && profile.Slots == e.profile.Slots:
		e.profile, e.offset = profile, offset{}
		e.schedule.corrected(now)
	default:
		*e = *NewEstimator(profile)
	}
}

// Observe takes a batch of the machine with that trail. noise is the coefficient of variation of the machine's times.
func (e *Estimator) Observe(t *Trail, b Batch, noise float64) {
	took := max(b.Took, 1).Seconds()
	log := func(x float64) float32 { return float32(math.Log(x)) }
	m := mark{
		sample:      sample{float32(b.Products), float32(b.Queries), float32(b.Busy), log(took)},
		logProducts: log(float64(b.Products)), logQueries: log(float64(b.Queries)), logBusy: log(b.Busy), at: b.Ended,
	}
	m.logMultiple = m.logTook - log(e.profile.Time(b.Products, b.Queries).Seconds())
	for t.size > 0 && t.mark(0).at < b.Ended-maxGap {
		t.dropOldest()
	}
	if t.ended > 0 {
		e.idle += (max(0, b.started()-t.ended).Seconds() - e.idle) / levelBatches
		e.working += (took - e.working) / levelBatches
	}
	worked := b.Ended - max(t.ended, b.started()-b.Beside)
	t.ended = max(t.ended, b.Ended)
	if t.jumped(&m, noise) {
		t.size = 0 // without this batch, which may have met a stall
	} else if earlier, paired := t.add(m); paired {
		e.keep(pair{earlier, m.sample, b.Ended})
	}

	e.latest[e.batches%levelBatches] = m.sample
	e.batches++
	weight := 1 / float64(min(e.batches, partMemory))
	e.products, e.parts = e.products+weight*(float64(b.Products)-e.products), e.parts+weight*(float64(b.Queries)-e.parts)
	e.show(&t.stint, b, worked)
}

// partSize returns the mean products that a batch holds of each query.
func (e *Estimator) partSize() float64 { return e.products / e.parts }

func octaveOf(products float32) int { return min(max(bits.Len(uint(products))-1, 0), octaves-1) }

func (e *Estimator) keep(p pair) {
	a, b := octaveOf(p.earlier.products), octaveOf(p.later.products)
	pairs, isFar := &e.near[max(a, b)], max(a, b)-min(a, b) >= farOctaves
	if isFar {
		pairs = &e.far[max(a, b)]
	}
	switch n := len(*pairs); {
	case n < bucketPairs:
		e.schedule.added++
	case isFar || p.at >= (*pairs)[n-1].at+replaceEvery:
		*pairs = slices.Delete(*pairs, 0, 1)
		e.schedule.replaced++
	default:
		return
	}
	*pairs = append(*pairs, p)
}

// pairs drops those that are too old, and returns the rest.
func (e *Estimator) pairs(now time.Duration) (all []pair) {
	for i := range octaves {
		for _, b := range [...]*bucket{&e.near[i], &e.far[i]} {
			*b = slices.DeleteFunc(*b, func(p pair) bool { return p.at < now-pairLife })
			all = append(all, *b...)
		}
	}
	return all
}

// Crowding returns how many times as long a machine's latest batches would have taken with all its slots at work. It is over 1 where
// slots compete for the same cores or device, so that a machine under a light load looks quicker than it is.
func (e *Estimator) Crowding(t *Trail) float64 {
	if e.crowd == ([crowdSteps]float64{}) || t.size == 0 {
		return 1
	}
	m, sum := model{profile: e.profile, crowd: e.crowd}, 0.0
	for i := range t.size {
		sum += m.logCrowding(float32(e.profile.Slots)) - m.logCrowding(t.mark(i).busy)
	}
	return math.Exp(max(0, sum/float64(t.size)))
}
