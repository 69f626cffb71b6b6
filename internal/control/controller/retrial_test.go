package controller

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
)

// slowCheap makes the cheap type run at a speed, measured only while it has machines.
func (r *rig) slowCheap(speed float64, span time.Duration) {
	for end := r.Now() + span; r.Now() < end; r.RunFor(roundEvery) {
		r.speeds = nil
		if r.leader().Config().Rating.Healthy["cheap"] > 0 {
			r.speeds = map[string]float64{"cheap": speed}
		}
	}
}

func TestATypeThatWasGivenUpAsSlowIsTriedAgain(t *testing.T) {
	t.Parallel()
	r := ready(t, settings(150, 3000))
	before := r.latest()
	r.slowCheap(0.01, time.Minute)
	r.expect(len(r.rented("cheap")) == 0 && r.latest().RatedQPS >= 3000, "the slow machines weren't replaced")
	began := r.Now()

	r.slowCheap(0.01, 4*time.Minute)
	r.expect(r.latest().Number > before.Number && len(r.rented("cheap")) == 0, "a type that is still slow was kept")
	r.expect(r.lowestRating(began) >= 3000, "trying it took the rating to %.0f", r.lowestRating(began))

	r.slowCheap(1, 4*time.Minute)
	r.expect(r.billed == before.Spend && r.latest().RatedQPS == before.RatedQPS, "the first pool didn't come back")
}

func TestANewProfileReleasesNothingUntilItHasBeenMeasured(t *testing.T) {
	t.Parallel()
	for _, speed := range []float64{0.5, 1} { // the profile claims too much, or is right
		r := ready(t, settings(100, 3000))
		before := r.billed
		r.change(r.edited(func(c *catalog.Catalog) { c.Types[1].Slots = 2 }))
		r.slowCheap(speed, 5*time.Second)
		r.expect(r.billed >= before, "machines were released at once")
		r.slowCheap(speed, 10*time.Second)
		r.expect((r.billed < before*3/4) == (speed == 1), "at %v of the new profile, the pool costs %d of %d", speed, r.billed, before)
	}
}
