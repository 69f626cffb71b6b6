package sim_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/policy"
	"larkspur/lab/long"
	"larkspur/lab/play"
	"larkspur/lab/record"
	"larkspur/lab/report"
	"larkspur/lab/sim"
)

// refusals is how long each took.
type refusals []time.Duration

func (r *refusals) Add(q *record.Query) {
	if q.Outcome == wire.Overloaded {
		*r = append(*r, q.Took)
	}
}

// A refusal has 15 ms here. Real hosts add stalls of a few milliseconds, which simulated cores don't, so a third must be left.
func TestBusyDispatchersRefuseWithTimeToSpare(t *testing.T) {
	long.Test(t)
	t.Parallel()
	options := play.Options{Scenario: readScaled(t, "testdata/cases/threefold-step.yaml", 1), Policy: policy.Default, Dispatchers: 2, Folder: t.TempDir()}
	hosts := flatPricedHosts(1, 8, 0.65)
	result := must(sim.Run(t.Context(), sim.Options{Options: options, RatedQPS: 37_500, Hosts: hosts, ScoreEvery: 200, Threads: 1}))
	wantNoViolation(t, report.New(result.Run, result.Tally, result.Facts))
	var file bytes.Buffer
	if err := result.WriteRecord(&file); err != nil {
		t.Fatal(err)
	}
	var took refusals
	must(must(record.NewReader(&file)).Read(&took))
	slices.Sort(took)
	if took[len(took)*99/100] > 10*time.Millisecond {
		t.Errorf("1%% of the refusals took %v or more", took[len(took)*99/100])
	}
}
