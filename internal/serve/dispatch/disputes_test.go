package dispatch_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/worker"
	"larkspur/lab/machine"
	"larkspur/lab/twotower"
)

func TestAVersionIsNamedOnlyWhileItsMachinesInEveryCellAgree(t *testing.T) {
	t.Parallel()
	for cells := 1; cells <= 2; cells++ {
		c := newCourt(t, 1, cells, 0, func(int, uint64) wire.BatchEnd { return wire.Scored })
		add := func(seat int, score float64) {
			env := c.start(node.Worker, fmt.Sprint("cpu-", seat))
			worker.New(env, worker.Options{
				Type: "cpu", Seat: seat, Membership: c.snapshot.Membership, Fingerprint: &wire.Fingerprint{Outputs: map[string][]float64{"scores": {score}}},
				Backend: judge{cutShy{Backend: machine.NewBackend(env, c.snapshot.Catalog.Types[0], 1), env: env}, c, seat},
			})
		}
		expect := func(when, want string) {
			c.world.RunFor(3 * time.Second)
			first := len(c.sent)
			c.offer(40, 12*time.Second, 20)
			for _, s := range c.sent[first:] {
				if got := s.result.Model.Version; got != want {
					t.Fatalf("%d cells, %s: an answer of %s names %q", cells, when, s.result.Dispatcher, got)
				}
			}
		}
		add(0, 1)
		add(1, 1.0001)
		expect("with machines that round differently", twotower.Model.Version)
		add(2, 1.01)
		expect("with other weights", wire.UnknownVersion)
		c.nodes["cpu-2"].Kill()
		expect("once those have gone", twotower.Model.Version)
	}
}

// sure is a machine whose server names its version. With a score of 0 its surveys fail.
type sure struct {
	judge
	score   float64
	surveys *int
}

func (s sure) Survey(_ wire.Model, done func(wire.Fingerprint)) {
	*s.surveys++
	if s.score != 0 {
		done(wire.Fingerprint{Outputs: map[string][]float64{"scores": {s.score}}})
	}
}

func TestAMachineLosesANameThatASureOneInAnyCellContradicts(t *testing.T) {
	t.Parallel()
	for cells := 1; cells <= 2; cells++ {
		c, surveys := newCourt(t, 1, cells, 0, func(int, uint64) wire.BatchEnd { return wire.Scored }), 0
		add := func(seat int, score float64, isSure bool) {
			env := c.start(node.Worker, fmt.Sprint("cpu-", seat))
			backend := judge{cutShy{Backend: machine.NewBackend(env, c.snapshot.Catalog.Types[0], 1), env: env}, c, seat}
			o := worker.Options{Type: "cpu", Seat: seat, Membership: c.snapshot.Membership, Backend: sure{backend, score, &surveys}}
			if !isSure {
				o.Fingerprint = &wire.Fingerprint{Outputs: map[string][]float64{"scores": {score}}}
			}
			worker.New(env, o)
			c.world.RunFor(time.Second)
		}
		expect := func(when string, wantSurveys int, want ...string) {
			c.world.RunFor(4 * time.Second)
			first, got := len(c.sent), map[string]bool{}
			c.offer(200, 12*time.Second, 20)
			for _, s := range c.sent[first:] {
				got[s.result.Model.Version] = true
			}
			if names := slices.Sorted(maps.Keys(got)); !slices.Equal(names, want) || surveys != wantSurveys {
				t.Fatalf("%d cells, %s: the answers name %q, after %d surveys", cells, when, names, surveys)
			}
		}
		add(0, 0, true)
		add(2, 1, true)
		add(4, 1, true)
		expect("while all are sure", 0, twotower.Model.Version)
		add(1, 1.0001, false)
		expect("with equal weights", 2, twotower.Model.Version)
		add(3, 1.01, false)
		expect("with other weights too", 2, wire.UnknownVersion, twotower.Model.Version)
		for _, name := range []string{"cpu-0", "cpu-2", "cpu-4"} {
			c.nodes[name].Kill()
		}
		expect("once the sure ones have gone", 2, wire.UnknownVersion, twotower.Model.Version)
		c.nodes["cpu-1"].Kill()
		expect("with only the other weights", 2, wire.UnknownVersion)
	}
}
