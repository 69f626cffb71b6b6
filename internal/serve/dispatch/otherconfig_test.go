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

func TestAMachineWithAnotherConfigurationSharesNoQueryAndNamesNoVersion(t *testing.T) {
	t.Parallel()
	// The controllers save the digest before the machines join, within their wait, after it, or never.
	for _, saveAt := range []time.Duration{0, 2 * time.Second, 7 * time.Second, node.Never} {
		const scope = "1 cpu"
		r := newServers(t, 1, policy.Default, 0, &habits{fatal: new(fatality)})
		scoredBy, kind := map[uint64]map[string]bool{}, r.snapshot.Catalog.Types[0]
		join := func() {
			for seat, digest := range []string{"first", "first", "changed", "changed"} {
				env := r.start(node.Worker, fmt.Sprint("cpu-", seat))
				backend := configured{cutShy{Backend: machine.NewBackend(env, kind, 1), env: env}, digest, scoredBy}
				o := worker.Options{Type: kind.Name, Seat: seat, Membership: r.snapshot.Membership, Backend: backend}
				o.Config = wire.SoleConfig{Scope: scope, Digest: digest}
				worker.New(env, o)
			}
		}
		save := func() {
			versions := []config.ModelVersion{{Version: "1", Weight: config.WholeWeight, Configs: map[string]wire.Digests{scope: "first"}}}
			r.snapshot.Models = []config.Model{{Name: twotower.Model.Name, Workload: &r.snapshot.Workload, Versions: versions}}
			r.publish()
		}
		// ask checks some seconds of queries. first is the name that the answers of the first configuration must have.
		ask := func(span time.Duration, first string) {
			clear(scoredBy)
			earlier := len(r.sent)
			r.offer(20, span, 1500)
			answers, want := map[string]int{}, map[string]int{}
			for _, s := range r.sent[earlier:] {
				answers[s.result.Model.Version]++
			}
			for shopper, digests := range scoredBy {
				if len(digests) > 1 {
					t.Fatalf("with a save after %v, both configurations scored shopper %d", saveAt, shopper)
				}
				want[map[bool]string{true: first, false: wire.UnknownVersion}[digests["first"]]]++
			}
			if want[first] == 0 || want[wire.UnknownVersion] == 0 || answers["1"] != want["1"] || answers[wire.UnknownVersion] != want[wire.UnknownVersion] {
				t.Errorf("with a save after %v, the answers name %v, and should name %v", saveAt, answers, want)
			}
		}
		if saveAt == 0 {
			save()
		}
		join()
		if saveAt > 0 {
			r.offer(20, time.Second, 1500)
			if len(scoredBy) > 0 {
				t.Fatal("a machine served before its version had a configuration")
			}
		}
		if saveAt > 5*time.Second {
			r.world.RunFor(6 * time.Second)
			ask(time.Second, wire.UnknownVersion)
		}
		if saveAt != node.Never {
			save()
			r.world.RunFor(time.Second)
			ask(3*time.Second, "1")
		}
	}
}
