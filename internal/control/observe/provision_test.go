package observe

import (
	"reflect"
	"testing"
	"time"

	"pgregory.net/rapid"

	"larkspur/internal/base/catalog"
)

func anyMix(t *rapid.T, name string) catalog.Workload {
	deadline := rapid.SampledFrom([]time.Duration{20 * time.Millisecond, 60 * time.Millisecond, time.Second}).Draw(t, name+" deadline")
	return workload(class(deadline, 1, rapid.SliceOfN(rapid.IntRange(1, 10_000), 1, 4).Draw(t, name+" sizes")...))
}

func TestFewQueriesAreNeverMultiplied(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const demand = 1000
		declared, rated := anyMix(t, "declared"), anyMix(t, "rated")
		load, planned := rapid.Float64Range(1, oddShare*demand-1).Draw(t, "load"), declared
		var p Provision
		for second := range 2 * releaseSamples {
			was := planned
			planned = p.Observe(Evidence{Declared: &declared, Rated: &rated, Planned: &was, Load: load, Demand: demand, Floor: true})
			if second < rentSamples-1 && !reflect.DeepEqual(planned, declared) {
				t.Fatalf("it changed after %d s", second)
			}
			// The load is rounded up by at most a fifth, and each size to a whole product.
			if most := demand*(declared.MeanSize()+1) + 1.2*load*rated.MeanSize(); demand*planned.MeanSize() > most {
				t.Fatalf("it plans for %.0f products a second, over %.0f", demand*planned.MeanSize(), most)
			}
		}
	})
}

func TestAnOddClientBesideALightLoadIsNeverMultiplied(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const demand, deadline = 1000, 60 * time.Millisecond
		load, odd := rapid.Float64Range(1, widespread*demand-1).Draw(t, "load"), rapid.Float64Range(0.01, 0.85).Draw(t, "odd share")
		declared, rated := workload(class(deadline, 1, 100)), workload(class(deadline, 1-odd, 100), class(deadline, odd, 3000))
		e := Evidence{Declared: &declared, Rated: &rated, Planned: &declared, Load: load, Demand: demand, Floor: true}
		wanted := e.wantedMix(load, false)
		if most := demand*(declared.MeanSize()+1) + 1.2*load*rated.MeanSize(); demand*wanted.MeanSize() > most {
			t.Fatalf("it plans for %.0f products a second, over %.0f", demand*wanted.MeanSize(), most)
		}
	})
}

func TestALargerMixIsRentedForOnlyIfTheLatestQueriesBearItOut(t *testing.T) {
	const demand, deadline = 600, 60 * time.Millisecond
	declared, rated := workload(class(deadline, 0.9, 100), class(deadline, 0.1, 1500)), workload(class(deadline, 0.86, 100), class(deadline, 0.14, 1500))
	for size, want := range map[float64]*catalog.Workload{declared.MeanSize(): &declared, rated.MeanSize(): &rated} {
		var p Provision
		planned := declared
		for range rentSamples {
			planned = p.Observe(Evidence{Declared: &declared, Rated: &rated, Planned: new(planned), Load: demand, Demand: demand, Size: size, Floor: true})
		}
		if !reflect.DeepEqual(&planned, want) {
			t.Errorf("with %.0f products in the latest queries, it plans for %.0f", size, planned.MeanSize())
		}
	}
}

func TestADelayThatWandersIsSavedOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rated := workload(class(60*time.Millisecond, 1, 100))
		level := time.Duration(rapid.IntRange(6000, 50_000).Draw(t, "µs")) * time.Microsecond
		var d Delays
		changes := 0
		for range 200 {
			path := level + time.Duration(rapid.IntRange(-800, 800).Draw(t, "error"))*time.Microsecond
			if delay := d.Observe(catalog.Delay{Path: path}, &rated, catalog.Delay{}); delay != rated.Delay {
				rated.Delay, changes = delay, changes+1
			}
		}
		if changes != 1 {
			t.Fatalf("%d changes, to %v", changes, rated.Delay)
		}
	})
}
