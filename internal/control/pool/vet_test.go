package pool

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/lab/known"
	"larkspur/lab/long"
)

func TestKnownIssueASmallUrgentClassThatThePoolHoldsIsInTheRating(t *testing.T) {
	long.Test(t)
	known.Issue(t, "it would take the rating under 80% of the limit, so it is left out")
	s := &Situation{Settings: settings(10, 500), Dispatchers: 1, Stock: []Stock{{}, {Serving: 10, HeldPrice: 10 * catalog.Dollar}}}
	w := s.Settings.Workload
	usual := w.Classes[0]
	usual.Share = 0.9
	w.Classes = []catalog.Class{{Name: "urgent", Share: 0.1, Deadline: 7 * time.Millisecond, Sizes: []catalog.Size{{Products: 10, Weight: 1}}}, usual}
	if held := s.supposing(&w, 0).efficiency(); held > 0 && s.Unservable(&w) > 0 {
		t.Errorf("the class is left out, though the pool holds it at %.0f%% of its limit", 100*held)
	}
}
