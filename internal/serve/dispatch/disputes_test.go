package dispatch_test

import (
	"fmt"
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
