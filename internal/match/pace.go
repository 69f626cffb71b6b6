package match

import (
	"math"

	"larkspur/internal/catalog"
)

const (
	// CautionSigmas leaves about 1 call in 400 slower than Caution. Only a call that is packed right up to a deadline
	// is late for it.
	CautionSigmas = 2.8
	// A call is a surprise if its time is off by this many sigmas, plus this share.
	surpriseSigmas, surpriseShare = 3.5, 0.08
	wander                        = 0.001 // how far a machine's speed may move from one call to the next
	noiseGain                     = 0.02
	leastNoise                    = 0.002
	settledAfter                  = 3 // calls
)

// pace tracks a machine's call times as a multiple of the profile's: a Kalman filter for small drift, and a rule of
// two surprises in a row for a sudden change.
type pace struct {
	speed    float64 // the mean multiple
	doubt    float64 // the variance of speed, relative to its square
	sigma    float64 // of one call, likewise relative
	caution  float64
	surprise float64 // the latest multiple, if it was a surprise
	before   float64 // speed before a slowdown whose cause isn't known yet
	calls    int
}

type change int

const (
	steady    change = iota
	slowed           // it has turned slow, for a cause that only a rest can tell
	stillSlow        // a rest has not cured it
	recovered        // a rest cured it, so it had passed its knee
)

func newPace(t *catalog.Type) pace {
	p := pace{speed: 1, doubt: t.SpeedSpread * t.SpeedSpread / 3, sigma: max(t.NoiseCV, leastNoise)}
	p.refresh()
	return p
}

// expected takes one slow surprise at its word, so that the next call is safe if the surprise repeats.
func (p *pace) expected() float64 { return max(p.speed, p.surprise) }

func (p *pace) spread() float64 { return math.Sqrt(p.sigma*p.sigma + p.doubt) }

func (p *pace) refresh() {
	z := CautionSigmas * p.spread()
	p.caution = max(p.speed*(1+z+z*z/3), p.surprise*(1+p.sigma)) // a lognormal's tail, near enough
}

// observe takes one call's multiple. rested says that the call started after any rest that a slowdown earned.
func (p *pace) observe(multiple float64, rested bool) change {
	defer p.refresh()
	p.calls++
	if p.before != 0 {
		return p.diagnose(multiple, rested)
	}
	z := surpriseSigmas * p.spread()
	bound := 1 + z + z*z/2 + surpriseShare
	if off := multiple / p.speed; off < bound && off > 1/bound {
		p.surprise = 0
		// An error in speed looks like noise, and noise lowers the gain. Without a floor the error would protect itself.
		gain := max(noiseGain, p.doubt/(p.doubt+p.sigma*p.sigma))
		p.speed += gain * (multiple - p.speed)
		p.doubt = (1-gain)*p.doubt + wander*wander
		p.learnNoise(multiple/p.speed - 1)
		return steady
	}
	previous := p.surprise
	if previous == 0 || (previous > p.speed) != (multiple > p.speed) {
		if previous != 0 || p.calls > settledAfter {
			p.learnNoise(bound - 1) // surprises that never repeat mean that it is noisier than its profile says
		}
		p.surprise = multiple
		return steady
	}
	old := p.speed
	p.speed, p.surprise, p.doubt = max(multiple, previous), 0, p.sigma*p.sigma
	if p.speed < old || p.calls <= settledAfter {
		return steady
	}
	p.before = old
	return slowed
}

func (p *pace) diagnose(multiple float64, rested bool) change {
	if !rested {
		return steady
	}
	if multiple*multiple < p.before*p.speed { // nearer the old speed than the new
		p.speed, p.before = p.before, 0
		return recovered
	}
	return stillSlow
}

// accept ends a diagnosis: the machine has simply become slower.
func (p *pace) accept() { p.before = 0 }

func (p *pace) learnNoise(off float64) {
	p.sigma = max(leastNoise, math.Sqrt(p.sigma*p.sigma+noiseGain*(off*off-p.sigma*p.sigma)))
}
