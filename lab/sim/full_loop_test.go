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
	r := report.New(result.Run, result.Tally, result.Facts)
	r.Bench = result.Report()
	return r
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

func TestAGoClientKeepsBackTheRowsOfAFlood(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const flood, rowBytes = 70_000, 4 * 244
	r := playOnSlowCores(t, catalog.Native, 1, play.EndAt(scenario.Load{{QPS: flood}}, 2*time.Second))
	// An answered query's rows pass the dispatcher twice, and so do its scores.
	answered := float64(r.InTime+r.Late) / 2
	perRefusal := (r.Roles[string(node.Dispatcher)].Work[cost.Byte] - answered*4*rowBytes) / (flood - answered)
	if perRefusal > rowBytes*3/4 || answered < 17_000 || r.Overloaded+r.InTime < r.Offered*95/100 {
		t.Errorf("%.0f a second were answered, and %d of %d refused, for %.0f bytes each", answered, r.Overloaded, r.Offered, perRefusal)
	}
}

// The pool is nearly full, so the others need the slow one's machines.
func TestASlowDispatcherLeavesIfTheOthersHaveRoom(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, c := range []struct {
		protocol catalog.Protocol
		factor   float64
	}{{catalog.Native, 8}, {catalog.GRPC, 8}, {catalog.GRPC, 20}} {
		s := readScaled(t, "peak", 0.05)
		s.SetProtocol(c.protocol)
		slow := &scenario.SlowHost{Victims: scenario.Victims{Role: node.Dispatcher, Count: 1}, Factor: c.factor, For: time.Minute}
		s.Dispatchers, s.Events = 3, []scenario.Event{{At: time.Second, SlowHost: slow}}
		s.Load = play.EndAt(scenario.Load{{QPS: 13_500}}, 7*time.Second)
		options := play.Options{Scenario: s, Policy: policy.Default, Dispatchers: 3}
		result := must(sim.Run(t.Context(), sim.Options{Options: options, Hosts: sim.Hosts{Costs: cost.Fitted(), DispatcherCores: 2}, ScoreEvery: 1000, Threads: 1}))
		for _, second := range report.New(result.Run, result.Tally, result.Facts).Series[4:] {
			if second.InTimeShare < 0.99 {
				t.Errorf("%v, %v times as slow: at %v s, %.3f were in time", c.protocol, c.factor, second.At, second.InTimeShare)
			}
		}
	}
}

// Two thirds were in time while the gate allowed the flood its least turn. Most of the rest are lost as the flood begins.
func TestAStockFloodOnASlowHostLeavesAQuietTenantItsAnswers(t *testing.T) {
	long.Test(t)
	t.Parallel()
	options := play.Options{Scenario: readScaled(t, "testdata/slow-host-stock-flood.yaml", 1), Policy: policy.Default, Dispatchers: 1}
	result := must(sim.Run(t.Context(), sim.Options{Options: options, Hosts: sim.Hosts{Costs: cost.Fitted(), DispatcherCores: 1}, ScoreEvery: 1000, Threads: 1}))
	if web := report.New(result.Run, result.Tally, result.Facts).Tenants["web"]; web.InTimeShare < 0.95 {
		t.Errorf("%.3f of the quiet tenant's queries were in time", web.InTimeShare)
	}
}

func playPastTheCPU(t *testing.T) *report.Result {
	t.Helper()
	options := play.Options{Scenario: readScaled(t, "testdata/past-the-cpu.yaml", 1), Policy: policy.Default, Dispatchers: 1}
	hosts := sim.Hosts{Costs: cost.Fitted(), DispatcherCores: 1, Speed: 1}
	result := must(sim.Run(t.Context(), sim.Options{MaxKeys: fewKeys, Options: options, Hosts: hosts, ScoreEvery: 1000, Threads: 1}))
	return report.New(result.Run, result.Tally, result.Facts)
}

// Its 250 clients have two deadlines, so most of its time goes on reading and writing their connections.
func TestADispatcherOfLargeListsAnswersNoFewerPastItsLimit(t *testing.T) {
	t.Parallel()
	series := playPastTheCPU(t).Series
	inTime := func(from, until float64) float64 {
		sum, n := 0.0, 0.0
		for _, p := range series {
			if p.At > from && p.At <= until {
				sum, n = sum+p.InTimeQPS, n+1
			}
		}
		return sum / n
	}
	if under, past := inTime(0, 1.5), inTime(3.5, 5.5); past < under {
		t.Errorf("%.0f queries a second were in time under its limit, and %.0f past it", under, past)
	}
}
