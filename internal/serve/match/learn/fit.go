package learn

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/mat"

	"larkspur/internal/base/catalog"
)

const (
	// crowdSteps is into how many steps the range from one busy slot to all of them is divided.
	crowdSteps = 3
	// The unknowns are a tilt for each octave, then the steps of crowding, then the time for each query.
	firstCrowd, queryUnknown, unknowns = octaves, octaves + crowdSteps, octaves + crowdSteps + 1

	// These are the standard deviations of what is expected before any evidence: of a tilt or a step, and of the error in the time
	// for each query, in quickest batches.
	tiltPrior, queryPrior = 0.2, 5
	// A tilt or a step may change only if enough pairs each span minSpan of it. One stalled batch would otherwise bend the curve.
	minSpan = 0.2
	// A pair that is off by over huberSigmas counts in proportion to its error, and not to the square (Huber's loss).
	huberSigmas = 1.5
	// minSigma is the least error assumed of a pair, in the logarithm of its ratio.
	minSigma = 0.01
	// A fit ends once a round moves no unknown by settled, or after maxRounds. No round moves one by over maxMove.
	maxRounds, settled, maxMove = 15, 0.01, 1.0
)

// model is a profile with corrections. Only ratios of its times mean anything.
type model struct {
	profile *catalog.Type
	// tilt[k] is the logarithm of the factor by which the curve's correction grows from 2^k products to twice that.
	tilt [octaves]float64
	// crowd holds the same for each step in the number of busy slots.
	crowd     [crowdSteps]float64
	queryTime float64 // in seconds
}

// position is a place on a line that is divided into steps: 2.5 is halfway through the third.
type position float64

// covers returns how much of a step lies before the position, from 0 to 1.
func (p position) covers(step int) float64 { return min(max(float64(p)-float64(step), 0), 1) }

func (p position) sum(steps []float64) (total float64) {
	for i := 0; i < len(steps) && position(i) < p; i++ {
		total += steps[i] * p.covers(i)
	}
	return total
}

func (m *model) sizePosition(products float32) position {
	return position(math.Log2(min(float64(products), float64(m.profile.Curve.Max()))))
}

func (m *model) crowdPosition(busy float32) position {
	others := m.profile.Slots - 1
	return position(float64(busy-1) * float64(min(others, crowdSteps)) / float64(max(1, others)))
}

func (m *model) logCrowding(busy float32) float64 { return m.crowdPosition(busy).sum(m.crowd[:]) }

// point is a sample, with all that a fit needs of it and doesn't change.
type point struct {
	size, crowd             position
	curve, queries, logTook float64
}

func (m *model) point(s sample) point {
	curve := m.profile.Curve.Time(int(s.products)).Seconds()
	return point{m.sizePosition(s.products), m.crowdPosition(s.busy), curve, float64(s.queries), float64(s.logTook)}
}

// times returns the corrected curve's time of a batch, and its whole time but for crowding.
func (m *model) times(p *point) (curve, whole float64) {
	curve = p.curve * math.Exp(p.size.sum(m.tilt[:]))
	return curve, curve + m.queryTime*p.queries
}

// logMultiple returns the logarithm of a batch's real time over the model's.
func (m *model) logMultiple(p *point) float64 {
	_, whole := m.times(p)
	return p.logTook - math.Log(whole) - p.crowd.sum(m.crowd[:])
}

// evidence is the pairs that a model is fitted to.
type evidence [][2]point

// errors returns by how much the model has each pair's ratio wrong, as a logarithm.
func (ev evidence) errors(m *model) []float64 {
	errors := make([]float64, len(ev))
	for i := range ev {
		errors[i] = m.logMultiple(&ev[i][1]) - m.logMultiple(&ev[i][0])
	}
	return errors
}

// sigmaOf estimates the errors' standard deviation from their median size, which outliers don't move.
func sigmaOf(errors []float64) float64 {
	const sigmasInMedian = 0.6745
	sizes := make([]float64, len(errors))
	for i, e := range errors {
		sizes[i] = math.Abs(e)
	}
	slices.Sort(sizes)
	return max(minSigma, sizes[len(sizes)/2]/sigmasInMedian)
}

// gain returns how much better one model fits than another, as a chi-square to which no pair adds more than 9.
func (ev evidence) gain(better, worse *model) (gain float64) {
	const most = 9
	is, was := ev.errors(better), ev.errors(worse)
	variance := math.Pow(sigmaOf(is), 2)
	for i := range ev {
		gain += min(was[i]*was[i]/variance, most) - min(is[i]*is[i]/variance, most)
	}
	return gain
}

