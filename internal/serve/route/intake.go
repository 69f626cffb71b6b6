package route

import (
	"math"
	"time"

	"larkspur/internal/base/wire"
)

const (
	// intakeMemory is the time over which a steady intake is averaged. At a cell's usual load that leaves about 1% of noise.
	intakeMemory = 400 * time.Millisecond
	// A review shows a step if it differs from the average by stepShare of the larger, and by stepNoises times the noise of
	// counting its queries.
	stepShare, stepNoises = 1.0 / 3, 8
)

// intakeMeter measures the products a second that a gateway is given. Its average holds nothing from before the latest step.
type intakeMeter struct {
	rate              wire.Intake
	queries, products int // since reviewed
	reviewed          time.Duration
	memory            time.Duration // that the rate counts for
}

func (m *intakeMeter) add(products int) {
	m.queries++
	m.products += products
}

// review updates the rate, and reports whether that has taken a step.
func (m *intakeMeter) review(now time.Duration) (stepped bool) {
	span, products := now-m.reviewed, float64(m.products)
	if span <= 0 {
		return false
	}
	expected := float64(m.rate) * span.Seconds()
	tolerance := max(stepShare, stepNoises/math.Sqrt(float64(max(m.queries, 1))))
	stepped = math.Abs(products-expected) > tolerance*max(products, expected)
	if stepped { // within the span, so the next one counts alone
		*m = intakeMeter{rate: wire.Intake(products / span.Seconds()), reviewed: now}
		return true
	}
	rate := (float64(m.rate)*m.memory.Seconds() + products) / (m.memory + span).Seconds()
	*m = intakeMeter{rate: wire.Intake(rate), reviewed: now, memory: min(m.memory+span, intakeMemory)}
	return false
}
