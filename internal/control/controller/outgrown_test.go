package controller

import (
	"testing"
	"time"

	"larkspur/internal/control/edits"
	"larkspur/lab/known"
	"larkspur/lab/long"
)

// Two such queries are too much for four machines, so those are rated for a sliver of their limit.
func TestASlowPlannerDoesNotJudgeALargePoolByATinyOne(t *testing.T) {
	long.Test(t)
	t.Parallel()
	s := quick(100, 0)
	s.Pool = map[string]int{"cheap": 4}
	s.Catalog.Types, s.Workload.Classes[0].Sizes[0].Products = s.Catalog.Types[1:], 1600
	r := ready(t, s)
	r.slowness = time.Hour
	r.leader().Change(edits.Edit{DemandQPS: new(100.0)}, false, func(edits.Outcome, error) {})
	r.RunFor(20 * time.Second)
	if v := r.latest(); v.Machines > 30 || v.RatedQPS < 90 {
		t.Errorf("%d machines are rated for %.1f", v.Machines, v.RatedQPS)
	}
}

// Large queries are refused most, so retries raise the mean size.
func TestKnownIssueTheRatingIsBackAsSoonAsAStormOfRetriesEnds(t *testing.T) {
	known.Issue(t, "it takes as long to see that a mix has passed as that it has come")
	t.Parallel()
	r := loaded(t, withoutReserve(settings(100, 3000)), 2900)
	usual := r.size
	r.size = usual * 5 / 4
	r.RunFor(4 * time.Second)
	r.size = usual
	r.RunFor(2 * time.Second)
	r.expect(r.latest().RatedQPS >= 3000, "the rating is %.0f", r.latest().RatedQPS)
}
