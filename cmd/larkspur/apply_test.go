package main

import (
	"testing"

	"larkspur/internal/base/telemetry"
	"larkspur/internal/control/manifest"
)

func TestApplyWaitsForMachinesThoughNoModelIsListed(t *testing.T) {
	for rated, want := range map[float64]bool{0: false, 10: true} {
		if got, _ := (progress{}).settled(telemetry.Status{BudgetUSD: 1, RatedQPS: rated}); got != want {
			t.Errorf("at a rating of %v, settled is %v", rated, got)
		}
	}
}

func TestDiffDoesNotAgreeWhileAStartCommandIsPending(t *testing.T) {
	start := manifest.Difference{Field: "catalog.types.cpu.start"}
	if got := diffExit(&manifest.Report{Pending: []manifest.Difference{start}}); got != exitPending || !isOfServer(start) {
		t.Errorf("it exits with %d", got)
	}
}
