package observe

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/stats"
)

const (
	// minDrift is the least change of speed, as a share, that is worth a new rating.
	minDrift = 0.02
	// minSpeedup is the share by which a type must beat its profile to count as faster. A few machines often do by chance,
	// and their replacements won't.
	minSpeedup = 0.1
	// maxBadLuck is the most that is put down to a type's spread when its machines are slow.
	maxBadLuck = 2 * minDrift
	// A fall in speed must last fallSamples, which fits in the 10 s within which the rating is promised to follow a
	// slowdown. A rise is in no such hurry, and must last riseSamples.
	fallSamples, riseSamples = 3, 6
)

// Speeds finds lasting drift in each type's speed. Its zero value is ready.
type Speeds struct{ recent map[string][]float64 }

// DiscountLuck sets a type's measured speed to 1 where so few of its machines could differ from their profile by that much
// through their spread alone. The next ones to be rented would not, and a rating allows for that much bad luck already.
func DiscountLuck(measured map[string]float64, c *catalog.Catalog, machines map[string]int) {
	for i := range c.Types {
		t := &c.Types[i]
		luck := t.SpeedSpread / math.Sqrt(float64(max(1, machines[t.Name])))
		badLuck := min(math.Sqrt(3)*luck, maxBadLuck) // three standard deviations
		if speed := measured[t.Name]; speed > 1-badLuck && speed*(1-luck) < 1+minDrift {
			measured[t.Name] = 1
		}
	}
}

// Observe takes one sample, and returns the speeds to save if they differ from the saved. A speed of 1 is left out.
func (s *Speeds) Observe(measured, saved map[string]float64) (speeds map[string]float64, changed bool) {
	if s.recent == nil {
		s.recent = map[string][]float64{}
	}
	for name, speed := range measured {
		if speed > 1-minDrift/2 && speed < 1+minSpeedup {
			speed = 1
		}
		recent := append(stats.Last(s.recent[name], riseSamples-1), speed)
		s.recent[name] = recent
		was := cmp.Or(saved[name], 1)
		fell := len(recent) >= fallSamples && slices.Max(stats.Last(recent, fallSamples)) < was*(1-minDrift)
		rose := len(recent) == riseSamples && hasRisen(was, slices.Min(recent))
		rounded := max(0.01, math.Round(speed*200)/200)
		if (!fell && !rose) || rounded == was {
			continue
		}
		if !changed {
			speeds, changed = map[string]float64{}, true
			maps.Copy(speeds, saved)
		}
		speeds[name] = rounded
		if speed == 1 {
			delete(speeds, name)
		}
	}
	return speeds, changed
}

// Forget drops the samples of a type, whose profile has changed.
func (s *Speeds) Forget(machineType string) { delete(s.recent, machineType) }

// hasRisen reports whether a speed has grown by more than drift, or is back at its profile's.
func hasRisen(was, is float64) bool { return is > was*(1+minDrift) || (was < 1 && is == 1) }
