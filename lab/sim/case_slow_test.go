package sim_test

import (
	"testing"

	"larkspur/lab/long"
	"larkspur/lab/report"
)

// keepsItsPool fails the test if a machine was rented or released.
func keepsItsPool(t *testing.T, r *report.Result) {
	t.Helper()
	for _, s := range r.Series {
		if s.USDPerHour != r.USDPerHour || r.PeakUSDPerHour != r.USDPerHour {
			t.Fatalf("the pool cost $%v at first, $%v at %v s and $%v at most", r.USDPerHour, s.USDPerHour, s.At, r.PeakUSDPerHour)
		}
	}
}

func TestAPoolThatIsAllSlowIsRatedAtItsSpeedAndKept(t *testing.T) {
	r := keepsEveryPromise(t, "testdata/cases/all-slow.yaml", 1)
	keepsItsPool(t, r)
	inTimeFrom(t, r, 11)
	if share := ratedAt(r, 20) / r.RatedQPS; r.InTimeShare < 0.99 || share < 0.15 || share > 0.21 {
		t.Errorf("five times slower, it keeps %.2f of its rating, and %.4f are in time", share, r.InTimeShare)
	}
}

func TestAPoolThatIsAllFarTooSlowRefusesWhatItCannotServe(t *testing.T) {
	long.Test(t)
	inTimeFrom(t, keepsEveryPromise(t, "testdata/cases/all-too-slow.yaml", 1), 20)
}

func TestADelayOnEveryPathReleasesNoMachine(t *testing.T) {
	long.Test(t)
	r := keepsEveryPromise(t, "testdata/cases/worker-delay.yaml", 1) // a smaller pool parks no machine
	keepsItsPool(t, r)
	inTimeFrom(t, r, 41)
}

func TestAPoolThatStaysVerySlowIsReratedAndReplaced(t *testing.T) {
	long.Test(t)
	const demandQPS = 2000 // of both files. What the first pool has beyond that is the rounding to whole machines.
	// With room for every replacement that takes one boot. Without, the first wave pays for a second, which takes 30 s more.
	for file, within := range map[string]float64{"mostly-slow-with-room.yaml": 55, "mostly-slow.yaml": 85} {
		t.Run(file, func(t *testing.T) {
			r := keepsEveryPromise(t, "testdata/cases/"+file, 1)
			if soon, later := ratedAt(r, 15), ratedAt(r, within); soon > 0.3*r.RatedQPS || later < demandQPS {
				t.Errorf("the rating went from %.0f to %.0f, and then to %.0f", r.RatedQPS, soon, later)
			}
		})
	}
}
