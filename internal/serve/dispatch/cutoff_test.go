package dispatch_test

import (
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/cut"
)

func TestADispatcherWithoutALeaderGetsVersionsFromItsPeers(t *testing.T) {
	for name, leaderLasts := range map[string]bool{"the peer has a leader": true, "the peer has lost it since": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, map[string]int{"small": 4})
			r.nodes["a"].Cut(cut.Rule{ID: 1, Roles: []node.Role{node.Controller}})
			r.snapshot.Draining = []string{"small-0", "small-1", "small-2", "small-3"}
			r.publish()
			r.world.RunFor(100 * ms)
			if !leaderLasts {
				r.nodes["controller"].Kill()
			}
			r.world.RunFor(2 * time.Second)
			i := r.send(0, "q", 10, deadline, "a")
			r.world.RunFor(time.Second)
			if got := r.dispatchers["a"].ConfigSnapshot().Version; got != r.snapshot.Version || r.sent[i].result.Model.Name != "" {
				t.Errorf("it uses version %d of %d, and a query ended %v", got, r.snapshot.Version, r.sent[i].result.Outcome)
			}
		})
	}
}
