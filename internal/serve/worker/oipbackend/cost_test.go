package oipbackend

import (
	"context"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"larkspur/internal/base/catalog"
)

func TestAVersionsCost(t *testing.T) {
	curve := catalog.Curve{{Products: 1, Time: 5 * time.Millisecond}, {Products: 200, Time: 6 * time.Millisecond}}
	for name, c := range map[string]struct {
		perCall, perProduct, busyFor time.Duration
		want                         float64
	}{
		"slow":                    {5 * time.Millisecond, time.Millisecond, 0, 205.0 / 6},
		"quick":                   {time.Millisecond, 0, 0, 1.0 / 6},
		"quick, in a busy moment": {time.Millisecond, 0, 50 * time.Millisecond, 1.0 / 6},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			meter, err := measure(t.Context(), curve, func(_ context.Context, products int) (catalog.Point, error) {
				took := c.perCall + time.Duration(products)*c.perProduct
				if products > 1 && time.Since(began) < c.busyFor {
					took += 10 * time.Millisecond
				}
				time.Sleep(timings * took)
				return catalog.Point{Products: products, Time: took}, nil
			})
			if err != nil || math.Abs(meter.cost/c.want-1) > 0.01 {
				t.Errorf("%s: the cost is %v, and should be %v: %v", name, meter.cost, c.want, err)
			}
		})
	}
}
