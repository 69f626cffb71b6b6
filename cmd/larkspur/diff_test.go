package main

import (
	"testing"

	"larkspur/internal/control/manifest"
)

func TestDiffHasAnExitCodeForTheLeadersRollback(t *testing.T) {
	some, rolledBack := make([]manifest.Difference, 1), []string{"search/v2"}
	for want, report := range map[int]manifest.Report{
		0: {},
		2: {Changed: some, Kept: some, RolledBack: rolledBack},
		4: {Kept: some, RolledBack: rolledBack}, // an operator's rollback
		5: {RolledBack: rolledBack},
	} {
		if got := diffExit(&report); got != want {
			t.Errorf("%+v gives %d, and not %d", report, got, want)
		}
	}
}
