package sim_test

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/policy"
	"larkspur/lab/cost"
	"larkspur/lab/long"
	"larkspur/lab/play"
	"larkspur/lab/report"
	"larkspur/lab/scenario"
	"larkspur/lab/sim"
)

// The dispatchers' loops are about half busy, which at the rating calls for the longest batches.
func TestSpareMachinesBuyShortBatchesWhileALoopIsOnlyHalfBusy(t *testing.T) {
	long.Test(t)
	t.Parallel()
	s := readScaled(t, "peak", 0.05)
	s.SetProtocol(catalog.GRPC)
	slow := &scenario.SlowHost{Victims: scenario.Victims{Role: node.Dispatcher, Count: 2}, Factor: 3, For: time.Minute}
	s.Dispatchers, s.Events, s.Load = 2, []scenario.Event{{SlowHost: slow}}, play.EndAt(scenario.Load{{QPS: s.DemandQPS / 1.25}}, 5*time.Second)
	options := play.Options{Scenario: s, Policy: policy.Default, Dispatchers: 2}
	result := must(sim.Run(t.Context(), sim.Options{Options: options, Hosts: sim.Hosts{Costs: cost.Fitted()}, ScoreEvery: 1000, Threads: 1}))
	r := report.New(result.Run, result.Tally, result.Facts)
	if last := r.Series[4]; last.P50 > 42 || last.InTimeShare < 0.999 {
		t.Errorf("the median was %.0f ms, and %.4f were in time", last.P50, last.InTimeShare)
	}
}
