package sim_test

import (
	"testing"
	"time"

	"larkspur/internal/serve/policy"
	"larkspur/lab/cost"
	"larkspur/lab/long"
	"larkspur/lab/play"
	"larkspur/lab/report"
	"larkspur/lab/scenario"
	"larkspur/lab/sim"
)

// The shared machines have time to spare, so by their own load every query would go at once, and in several brief batches.
// The dispatcher would then answer three quarters of them.
func TestAFullDispatcherOfSharedMachinesSendsFewerBatchesThanQueries(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const offered = 5500
	s := readScaled(t, "../../scenarios/extra/market-one-zone.yaml", 0.1)
	s.Dispatchers, s.Load = 1, play.EndAt(scenario.Load{{QPS: offered}}, 2*time.Second)
	options := play.Options{Scenario: s, Policy: policy.Default, Dispatchers: 1}
	hosts := sim.Hosts{Costs: cost.Fitted(), DispatcherCores: 1, Speed: 0.5}
	result := must(sim.Run(t.Context(), sim.Options{Options: options, Hosts: hosts, ScoreEvery: 1000, Threads: 1}))
	last, batches := report.New(result.Run, result.Tally, result.Facts).Series[1], result.Report().Roles["dispatcher"].Work[cost.Batch]
	if last.InTimeShare < 0.9 || batches > offered {
		t.Errorf("%.3f were in time in the last second, and there were %.0f batches a second", last.InTimeShare, batches)
	}
}
