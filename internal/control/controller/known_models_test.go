package controller

import (
	"slices"
	"testing"
	"time"

	"larkspur/lab/known"
)

func TestKnownIssueOneModelsHugeQueriesLeaveAnotherItsRating(t *testing.T) {
	known.Issue(t, "a shared pool is rated for the mix of all its models, and only deadlines are vetted")
	r := foundedFrom(t, sharedFile.with("budget_usd_per_hour: 100", "budget_usd_per_hour: 6"))
	r.odd = slices.Concat(loadOf("search", 300, 100), loadOf("ads", 96, 100), loadOf("search", 12, 6000))
	r.RunFor(time.Minute)
	r.expect(r.modelRating("ads") >= 96, "ads is rated for %.0f", r.modelRating("ads"))
}
