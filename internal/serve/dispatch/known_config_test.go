package dispatch_test

import (
	"fmt"
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/policy"
	"larkspur/internal/serve/worker"
	"larkspur/lab/known"
	"larkspur/lab/machine"
	"larkspur/lab/twotower"
)

func TestKnownIssueAConfigurationThatNobodyAcceptedAnswersNoCaller(t *testing.T) {
	known.Issue(t, "a machine that isn't shared serves with another digest, and only the answer's version says so")
	const scope = "1 cpu"
	r := newServers(t, 1, policy.Default, 0, &habits{fatal: new(fatality)})
	versions := []config.ModelVersion{{Version: "1", Weight: config.WholeWeight, Configs: map[string]wire.Digests{scope: "first"}}}
	r.snapshot.Models = []config.Model{{Name: twotower.Model.Name, Workload: &r.snapshot.Workload, Versions: versions}}
	r.publish()
	scoredBy, kind := map[uint64]map[string]bool{}, r.snapshot.Catalog.Types[0]
	for seat, digest := range []string{"first", "first", "changed"} {
		env := r.start(node.Worker, fmt.Sprint("cpu-", seat))
		backend := configured{cutShy{Backend: machine.NewBackend(env, kind, 1), env: env}, digest, scoredBy}
		worker.New(env, worker.Options{Type: kind.Name, Seat: seat, Membership: r.snapshot.Membership, Backend: backend, Config: wire.SoleConfig{Scope: scope, Digest: digest}})
	}
	r.world.RunFor(time.Second)
	r.offer(20, 3*time.Second, 100)
	changed := 0
	for _, digests := range scoredBy {
		if digests["changed"] {
			changed++
		}
	}
	if changed > 0 || len(scoredBy) == 0 {
		t.Errorf("the changed configuration scored %d of %d shoppers", changed, len(scoredBy))
	}
}
