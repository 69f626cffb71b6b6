package controller

import (
	"testing"
	"time"
)

func TestARolloutHoldsTheRatingThatItHasReachedSinceItBegan(t *testing.T) {
	t.Parallel()
	r := ready(t, quick(100, 300))
	r.change(Edit{DemandQPS: new(2000.0)})
	step := rolloutOf("ranker/2")
	step.Rollout.Canary, step.Rollout.Weight = 0, whole/10
	r.change(step)
	r.RunFor(30 * time.Second)
	r.expect(r.latest().RatedQPS >= 2000, "the demand isn't met")
	began := r.Now()
	step.Rollout.Weight = whole
	r.change(step)
	r.awaitPhase(Done, 2*time.Minute)
	r.expect(r.lowestRating(began) >= 2000, "the rating fell to %.0f", r.lowestRating(began))
}
