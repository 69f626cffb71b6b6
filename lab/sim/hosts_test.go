package sim_test

import (
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/cost"
	"larkspur/lab/long"
	"larkspur/lab/play"
	"larkspur/lab/scenario"
	"larkspur/lab/sim"
)

// flatPricedHosts charges every role alike, by prices that never change. Cases whose loads were chosen to sit just past a host's
// limit use it, since fitting the table again would move that limit. Only 85% of each core is usable.
func flatPricedHosts(count, cores int, speed float64) sim.Hosts {
	costs := map[string]cost.Prices{
		cost.AnyLoop:        {cost.Turn: 25_000, cost.Read: 2500, cost.Write: 10_000, cost.Frame: 1500},
		string(cost.Worker): {cost.Turn: 18_000},
	}
	return sim.Hosts{Costs: &cost.Table{Layers: costs}, Count: count, Cores: cores, Speed: 0.85 * speed}
}

// playOnHosts plays the first seconds of a small peak.
func playOnHosts(t *testing.T, hosts sim.Hosts, threads int) (r *sim.Result, inTime, cores float64) {
	t.Helper()
	s, err := scenario.ReadScaled("peak", 0.02)
	if err != nil {
		t.Fatal(err)
	}
	s.Load = play.EndAt(s.Load, 3*time.Second)
	played := play.Options{Scenario: s, Policy: "pack", Dispatchers: 2}
	r, err = sim.Run(t.Context(), sim.Options{MaxKeys: fewKeys, Options: played, ScoreEvery: 50, Hosts: hosts, Threads: threads})
	if err != nil {
		t.Fatal(err)
	}
	for _, busy := range r.Cores {
		cores += busy
	}
	return r, float64(r.Tally.Totals.InTime) / float64(r.Tally.Totals.Offered), cores
}

func TestHostsWithCoresToSpareLoseNothingAndRepeat(t *testing.T) {
	t.Parallel()
	hosts := flatPricedHosts(3, 2, 1)
	r, inTime, _ := playOnHosts(t, hosts, 1)
	if inTime < 0.99 || r.Cores[node.Dispatcher] <= 0 || r.Cores[node.Worker] <= 0 {
		t.Errorf("%.4f in time, on %v", inTime, r.Cores)
	}
	if again, _, _ := playOnHosts(t, hosts, 3); again.Turns != r.Turns {
		t.Errorf("one run took %d turns, and another %d", r.Turns, again.Turns)
	}
}

func TestAHostGivesNoMoreThanItsCores(t *testing.T) {
	long.Test(t)
	t.Parallel()
	if _, inTime, cores := playOnHosts(t, flatPricedHosts(1, 1, 0.1), 1); inTime > 0.9 || cores > 1 {
		t.Errorf("%.4f in time, on %.2f cores", inTime, cores)
	}
}