// supported returns which tilts and steps of crowding enough pairs bear on.
func (ev evidence) supported() (free [unknowns]bool) {
	var pairs [unknowns]int
	count := func(first, steps int, a, b position) {
		for k := int(min(a, b)); k < steps && position(k) < max(a, b); k++ {
			if math.Abs(a.covers(k)-b.covers(k)) >= minSpan {
				pairs[first+k]++
			}
		}
	}
	for i := range ev {
		count(0, octaves, ev[i][0].size, ev[i][1].size)
		count(firstCrowd, crowdSteps, ev[i][0].crowd, ev[i][1].crowd)
	}
	for k, n := range pairs {
		free[k] = n >= enough
	}
	return free
}

// fit returns the model that explains the pairs best, by the Gauss-Newton method. It changes only the free unknowns, and those
// only as far as the pairs call for.
func (ev evidence) fit(prior *model, free [unknowns]bool) *model {
	m, queryUnit := *prior, prior.profile.Quickest().Seconds()
	for range maxRounds {
		var eq equations
		errors := ev.errors(&m)
		sigma := sigmaOf(errors)
		for i, err := range errors {
			slopes := m.slopes(&ev[i], queryUnit)
			eq.add(&slopes, &free, err, min(1, huberSigmas*sigma/math.Abs(err))/(sigma*sigma))
		}
		for k := range m.tilt {
			eq.expect(k, prior.tilt[k]-m.tilt[k], tiltPrior)
		}
		for k := range m.crowd {
			eq.expect(firstCrowd+k, prior.crowd[k]-m.crowd[k], tiltPrior)
		}
		eq.expect(queryUnknown, (prior.queryTime-m.queryTime)/queryUnit, queryPrior)
		move := eq.solve()
		if m.queryTime == 0 && move[queryUnknown] < 0 { // it can't go lower, and the others mustn't count on that
			free[queryUnknown] = false
			continue
		}
		largest := max(slices.Max(move), -slices.Min(move))
		scale := min(1, maxMove/largest)
		for k := range m.tilt {
			m.tilt[k] += scale * move[k]
		}
		for k := range m.crowd {
			m.crowd[k] += scale * move[firstCrowd+k]
		}
		m.queryTime = max(0, m.queryTime+scale*move[queryUnknown]*queryUnit)
		if largest < settled {
			break
		}
	}
	return &m
}

// slopes returns how the logarithm of a pair's modelled ratio changes with each unknown.
func (m *model) slopes(pair *[2]point, queryUnit float64) (slopes [unknowns]float64) {
	for i, sign := range [2]float64{-1, 1} {
		p := &pair[i]
		curve, whole := m.times(p)
		for k := 0; k < octaves && position(k) < p.size; k++ {
			slopes[k] += sign * p.size.covers(k) * (curve / whole)
		}
		for k := range crowdSteps {
			slopes[firstCrowd+k] += sign * p.crowd.covers(k)
		}
		slopes[queryUnknown] += sign * p.queries * queryUnit / whole
	}
	return slopes
}

// equations are the normal equations of a weighted least-squares problem. Only the upper triangle of the matrix is filled.
type equations struct {
	matrix [unknowns * unknowns]float64
	right  [unknowns]float64
}

func (eq *equations) add(slopes *[unknowns]float64, free *[unknowns]bool, err, weight float64) {
	var room [unknowns]int
	used := room[:0]
	for k, slope := range slopes {
		if slope != 0 && free[k] {
			used = append(used, k)
		}
	}
	for i, row := range used {
		eq.right[row] += weight * slopes[row] * err
		for _, column := range used[i:] {
			eq.matrix[row*unknowns+column] += weight * slopes[row] * slopes[column]
		}
	}
}

// expect adds the belief that an unknown should move by so much, give or take a standard deviation.
func (eq *equations) expect(k int, move, sigma float64) {
	eq.matrix[k*unknowns+k] += 1 / (sigma * sigma)
	eq.right[k] += move / (sigma * sigma)
}

// solve returns how far each unknown should move. None does if rounding has spoilt the equations.
func (eq *equations) solve() []float64 {
	var factors mat.Cholesky
	move := make([]float64, unknowns)
	solved := factors.Factorize(mat.NewSymDense(unknowns, eq.matrix[:])) &&
		factors.SolveVecTo(mat.NewVecDense(unknowns, move), mat.NewVecDense(unknowns, eq.right[:])) == nil
	if !solved {
		clear(move)
	}
	return move
}
