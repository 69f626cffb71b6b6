package sim_test

import (
	"testing"

	"larkspur/internal/serve/policy"
	"larkspur/lab/cost"
	"larkspur/lab/long"
	"larkspur/lab/play"
	"larkspur/lab/report"
	"larkspur/lab/sim"
)

// Over half of a registrar's time here goes on what its process does besides the loop's turns. It carries about 29,000 IDs a second.
func TestRegistrarsOnSlowHostsGrantWhatTheyCanOfAFlood(t *testing.T) {
	long.Test(t)
	t.Parallel()
	options := play.Options{Scenario: readScaled(t, "testdata/full-registrars.yaml", 1), Policy: policy.Default, Dispatchers: 2}
	result := must(sim.Run(t.Context(), sim.Options{MaxKeys: fewKeys, Options: options, Hosts: sim.Hosts{Costs: cost.Fitted()}, ScoreEvery: 1000, Threads: 1}))
	for _, second := range report.New(result.Run, result.Tally, result.Facts).Series[2:] {
		if second.InTimeQPS < 25_000 {
			t.Errorf("at %v s, %.0f a second were in time", second.At, second.InTimeQPS)
		}
	}
}
