package learn

import "time"

const (
	// A stint has one batch, and stintWaves more for each further slot. The batches that straddle its ends are then a small part of it.
	stintWaves = 8
	// A rate counts as shown once it is the mean of enough stints, and then follows about the last shownMemory.
	shownMemory = 32
)

// stint sums a run of batches that ended on one machine, and the time for which any of its slots was at work meanwhile.
//
// One batch's time says little of a machine with several slots. It may have had the device to itself, beside smaller ones that waited.
type stint struct {
	batches           int
	products, seconds float64
}

// rate is a running mean of stints whose batches were about as large.
type rate struct{ stints, products, seconds float64 }

// show adds a batch to its machine's stint. worked is for how long the machine has been at work since the last one ended.
func (e *Estimator) show(s *stint, b Batch, worked time.Duration) {
	// A batch of a few large queries shows only that so many of the usual size take no longer.
	s.products += min(float64(b.Products), float64(b.Queries)*e.partSize())
	s.batches, s.seconds = s.batches+1, s.seconds+max(worked, 1).Seconds()
	if s.batches <= stintWaves*(e.profile.Slots-1) {
		return
	}
	r := &e.shown[octaveOf(float32(s.products)/float32(s.batches))]
	r.stints = min(r.stints+1, shownMemory)
	r.products, r.seconds = r.products+(s.products-r.products)/r.stints, r.seconds+(s.seconds-r.seconds)/r.stints
	*s = stint{}
}

// Shown returns the most products that a machine has been seen to score for each second of work. It needs no curve, and no count of
// busy slots, so it is a floor under what the type can do.
func (e *Estimator) Shown() (products float64) {
	for _, r := range e.shown {
		if r.stints >= enough {
			products = max(products, r.products/r.seconds)
		}
	}
	return products
}
