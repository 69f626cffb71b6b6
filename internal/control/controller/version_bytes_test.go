package controller

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/rollout"
)

func TestTheDispatchersAreRatedForTheBytesOfTheVersionsInUse(t *testing.T) {
	t.Parallel()
	s := quick(200, 3000)
	light := s.Catalog
	s.Catalog.Bytes, light.Bytes = catalog.Bytes{Row: 18_000, Request: 450_000}, catalog.Bytes{Row: 100, Request: 100}
	r := ready(t, s)
	limited := r.latest().RatedQPS
	r.expect(limited < 3000, "the dispatchers don't limit the rating")
	rollOut := func(id string, c *catalog.Catalog) {
		e := canaryOf(id, 0, 0)
		e.Rollout.Catalog = c
		r.change(e)
		r.awaitPhase(rollout.Done, 5*time.Minute)
		r.RunFor(5 * time.Second)
	}
	rollOut("ranker/2", &light)
	r.expect(r.latest().RatedQPS >= 3000, "the lighter version is rated for %.0f", r.latest().RatedQPS)
	rollOut("ranker/1", nil)
	r.expect(r.latest().RatedQPS == limited, "the heavier version is rated for %.0f, and was for %.0f", r.latest().RatedQPS, limited)
}
