package sim_test

import (
	"testing"

	"larkspur/lab/known"
)

func TestKnownIssueAnUrgentFloodOnASmallPoolIsAnsweredOrRefusedAtOnce(t *testing.T) {
	known.Issue(t, "its batches have only a few milliseconds beyond their fixed cost, so a small error in the plan loses a query")
	keepsEveryPromiseBesideAFlood(t, `seed: 1103
pool: {accel: 8}
classes: [{name: r, share: 1, deadline: 1000ms, sizes: `+mixedSizes+`}]
tenants: [{name: web, weight: 1, traffic: 1.0}, {name: bulk, weight: 3, traffic: 0.0}]
load: [{at: 0s, rated: 0.125}, {at: 22s, rated: 0.125}]
events:
  - {at: 3s, flood: {tenant: bulk, qps: 6110.0, deadline: 20ms, sizes: [[100,1]], for: 18s}}
`)
}

func TestKnownIssueManyQueriesWithAVeryShortDeadlineAreInTimeAtTheRating(t *testing.T) {
	known.Issue(t, "in a busy cell many have too little of 8 ms left when they arrive, and the rating leaves their class out")
	s := readScaled(t, "testdata/known/urgent-under-the-rating.yaml", 0.1)
	s.Dispatchers = 6
	wantNoViolation(t, playFrom(t, s, 0))
}
