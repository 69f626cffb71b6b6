package controller

import (
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/edits"
)

func TestOneModelsHugeQueriesLeaveAnotherItsRating(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, sharedFile.with("budget_usd_per_hour: 100", "budget_usd_per_hour: 6"))
	r.odd = slices.Concat(loadOf("search", 300, 100), loadOf("ads", 96, 100), loadOf("search", 12, 6000))
	r.RunFor(time.Minute)
	r.expect(r.modelRating("ads") >= 96, "ads is rated for %.0f", r.modelRating("ads"))
}

func TestOneModelsLargerQueriesNeverTakeAnotherUnderItsDemand(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, sharedFile.with("budget_usd_per_hour: 100", "budget_usd_per_hour: 7"))
	r.odd = slices.Concat(loadOf("search", 360, 100), loadOf("ads", 124, 100), loadOf("search", 12, 1500))
	for range 20 {
		r.RunFor(time.Second)
		r.expect(r.modelRating("ads") >= 120, "ads is rated for %.0f", r.modelRating("ads"))
	}
}

func TestANewModelIsRefusedUntilItCanHaveAMachineBesideTheOthers(t *testing.T) {
	t.Parallel()
	f := plainFile.with("usd_per_hour: 8", "usd_per_hour: 3", "demand_qps: 500", "demand_qps: 900")
	r := foundedFrom(t, f+"models: [{name: a}, {name: b}, {name: c}]\n")
	r.change(edits.Edit{Budget: new(9 * catalog.Dollar)})
	feed := canaryOf("feed/1", 0, 0)
	feed.DemandQPS = new(50.0)
	r.expectRefusal(feed, "raise the budget by $1 an hour")
	r.change(edits.Edit{Budget: new(10 * catalog.Dollar)})
	r.change(feed)
	r.RunFor(time.Minute)
	for _, m := range r.saved().Models {
		r.expect(r.modelRating(m.Name) > 0, "%s has no machine", m.Name)
	}
}
