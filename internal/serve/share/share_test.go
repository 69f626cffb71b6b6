package share

import (
	"math"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
)

func TestLevel(t *testing.T) {
	// The first needs 1 of its 4. The next two divide 9 as 2 to 1, and nothing is spare.
	weights := []float64{2, 2, 1, 0}
	level := Level(10, []float64{1, 50, 50, 50}, weights)
	for i, want := range []float64{6, 6, 3, 0} {
		if got := Allowance(weights[i], level); math.Abs(got-want) > 1e-6 {
			t.Errorf("account %d may have %v, want %v", i, got, want)
		}
	}
}

func TestAGreedyAccountLeavesRoomForTheOthers(t *testing.T) {
	const limit = 1000
	shares, held, total := []float64{0, 0.25, 0.75}, make([]int64, 3), int64(0)
	for i, want := range []int64{750, 63, 187} {
		for Fits(held[i], total, limit, shares[i]) {
			held[i], total = held[i]+1, total+1
		}
		if held[i] != want {
			t.Errorf("account %d holds %d, want %d", i, held[i], want)
		}
	}
}

func TestAShortDeadlineCostsMore(t *testing.T) {
	const ms = time.Millisecond
	var p Prices
	p.Reset(64*ms, 1)
	p.Add(&catalog.Type{Slots: 1, Curve: catalog.Curve{{Products: 100, Time: 16 * ms}, {Products: 1600, Time: 64 * ms}}}, 0)
	for deadline, want := range map[time.Duration]float64{time.Second: 1, 61 * ms: 1, 16 * ms: 4, ms: maxPrice} {
		if got := p.Of(deadline); math.Abs(got-want) > 1e-9 {
			t.Errorf("a product due in %v costs %v, want %v", deadline, got, want)
		}
	}
}

func TestADeadlineFarUnderTheWorkloadsCostsOnlyWhatItsBatchesLose(t *testing.T) {
	const ms = time.Millisecond
	var p Prices
	p.Reset(5*time.Second, 1)
	p.Add(&catalog.Type{Slots: 1, Curve: catalog.Curve{{Products: 100, Time: 16 * ms}, {Products: 1600, Time: 64 * ms}}}, 0)
	if got := p.Of(100 * ms); got != 1 {
		t.Errorf("a product with time for the best batch costs %v", got)
	}
}
