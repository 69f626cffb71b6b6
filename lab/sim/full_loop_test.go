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

// playOnSlowCores plays a pool that is larger than its dispatchers can feed. Each has one core of half the usual speed.
func playOnSlowCores(t *testing.T, protocol catalog.Protocol, dispatchers int, load scenario.Load, events ...scenario.Event) *report.Result {
	t.Helper()
	s := readScaled(t, "peak", 0.12)
	s.SetProtocol(protocol)
	s.Dispatchers, s.Events, s.Load = dispatchers, events, load
	options := play.Options{Scenario: s, Policy: policy.Default, Dispatchers: dispatchers}
	hosts := sim.Hosts{Costs: cost.Fitted(), DispatcherCores: 1, Speed: 0.5}
	result := must(sim.Run(t.Context(), sim.Options{Options: options, Hosts: hosts, ScoreEvery: 1000, Threads: 1}))
	return report.New(result.Run, result.Tally, result.Facts)
}

func TestAFullLoopKeepsItsGoodputAndIsBackWithinASecond(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const s = time.Second
	for protocol, limit := range map[catalog.Protocol]float64{catalog.GRPC: 14_000, catalog.Native: 28_000} {
		calm, flood := 0.7*limit, 1.5*limit
		r := playOnSlowCores(t, protocol, 1, scenario.Load{{QPS: flood}, {At: 3 * s, QPS: flood}, {At: 3 * s, QPS: calm}, {At: 5 * s, QPS: calm}})
		if during, after := r.Series[2].InTimeQPS, r.Series[4].InTimeShare; during < 0.85*limit || after < 0.99 {
			t.Errorf("%v: %.0f a second were in time in the flood, and %.3f of them after it", protocol, during, after)
		}
	}
}

// An equal split would be more than the slow one carries.
func TestCallersFollowTheCPUOfAHostThatTurnsSlow(t *testing.T) {
	long.Test(t)
	t.Parallel()
	slow := &scenario.SlowHost{Victims: scenario.Victims{Role: node.Dispatcher, Count: 1}, Factor: 3, For: time.Minute}
	r := playOnSlowCores(t, catalog.Native, 2, play.EndAt(scenario.Load{{QPS: 19_000}}, 7*time.Second), scenario.Event{At: time.Second, SlowHost: slow})
	for _, second := range r.Series[5:] {
		if second.InTimeShare < 0.99 {
			t.Errorf("at %v s, %.3f were in time", second.At, second.InTimeShare)
		}
	}
}
