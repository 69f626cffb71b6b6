package controller

import (
	"testing"
	"time"

	"larkspur/internal/control/rollout"
)

func TestACanaryDoesNotBakeWhileNoneOfItsMachinesServes(t *testing.T) {
	t.Parallel()
	r := ready(t, quick(40, 300))
	r.change(canaryOf("ranker/2", whole/5, time.Minute))
	r.awaitWeight("2", whole/5)
	r.cloudNode.Kill()
	for name := range r.running {
		r.frozen[name] = true
	}
	r.answered = 0
	r.RunFor(time.Minute)
	clear(r.frozen)
	r.answered = 1
	r.RunFor(30 * time.Second)
	r.expect(r.model("").Rollout.Phase == rollout.Canary, "it passed after half of its bake")
}
