package sim_test

import (
	"math"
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

// playCharged plays a small peak on one dispatcher, at a steady rate.
func playCharged(t *testing.T, protocol catalog.Protocol, qps float64, end time.Duration, hosts sim.Hosts, events ...scenario.Event) (*report.Result, *sim.Result) {
	t.Helper()
	s := readScaled(t, "peak", 0.01)
	s.SetProtocol(protocol)
	s.Dispatchers, s.Events, s.Load = 1, events, play.EndAt(scenario.Load{{QPS: qps}}, end)
	options := play.Options{Scenario: s, Policy: policy.Default, Dispatchers: 1}
	result := must(sim.Run(t.Context(), sim.Options{MaxKeys: fewKeys, Options: options, Hosts: hosts, ScoreEvery: 50, Threads: 1}))
	r := report.New(result.Run, result.Tally, result.Facts)
	r.Bench = result.Report()
	return r, result
}

func TestAChargedRunReportsThePriceOfItsWork(t *testing.T) {
	t.Parallel()
	const qps = 2000
	table := cost.Fitted()
	for _, protocol := range []catalog.Protocol{catalog.Native, catalog.GRPC} {
		var cores [2]float64
		for i, tls := range []bool{false, true} {
			r, _ := playCharged(t, protocol, qps, time.Second, sim.Hosts{Costs: table, TLS: tls})
			d, want := r.Roles[string(node.Dispatcher)], 0.0
			main, fronts := table.Prices(cost.Dispatcher, protocol, tls), table.Prices(cost.Gateway, protocol, tls)
			for item := range cost.Items {
				want += (d.Work[item]*main[item] + d.FrontWork[item]*fronts[item]) / 1e9
			}
			if r.InTimeShare < 0.99 || want < 0.05 || math.Abs(r.DispatcherCores/want-1) > 0.02 {
				t.Errorf("%v: %.4f in time, on %v cores, for work that costs %.3f", protocol, r.InTimeShare, r.DispatcherCores, want)
			}
			// Each query arrives once, as a frame or as a call. Hollow rows count with their full size.
			if arrivals := d.Work[cost.Query] + d.Work[cost.Call]; math.Abs(arrivals/qps-1) > 0.1 || d.Work[cost.Part] < 0.9*qps || d.Work[cost.Byte] < 2000*qps {
				t.Errorf("%v: the dispatcher's work was %v", protocol, d.Work)
			}
			cores[i] = r.DispatcherCores
		}
		if cores[1] <= cores[0] {
			t.Errorf("%v: %v cores in the clear, and %v with TLS", protocol, cores[0], cores[1])
		}
	}
}

func TestADispatcherAnswersNoMoreThanItsCoresCarry(t *testing.T) {
	long.Test(t)
	t.Parallel()
	if free, _ := playCharged(t, catalog.GRPC, 2500, 2*time.Second, sim.Hosts{}); free.InTimeShare < 0.99 || free.Bench != nil {
		t.Errorf("with free CPU, %.4f was in time, on %v", free.InTimeShare, free.Bench)
	}
	slow := scenario.Event{SlowHost: &scenario.SlowHost{Victims: scenario.Victims{Role: node.Dispatcher, Count: 1}, Factor: 15, For: time.Minute}}
	one, _ := playCharged(t, catalog.GRPC, 2500, 2*time.Second, sim.Hosts{Costs: cost.Fitted(), DispatcherCores: 1}, slow)
	four, _ := playCharged(t, catalog.GRPC, 2500, 2*time.Second, sim.Hosts{Costs: cost.Fitted(), DispatcherCores: 4}, slow)
	if one.InTimeShare > 0.9 || one.DispatcherCores < 0.9 || one.DispatcherCores > 1.02 || four.DispatcherCores < 1.1 {
		t.Errorf("one core had %.4f in time on %v, and four used %v", one.InTimeShare, one.DispatcherCores, four.DispatcherCores)
	}
}

func TestASlowHostMissesDeadlinesOnlyWhileItLasts(t *testing.T) {
	long.Test(t)
	t.Parallel()
	slow := &scenario.SlowHost{Victims: scenario.Victims{Role: node.Dispatcher, Count: 1}, Factor: 40, For: 2 * time.Second}
	r, result := playCharged(t, catalog.Native, 2000, 10*time.Second, sim.Hosts{Costs: cost.Fitted()}, scenario.Event{At: time.Second, SlowHost: slow})
	if before, during, after := r.Series[0].InTimeShare, r.Series[2].InTimeShare, r.Series[9].InTimeShare; before < 0.9 || during > 0.5 || after < 0.99 {
		t.Errorf("%.3f was in time before it, %.3f during it and %.3f after it", before, during, after)
	}
	faults := result.Facts.Faults
	if len(faults) != 1 || faults[0].Kind != "slow_host" || faults[0].Factor != 40 || faults[0].Until-faults[0].At != slow.For || r.SecondsExcused < 9 {
		t.Errorf("the record has %+v, and %v s were excused", faults, r.SecondsExcused)
	}
}
