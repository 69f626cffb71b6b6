package sim_test

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/plan"
	"larkspur/internal/serve/policy"
	"larkspur/lab/cost"
	"larkspur/lab/long"
	"larkspur/lab/play"
	"larkspur/lab/report"
	"larkspur/lab/scenario"
	"larkspur/lab/sim"
)

// playPlanned plays a scenario on the dispatchers that its plan has, and charges each loop for its CPU.
func playPlanned(t *testing.T, s *scenario.Scenario) *report.Result {
	t.Helper()
	options := play.Options{Scenario: s, Policy: policy.Default, Dispatchers: must(s.Plan(policy.Default)).Dispatchers}
	result := must(sim.Run(t.Context(), sim.Options{MaxKeys: fewKeys, Options: options, Hosts: sim.Hosts{Costs: cost.Fitted()}, ScoreEvery: 500, Threads: 1}))
	r := report.New(result.Run, result.Tally, result.Facts)
	r.Bench = result.Report()
	return r
}

// The host is slow from the start, so that a load which is cheap to simulate keeps it busy enough to measure itself.
func TestADispatcherWhoseHostIsTwiceAsSlowIsRatedForHalf(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := playPlanned(t, readScaled(t, "testdata/cases/slow-dispatcher.yaml", 1))
	before, slowed, after := ratedAt(r, 8), ratedAt(r, 18), ratedAt(r, 28)
	t.Logf("rated for %.0f, %.0f and %.0f", before, slowed, after)
	if slowed < 0.3*before || slowed > 0.6*before || after < 0.8*before || r.InTimeShare < 0.99 {
		t.Errorf("it is rated for %.0f, then %.0f, and then %.0f, with %.4f in time", before, slowed, after, r.InTimeShare)
	}
}

func TestThePlannedCoresCoverWhatTheProcessesUse(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, protocol := range []catalog.Protocol{catalog.Native, catalog.GRPC, catalog.REST} {
		s := readScaled(t, "peak", 0.01)
		s.SetProtocol(protocol)
		s.Load = play.EndAt(scenario.Load{{Rated: 3}}, 2*time.Second)
		r, cores := playPlanned(t, s), plan.CoresFor(s.Request(policy.Default), must(s.Plan(policy.Default)))
		for role, each := range map[node.Role]float64{node.Dispatcher: cores.Dispatcher, node.Registrar: cores.Quorum} {
			if used := r.Roles[string(role)]; used.Cores > each*float64(used.Processes) || used.Cores < each*float64(used.Processes)/5 {
				t.Errorf("by %v, a flood takes %.2f cores of %d %ss, which are planned for %v each", protocol, used.Cores, used.Processes, role, each)
			}
		}
	}
}
