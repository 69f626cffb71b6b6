package observe

import (
	"math"
	"testing"

	"larkspur/internal/base/catalog"
)

const assumedCapacity = 50_000

func TestADispatchersSpeedFollowsWhatItMeasures(t *testing.T) {
	type stretch struct {
		samples        int
		load, capacity float64 // as shares of the assumed capacity
	}
	slow := stretch{3, 0.2, 0.5}
	for name, c := range map[string]struct {
		load []stretch
		want float64
	}{
		"too idle to tell":                   {[]stretch{{100, 0.01, 0}}, 1},
		"a stall of two samples":             {[]stretch{{5, 0.4, 1}, {2, 0.1, 0.1}, {5, 0.4, 1}}, 1},
		"noise":                              {[]stretch{{9, 0.4, 0.97}, {9, 0.4, 1.04}}, 1},
		"a slow host, long before it's full": {[]stretch{slow}, 0.5},
		"and a light load for half a minute": {[]stretch{slow, {30, 0.01, 0}}, 0.5},
		"and for over a minute":              {[]stretch{slow, {62, 0.01, 0}}, 1},
		"and then idle under the same load":  {[]stretch{slow, {1, 0.2, 0}}, 1},
		"and then quicker":                   {[]stretch{slow, {3, 0.2, 0.9}}, 0.9},
		"a quick host":                       {[]stretch{{3, 0.9, 1.5}, {100, 0.01, 0}}, 1.5},
	} {
		var ds Dispatchers
		for _, l := range c.load {
			for range l.samples {
				ds.Observe([]string{"d"}, map[string]DispatcherLoad{"d": {Queries: l.load * assumedCapacity, Capacity: l.capacity * assumedCapacity}}, catalog.GRPC, assumedCapacity)
			}
		}
		got, _ := ds.Speeds(catalog.GRPC)
		if other, _ := ds.Speeds(catalog.REST); math.Abs(got-c.want) > 1e-9 || other != 1 {
			t.Errorf("%s: the speed is %v, want %v; by another protocol it is %v", name, got, c.want, other)
		}
	}
}

func TestEachDispatcherCountsAtItsOwnSpeed(t *testing.T) {
	var ds Dispatchers
	loads := map[string]DispatcherLoad{
		"slow":    {Queries: 999, Capacity: assumedCapacity / 2, HasMachines: true},
		"usual":   {Queries: 999, Capacity: assumedCapacity, HasMachines: true},
		"standby": {Queries: 1999, Capacity: 2 * assumedCapacity},
	}
	for range fallSamples {
		ds.Observe([]string{"slow", "usual", "standby"}, loads, catalog.GRPC, assumedCapacity)
	}
	if all, cells := ds.Speeds(catalog.GRPC); all != 1.375 || cells != 0.75 {
		t.Errorf("the mean speed is %v, and that of the cells %v", all, cells)
	}
	ds.Observe([]string{"usual"}, loads, catalog.GRPC, assumedCapacity)
	ds.Observe([]string{"usual", "slow"}, nil, catalog.GRPC, assumedCapacity)
	if all, _ := ds.Speeds(catalog.GRPC); all != 1 {
		t.Errorf("with a dispatcher that left and came back, the speed is %v", all)
	}
}

func TestAHalfIdleDispatcherIsNotTakenAtItsWord(t *testing.T) {
	halfIdle, full := DispatcherLoad{Queries: 10_000, Busy: 0.5, Capacity: 45_000}, DispatcherLoad{Queries: 90_000, Busy: 1, Capacity: 30_000}
	if halfIdle.likelyCapacity() != 30_000 || full.likelyCapacity() != 30_000 {
		t.Errorf("half idle it counts for %v, and in a flood for %v", halfIdle.likelyCapacity(), full.likelyCapacity())
	}
}
