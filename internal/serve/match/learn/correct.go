package learn

import (
	"math"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
)

const (
	// A fit is believed if it gains a chi-square of minGain. Chance gains about 1 for each unknown, and it takes 8 pairs to gain this.
	minGain = 70
	// It is worth a new profile if it moves the times of some batches by minEffect more than those of others.
	// The last keptCorrections of a burst are for a largeEffect, so that small ones on a noisy host never hold up one that matters.
	minEffect, largeEffect, keptCorrections = 0.08, 0.25, 2
	// So is a profile that is off by minOffset times at every size. See offset.
	minOffset = 1.2
	// A load is light if its mean batch is under lightShare of the largest that has been seen, or ran with under fullShare of the slots at work.
	lightShare, fullShare = 0.2, 0.9

	// A fit takes under a millisecond. One is due soonAfter the last if there are pairs of a new kind, and otherwise after routine.
	soonAfter, routine = time.Second, 8 * time.Second
	// Each new profile has the pool planned and rated again. So correctionBurst may come at once, and then one in each correctionEvery.
	correctionBurst, correctionEvery = 7, 30 * time.Second
)

// schedule says when the next fit is due.
type schedule struct {
	added, replaced int // pairs, since the last fit
	fittedAt        time.Duration
	// corrections is how many more the profile could have had at correctedAt.
	corrections float64
	correctedAt time.Duration
}

func (s *schedule) allowed(now time.Duration) float64 {
	return min(correctionBurst, s.corrections+float64(now-s.correctedAt)/float64(correctionEvery))
}

func (s *schedule) leastEffect(now time.Duration) float64 {
	if s.allowed(now) < keptCorrections+1 {
		return largeEffect
	}
	return minEffect
}

func (s *schedule) corrected(now time.Duration) {
	s.corrections, s.correctedAt = max(0, s.allowed(now)-1), now
}

// Due reports whether enough has been seen for another call of Correct.
func (e *Estimator) Due(now time.Duration) bool {
	s := &e.schedule
	since := now - s.fittedAt
	hasNews := (s.added >= enough && since >= soonAfter) || (s.added+s.replaced >= enough && since >= routine)
	return hasNews && e.batches >= levelBatches && s.allowed(now) >= 1
}

// Correct fits the pairs, and returns better times for the profile, or nil if it is right as far as they show.
func (e *Estimator) Correct(now time.Duration) *catalog.Correction {
	e.schedule.added, e.schedule.replaced, e.schedule.fittedAt = 0, 0, now
	prior := &model{profile: e.profile, crowd: e.crowd, queryTime: e.profile.QueryTime.Seconds()}
	var ev evidence
	for _, p := range e.pairs(now) {
		ev = append(ev, [2]point{prior.point(p.earlier), prior.point(p.later)})
	}
	if len(ev) < enough {
		return nil
	}
	best := ev.best(prior)
	e.crowd = best.crowd
	mean, median := e.level(best)
	// A server that is mostly idle is often slow for that alone, while its core wakes and its caches fill. Such slowness is left to the
	// type's speed, which follows it within seconds.
	warm := e.working >= e.idle
	if !warm {
		slowness, _ := e.level(prior)
		mean /= max(1, slowness)
	}
	wrongLevel := e.offset.lasts(now, median, warm)
	if !wrongLevel && (best == prior || ev.effect(best, prior) < e.schedule.leastEffect(now)) {
		return nil
	}
	c := best.correction(mean, ev.largestSeen(best, e.partSize()))
	c.Light = e.infersFullLoad(best, c.Seen)
	return c
}

// infersFullLoad reports whether the latest batches are no direct measure of a full load's: they were small, or left slots idle, or
// waited for each other. A batch that waits takes about as long whatever its size, which makes the curve look flat.
func (e *Estimator) infersFullLoad(m *model, largest int) bool {
	var products, busy float64
	for _, s := range e.latest {
		products, busy = products+float64(s.products)/levelBatches, busy+float64(s.busy)/levelBatches
	}
	slots := float64(e.profile.Slots)
	return products < lightShare*float64(largest) || busy < fullShare*slots || m.logCrowding(float32(slots)) > minEffect
}

