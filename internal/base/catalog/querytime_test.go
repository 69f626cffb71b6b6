package catalog

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

// The limit is the best of n ÷ (curve(n) + query_time × max(1, n ÷ mean size)), over the batches that end in time.
func TestTheLimitIsThatOfTheBestBatch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	upTo := func(d time.Duration) time.Duration { return 1 + time.Duration(random.Int64N(int64(d))) }
	for range 500 {
		kind := Type{Slots: 1 + random.IntN(4), QueryTime: upTo(5 * time.Millisecond)}
		for products := 0; len(kind.Curve) < 1+random.IntN(6); {
			products += 1 + random.IntN(300)
			kind.Curve = append(kind.Curve, Point{products, time.Millisecond + upTo(40*time.Millisecond)})
		}
		size, longest, want := 1+400*random.Float64(), upTo(80*time.Millisecond), 0.0
		curve := kind.CurveFor(size)
		for n := 1; n <= kind.Curve.Max(); n++ {
			takes := kind.Curve.Time(n) + time.Duration(float64(kind.QueryTime)*max(1, float64(n)/size))
			if (curve.Time(n) - takes).Abs() > time.Microsecond {
				t.Fatalf("%+v with queries of %v: %d products take %v, want %v", kind, size, n, curve.Time(n), takes)
			}
			if takes <= longest {
				want = max(want, float64(kind.Slots*n)/takes.Seconds())
			}
		}
		if got := kind.Limit(longest, size); math.Abs(got-want) > 1e-3*want {
			t.Fatalf("%+v with queries of %v within %v: got %v, want %v", kind, size, longest, got, want)
		}
	}
}

func TestWorkCountsAQuerysOwnTime(t *testing.T) {
	kind := Type{Curve: Curve{{1, time.Millisecond}, {1000, 11 * time.Millisecond}}, QueryTime: 2 * time.Millisecond}
	for products, want := range map[int]float64{1: 67, 100: 100, 1000: 400} {
		if got := kind.Work(products, 100); math.Abs(got-want) > 1e-6 {
			t.Errorf("%d products count for %v, want %v", products, got, want)
		}
	}
}

func TestMeasuredTimesCanBePastedIntoACatalog(t *testing.T) {
	kind := Type{Curve: Curve{{1, time.Microsecond}, {1000, 11 * time.Millisecond}}, QueryTime: 1900100 * time.Nanosecond}
	c, err := Parse("c.yaml", []byte("{name: c, types: [{name: t, usd_per_hour: 1, "+kind.TimesText()+"}]}"))
	if err != nil || !c.Types[0].SameTimes(&kind) {
		t.Errorf("%s gives %+v, %v", kind.TimesText(), c, err)
	}
}
