package dispatch_test

import (
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/policy"
	"larkspur/internal/serve/worker"
	"larkspur/lab/machine"
	"larkspur/lab/twotower"
)

// nameless is a real server whose version nobody has named.
type nameless struct{ cutShy }

func (n nameless) Start(j *worker.Job) {
	j.Naming = wire.Unnamed
	n.Backend.Start(j)
}

func TestAVersionThatNobodyNamedIsNeverClaimed(t *testing.T) {
	t.Parallel()
	r := newServers(t, 1, policy.Default, 0, &habits{fatal: new(fatality)})
	r.addBackends(map[string]int{"cpu": 1}, 0, func(env node.Env, b *machine.Backend) worker.Backend { return nameless{cutShy{Backend: b, env: env}} })
	versions := []config.ModelVersion{{Version: "1", Weight: config.WholeWeight}, {Version: "2", Tag: twotower.Model.Name + "/2"}}
	for i, v := range versions {
		r.snapshot.Models = []config.Model{{Name: twotower.Model.Name, Workload: &r.snapshot.Workload, Versions: versions[:i+1]}}
		r.publish()
		r.world.RunFor(2 * time.Second)
		r.send(0, v.Version, 20, serverDeadline, "")
		r.world.RunFor(time.Second)
		if got := r.sent[i].result; got.Outcome != wire.Predicted || got.Model.Version != wire.UnknownVersion {
			t.Errorf("with %d versions, it ended as %v by %v", i+1, got.Outcome, got.Model)
		}
	}
}