// best returns the model that the pairs call for, which is the prior itself unless they show it wrong.
func (ev evidence) best(prior *model) *model {
	free := ev.supported()
	withQueries := free
	withQueries[queryUnknown] = true
	best := ev.fit(prior, withQueries)
	if ev.gain(best, prior) < minGain {
		return prior
	}
	// Large batches hold many queries, so an error at large sizes can pass for a time for each query. That needs evidence of its own.
	if bySize := ev.fit(prior, free); ev.gain(best, bySize) < minGain {
		return bySize
	}
	return best
}

// effect returns how unevenly one model's times differ from another's over the batches that were seen, but for a few at each end.
func (ev evidence) effect(is, was *model) float64 {
	var changes []float64
	for i := range ev {
		for j := range ev[i] {
			_, a := is.times(&ev[i][j])
			_, b := was.times(&ev[i][j])
			changes = append(changes, a/b)
		}
	}
	slices.Sort(changes)
	return changes[len(changes)-enough]/changes[enough-1] - 1
}

// largestSeen returns the size that enough pairs have reached. Until a model has a time for each query, one large query says nothing
// of a batch that has as many products in parts of the usual size.
func (ev evidence) largestSeen(m *model, partSize float64) int {
	sizes := make([]float64, len(ev))
	for i := range ev {
		for _, p := range ev[i] {
			size := math.Exp2(float64(p.size))
			if m.queryTime == 0 {
				size = min(size, p.queries*partSize)
			}
			sizes[i] = max(sizes[i], size)
		}
	}
	slices.Sort(sizes)
	return max(1, int(math.Round(sizes[len(sizes)-enough])))
}

// level returns the multiple of a model's times that the latest batches would have taken with every slot at work. In the mean, a
// stall counts as a batch of twice the usual length.
func (e *Estimator) level(m *model) (mean, median float64) {
	var multiples [levelBatches]float64
	for i, s := range e.latest {
		multiples[i] = math.Exp(m.logMultiple(new(m.point(s))) + m.logCrowding(float32(e.profile.Slots)))
	}
	slices.Sort(multiples[:])
	median = multiples[levelBatches/2]
	for _, multiple := range multiples {
		mean += min(multiple, 2*median) / levelBatches
	}
	return mean, median
}

// offset tells whether a profile is off by the same factor at every size. The type's speed covers that, but the planner rehearses a
// profile, and a small pool holds much less of its limit if its batches are long. So a large offset is worth a new profile too.
// A type that has matched its profile and then turns slow has a fault, which must stay in sight as a low speed.
type offset struct {
	matched bool
	side    int // of the profile on which the latest fits have found it: -1 for quicker, 1 for slower, or 0
	since   time.Duration
}

// lasts takes the level of one fit, and reports whether it has been off for long enough.
func (o *offset) lasts(now time.Duration, level float64, warm bool) bool {
	side := 0
	switch {
	case level < 1/minOffset:
		side = -1
	case level > minOffset && warm && !o.matched:
		side = 1
	}
	if side != o.side {
		o.side, o.since = side, now
	}
	o.matched = o.matched || level <= minOffset
	return side != 0 && now-o.since >= routine
}

// correction writes the model out at a level, with a point for each octave.
func (m *model) correction(level float64, seen int) *catalog.Correction {
	var sizes []int
	for n := 1; n < m.profile.Curve.Max(); n *= 2 {
		sizes = append(sizes, n)
	}
	for _, p := range m.profile.Curve {
		sizes = append(sizes, p.Products)
	}
	slices.Sort(sizes)
	c := &catalog.Correction{Of: m.profile.Fingerprint(), QueryTime: duration(level * m.queryTime), Seen: seen}
	for _, n := range slices.Compact(sizes) {
		seconds, _ := m.times(new(m.point(sample{products: float32(n)})))
		c.Curve = append(c.Curve, catalog.Point{Products: n, Time: max(time.Microsecond, duration(level*seconds))})
	}
	return c
}

func duration(seconds float64) time.Duration {
	const precision = 100 * time.Nanosecond
	return time.Duration(seconds * float64(time.Second)).Round(precision)
}
