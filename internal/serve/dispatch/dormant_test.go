package dispatch_test

import (
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/config"
)

// A gateway says "not found" for it, which spends no ID and invites no retry.
func TestAQueryThatNamesADormantVersionIsInvalidUnlessAMachineRunsIt(t *testing.T) {
	t.Parallel()
	r := newListedRig(t)
	r.snapshot.Models = slices.Clone(r.snapshot.Models)
	ranker := &r.snapshot.Models[0]
	ranker.Versions = []config.ModelVersion{
		{Version: "1", Tag: "ranker/1", Weight: config.WholeWeight},
		{Version: "2", Tag: "ranker/2", Dormant: true},
		{Version: "old", Tag: "ranker/old", Dormant: true},
		{Version: "booting", Tag: "ranker/booting"},
	}
	r.publish()
	r.world.RunFor(2 * time.Second)
	for _, c := range [][2]string{{"old", "invalid"}, {"never", "invalid"}, {"booting", "overloaded"}, {"2", "ranker/2"}} {
		for _, cell := range []string{"a", "b"} {
			if got := r.outcomes("ranker", c[0], cell); countOf(got, c[1]) != len(got) {
				t.Errorf("version %s gave %v at %s, want %s", c[0], slices.Compact(got), cell, c[1])
			}
		}
	}
}
