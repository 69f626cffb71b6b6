package match

import (
	"math"

	"larkspur/internal/base/catalog"
)

const (
	// CautionSigmas is in standard deviations. It leaves about 1 batch in 400 slower than Caution. Only a batch that is
	// packed right up to a deadline is late for it.
	CautionSigmas = 2.8
	// A batch is an outlier if its time is off by more than outlierSigmas standard deviations plus outlierShare of the
	// mean. Chance exceeds the first once in 2,000. The second keeps a very even machine's small slips from counting.
	outlierSigmas, outlierShare = 3.5, 0.08
	// minGain is the least weight of one batch in the estimates, which so remember about the last 50 batches.
	minGain = 0.02
	// minNoise is the least noise assumed, as a share of a batch's time. It keeps the filter from dividing by zero.
	minNoise = 0.002
	// maxStep is the most by which one outlier may multiply the expected time. Throttling slows a machine by less. A batch
	// that takes longer still has more likely met a stall, which says nothing of the next batch.
	maxStep = 4
)

// pace estimates how long a machine's batches take, as a multiple of its profile's time: 2 is half the listed speed.
//
// A Kalman filter follows small drift. An outlier stays out of the filter until the next batch shows what it was. If
// that one is off the same way, the machine has changed, and the estimate jumps. If not, the outlier counts as noise.
type pace struct {
	mean     float64 // the multiple
	variance float64 // of the error in mean, relative to its square
	noise    float64 // the standard deviation of one batch, relative to mean
	outlier  float64 // the latest batch's multiple if it was an outlier, or else 0
	latest   float64 // that batch's multiple, without the cap of maxStep
	caution  float64 // the multiple that all but a few batches stay within
}

// newPace expects the profile's speed. Its variance is that of a speed drawn evenly from the type's spread.
func newPace(t *catalog.Type) pace {
	p := pace{mean: 1, variance: t.SpeedSpread * t.SpeedSpread / 3, noise: max(t.NoiseCV, minNoise)}
	p.refresh()
	return p
}

// expected returns the multiple to plan with. After a slow outlier it assumes that the next batch will be as slow, so that
// the batch is in time if the machine really has changed.
func (p *pace) expected() float64 { return max(p.mean, p.outlier) }

// tail returns the multiple of the mean that lies that many standard deviations above it. It is near enough to a lognormal's.
func (p *pace) tail(sigmas float64) float64 {
	z := sigmas * math.Sqrt(p.noise*p.noise+p.variance)
	return 1 + z + z*z/3
}

// refresh sets caution. It stays within twice the mean, or an erratic machine would get no batch at all, though most
// of them would be in time.
func (p *pace) refresh() {
	p.caution = max(p.mean*min(p.tail(CautionSigmas), 2), p.outlier*(1+p.noise))
}

// observe learns from one batch's multiple, and reports whether the machine has just turned slower. long says that the batch
// took too long for a hiccup to explain.
func (p *pace) observe(multiple float64, long bool) (slowed bool) {
	defer p.refresh()
	bound, previous := p.tail(outlierSigmas)+outlierShare, p.outlier
	twice := min(p.latest, multiple)
	p.latest = multiple
	p.outlier = 0
	if multiple > p.mean*bound || multiple < p.mean/bound {
		p.outlier = min(multiple, maxStep*p.mean)
	}
	if previous != 0 && p.outlier != 0 && (previous > p.mean) == (p.outlier > p.mean) {
		slowed = p.outlier > p.mean
		if long && twice > maxStep*maxStep*p.mean {
			p.outlier = twice // such batches take seconds, so to get there in steps would take longer than a rating may
		}
		p.mean, p.variance, p.outlier = max(previous, p.outlier), p.noise*p.noise, 0
		return slowed
	}
	if previous != 0 {
		p.learnNoise(bound - 1)
	}
	if p.outlier == 0 {
		// An error in the mean looks like noise, and noise lowers the gain. Without a floor the error would protect itself.
		gain := max(minGain, p.variance/(p.variance+p.noise*p.noise))
		p.mean += gain * (multiple - p.mean)
		p.variance *= 1 - gain
		p.learnNoise(multiple/p.mean - 1)
	}
	return false
}

// learnNoise takes one batch's deviation from the mean, as a share of that.
func (p *pace) learnNoise(deviation float64) {
	p.noise = max(minNoise, math.Sqrt(p.noise*p.noise+minGain*(deviation*deviation-p.noise*p.noise)))
}
