package dispatch_test

import (
	"testing"

	"larkspur/internal/base/config"
)

func TestASummaryCountsEachScannedAnswerOfAModelWithTwoVersions(t *testing.T) {
	t.Parallel()
	r := newRealModels(t, func(s *config.Snapshot) {
		versions := []config.ModelVersion{{Version: "1", Weight: config.WholeWeight}, {Version: "2", Tag: "shop/2"}}
		s.Models = []config.Model{{Name: "shop", Workload: &s.Workload, Versions: versions}}
	}, "shop")
	r.stream(40, "shop", "", "")
	r.world.RunFor(900 * ms)
	var all config.VersionUsage
	for _, u := range r.summaries["a"].Versions {
		all.Add(&u)
	}
	if all.InTime == 0 || all.Scanned != all.InTime {
		t.Errorf("of %d answers, %d were scanned", all.InTime, all.Scanned)
	}
}
