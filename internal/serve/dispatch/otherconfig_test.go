package dispatch_test

import (
	"fmt"
	"maps"
	"slices"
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

// configured is a real server that notes its configuration for each shopper that it scores.
type configured struct {
	cutShy
	digest   string
	scoredBy map[uint64]map[string]bool
}

func (c configured) Start(j *worker.Job) {
	for _, part := range j.Parts {
		if c.scoredBy[part.Shopper] == nil {
			c.scoredBy[part.Shopper] = map[string]bool{}
		}
		c.scoredBy[part.Shopper][c.digest] = true
	}
	c.Backend.Start(j)
}

func TestAConfigurationThatNobodyAcceptedAnswersNoCaller(t *testing.T) {
	t.Parallel()
	// The controllers save the digest before the machines join, soon after, much later, or never.
	for _, saveAt := range []time.Duration{0, 2 * time.Second, 7 * time.Second, node.Never} {
		const scope = "1 cpu"
		r := newServers(t, 1, policy.Default, 0, &habits{fatal: new(fatality)})
		scoredBy, kind := map[uint64]map[string]bool{}, r.snapshot.Catalog.Types[0]
		save := func(digests wire.Digests) {
			versions := []config.ModelVersion{{Version: "1", Weight: config.WholeWeight, Configs: map[string]wire.Digests{scope: digests}}}
			r.snapshot.Models = []config.Model{{Name: twotower.Model.Name, Workload: &r.snapshot.Workload, Versions: versions}}
			r.publish()
		}
		// expect offers queries, which just these configurations must score, in the version's name.
		expect := func(span time.Duration, want ...string) {
			clear(scoredBy)
			earlier, scorers, named := len(r.sent), map[string]bool{}, 0
			r.offer(20, span, 1500)
			for _, digests := range scoredBy {
				maps.Copy(scorers, digests)
			}
			for _, s := range r.sent[earlier:] {
				if s.result.Model.Version == "1" {
					named++
				}
			}
			if got := slices.Sorted(maps.Keys(scorers)); !slices.Equal(got, want) || named != len(scoredBy) {
				t.Errorf("with a save after %v, %q scored %d queries, and %d answers name the version; want %q", saveAt, got, len(scoredBy), named, want)
			}
		}
		if saveAt == 0 {
			save("first")
		}
		for seat, digest := range []string{"first", "first", "changed", "changed"} {
			env := r.start(node.Worker, fmt.Sprint("cpu-", seat))
			backend := configured{cutShy{Backend: machine.NewBackend(env, kind, 1), env: env}, digest, scoredBy}
			o := worker.Options{Type: kind.Name, Seat: seat, Membership: r.snapshot.Membership, Backend: backend}
			o.Config = wire.SoleConfig{Scope: scope, Digest: digest}
			worker.New(env, o)
		}
		if saveAt > 0 {
			expect(min(saveAt, 10*time.Second))
		}
		if saveAt != node.Never {
			save("first")
			r.world.RunFor(time.Second)
			expect(3*time.Second, "first")
			save("changed first")
			r.world.RunFor(time.Second)
			expect(3*time.Second, "changed", "first")
		}
	}
}
