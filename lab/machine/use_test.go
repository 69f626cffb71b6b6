package machine

import (
	"math"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
)

func TestABatchCostsItsSlotsShareOfTheMachinesPrice(t *testing.T) {
	var c Counters
	steady := catalog.Type{Price: 3_600_000, Slots: 4}
	c.count(&steady, 100, time.Second)
	c.count(&steady, 300, time.Second)
	c.count(&catalog.Type{Price: 3_600_000, Slots: 1, Burst: &catalog.Burst{}}, 7, 3*time.Second)
	got := c.Read()
	for _, b := range []*Batches{&got.Steady, &got.Burstable} {
		b.USD = math.Round(b.USD*1e6) / 1e6
	}
	if want := (Use{Steady: Batches{2, 400, 2, 0.0005}, Burstable: Batches{1, 7, 3, 0.003}}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
