package controller

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/tensor"
	"larkspur/internal/control/rollout"
	"larkspur/lab/known"
)

// The three queries' inputs would give NaN in any version, and their sender has picked shoppers of the canary.
func TestKnownIssueThreeBadQueriesRollNoSoundCanaryBack(t *testing.T) {
	known.Issue(t, "a flawed answer counts against the canary, whoever sent the query and whatever the old version would give")
	t.Parallel()
	r := ready(t, quick(40, 3000))
	r.edit = func(s *config.Summary) {
		s.Versions = []config.VersionUsage{
			{ModelID: catalog.FirstModel, Queries: 190, InTime: 190, Scanned: 190},
			{ModelID: catalog.ParseModelID("ranker/2"), Queries: 10, InTime: 10, Scanned: 10},
		}
	}
	r.change(canaryOf("ranker/2", whole/20, 20*time.Second))
	r.awaitWeight("2", whole/20)
	r.RunFor(2 * time.Second)
	clean := r.edit
	r.edit = func(s *config.Summary) {
		clean(s)
		s.Versions[1].Flawed[tensor.HasNaN], r.edit = 3, clean
	}
	r.await("the verdict", 5*time.Minute, func() bool { return r.model("").Rollout.Phase != rollout.Canary })
	r.expect(r.model("").Rollout.Cause == "", "it was rolled back: %s", r.model("").Rollout.Cause)
}
