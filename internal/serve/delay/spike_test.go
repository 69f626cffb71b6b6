package delay

import (
	"slices"
	"testing"
	"time"
)

func TestAStallIsASpikeAndAStepIsNot(t *testing.T) {
	level := func(ms time.Duration, n int) []time.Duration {
		return slices.Repeat([]time.Duration{ms * time.Millisecond}, n)
	}
	for name, c := range map[string]struct {
		samples []time.Duration
		want    time.Duration
	}{
		"a stall":          {slices.Concat(level(1, 20), level(11, 2), level(1, 20)), 20 * time.Millisecond},
		"a step, and back": {slices.Concat(level(1, 20), level(13, 20), level(1, 20)), 0},
	} {
		var p Path
		var sum time.Duration
		for _, d := range c.samples {
			p.Observe(d)
			sum += p.Spike()
		}
		if sum != c.want {
			t.Errorf("%s: the spikes sum to %v", name, sum)
		}
	}
}

func TestALongerPathShowsThoughAThirdOfItsTripsStall(t *testing.T) {
	var p Path
	p.Observe(time.Millisecond)
	for i := range window {
		trip := 13 * time.Millisecond
		if i%3 == 0 {
			trip += 8 * time.Millisecond
		}
		p.Observe(trip)
	}
	if p.Baseline() != 13*time.Millisecond {
		t.Errorf("the baseline is %v, so the rest passes for a queue", p.Baseline())
	}
}
