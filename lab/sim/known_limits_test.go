package sim_test

import (
	"testing"

	"larkspur/lab/known"
	"larkspur/lab/sim"
)

func TestKnownIssueDispatchersThatReadJSONAreRatedNearTheirLimit(t *testing.T) {
	known.Issue(t, "the plan only estimates what a byte of JSON costs, and the checker's limit for a dispatcher leaves bytes out")
	keepsEveryPromiseOnSeeds(t, "testdata/known/two-json-dispatchers.yaml", 1, sim.Hosts{})
}

// The simulator's links never fill, so it shows what a dispatcher sends before it has seen that.
func TestKnownIssueAMachineIsSentNoMoreThanItsListedNetworkCarries(t *testing.T) {
	known.Issue(t, "only the planner reads network_gbit_s")
	s := readScaled(t, "testdata/known/narrow-link.yaml", 1)
	box := &s.Catalog.Types[0]
	box.Network = 0.004
	r := playFrom(t, s, 0)
	const machines, seconds = 4, 5
	sent := r.InTimeShare * float64(r.Offered) * s.Catalog.QueryBytes(s.Workload.MeanSize()) / machines / seconds
	if sent > box.Network.BytesPerSecond() {
		t.Errorf("each machine was sent %.0f bytes a second, and its link carries %.0f", sent, box.Network.BytesPerSecond())
	}
}

func TestKnownIssueAPoolOfNoisyMachinesIsRatedNearItsLimit(t *testing.T) {
	known.Issue(t, "their batches must leave much of the deadline for noise, which the limit doesn't allow for")
	keepsEveryPromiseOnSeeds(t, "testdata/known/noisy-machines.yaml", 1, sim.Hosts{})
}
