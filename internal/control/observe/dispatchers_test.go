package observe

import (
	"math"
	"testing"

	"larkspur/internal/base/catalog"
)

func TestDispatcherSpeed(t *testing.T) {
	const assumed = 50_000
	type stretch struct {
		samples              int
		inTime, missed, busy float64 // the first two as shares of the assumed capacity
	}
	saturated := stretch{3, 0.5, 0.2, 1}
	for name, c := range map[string]struct {
		load []stretch
		want float64
	}{
		"a light load costs much CPU, and says nothing": {[]stretch{{100, 0.01, 0, 0.3}}, 1},
		"busy, with everything in time":                 {[]stretch{{100, 0.3, 0, 0.9}}, 1},
		"misses that the dispatchers didn't cause":      {[]stretch{{100, 0.1, 0.3, 0.6}}, 1},
		"a flood of cheap refusals":                     {[]stretch{{100, 0.65, 1.3, 1}}, 1},
		"a stall of two samples":                        {[]stretch{{5, 0.4, 0, 0.4}, {2, 0, 0.4, 1}, {5, 0.4, 0, 0.4}}, 1},
		"a slow host":                                   {[]stretch{saturated}, 0.6},
		"and a light load for half a minute":            {[]stretch{saturated, {30, 0.1, 0, 0.3}}, 0.6},
		"and for over a minute":                         {[]stretch{saturated, {62, 0.1, 0, 0.3}}, 1},
		"a quick host":                                  {[]stretch{{3, 0.9, 0, 0.6}, {100, 0.1, 0, 0.1}}, 1.5},
	} {
		var s DispatcherSpeed
		for _, l := range c.load {
			for range l.samples {
				s.Observe(DispatcherLoad{InTime: l.inTime * assumed, Missed: l.missed * assumed, MeanBusy: l.busy, MaxBusy: l.busy}, catalog.GRPC, assumed)
			}
		}
		if got := s.Speed(catalog.GRPC); math.Abs(got-c.want) > 1e-9 || s.Speed(catalog.REST) != 1 {
			t.Errorf("%s: the speed is %v, want %v; by another protocol it is %v", name, got, c.want, s.Speed(catalog.REST))
		}
	}
}
