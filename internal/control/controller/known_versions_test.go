package controller

import (
	"fmt"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/configs"
	"larkspur/internal/control/rollout"
	"larkspur/internal/control/store"
	"larkspur/lab/known"
)

func TestKnownIssueARestoreHearsOfTheConfigurationsOfAllRetiredVersions(t *testing.T) {
	known.Issue(t, "an informant tells of only the latest 32 versions that have left the list")
	t.Parallel()
	r := withFile(t)
	r.runOnly("41")
	backup := r.leader().Snapshot()
	later, err := store.Open(backup)
	r.must(err)
	d := store.NewDraft(&later.Config)
	for i := range 40 {
		d.EditSettings().RememberConfigs("ranker", configs.Saved{wire.ConfigKey(fmt.Sprint(i+1), "cpu"): firstFile}, nil)
	}
	d.Note("40 versions have come and gone")
	r.must(later.SaveDraft(d))
	r.restoreWith(noInformant, backup)
	r.RunFor(30 * time.Second)
	heard := func(version string) bool {
		return r.configsAfterHearing(&r.leader().state, later.Keepsake(), "ranker/"+version)[wire.ConfigKey(version, "cpu")].Has(firstFile)
	}
	r.expect(heard("40"), "the informant wasn't heard")
	r.expect(heard("1"), "the oldest version would take whichever configuration its machines then have")
}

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

func TestKnownIssueANewVersionIsFirstLoadedOnlyWithTheCatalogsStartCommand(t *testing.T) {
	known.Issue(t, "a machine that isn't shared shows its command only once it runs the version, and the first digest becomes the version's")
	judge := configs.Judge{Version: "2", Types: []catalog.Type{{Name: "cpu", Start: []string{"serve", "new"}}}}
	old := configs.Copy{Key: wire.ConfigKey("2", "cpu started"), Digest: "none-0a1b2c3d-" + wire.StartHash([]string{"serve", "old"}, "")}
	if saved := judge.Settle(nil, []configs.Report{{Copy: old, Machines: 1}}); saved[old.Key].Has(old.Digest) {
		t.Error("a machine that runs the old command answers in the new version's name")
	}
}
