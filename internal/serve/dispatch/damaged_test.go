package dispatch_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
	"larkspur/internal/serve/worker"
	"larkspur/lab/long"
	"larkspur/lab/machine"
)

// An idle cell must take a sound query once a worker and a client that sent and read damaged frames have gone.
func TestDamagedFramesLeaveNoCellRefusing(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for seed := range uint64(100) {
		r := newRig(t, map[string]int{"mid": 2})
		kind := *r.snapshot.Catalog.Type("mid")
		random := rand.New(rand.NewPCG(seed, 4))
		env := &garbler{Env: r.start(node.Worker, "damaged"), random: random, oneIn: 20}
		env.EachTurn(env.flush)
		worker.New(env, worker.Options{Type: kind.Name, Seat: 2, Membership: r.snapshot.Membership, Backend: machine.NewBackend(env, kind, 1)})
		client := &garbler{Env: r.start([]node.Role{node.Client, node.Dispatcher}[seed%2], "damaged client"), random: random, oneIn: 10}
		client.EachTurn(client.flush)
		router := route.New(client, route.Options{Seeds: []string{r.dispatchers["a"].Addr()}, Done: func(*route.Result) {}})
		sending := node.Every(client, 2*ms, func() {
			q, err := route.Pack(fmt.Sprint(client.Now()), 1, make([]uint64, 5), nil, deadline)
			must(t, err)
			q.Due = client.Now()
			router.Send(&q)
		})
		r.world.RunFor(5 * time.Second)
		sending.Set(node.Never)
		r.nodes["damaged"].Kill()
		r.world.RunFor(2 * time.Second)
		i := r.send(0, "sound", 20, deadline, "")
		r.world.RunFor(time.Second)
		if got := r.sent[i].result; got.Outcome != wire.Predicted {
			t.Errorf("seed %d: afterwards a query ends as %v: %s", seed, got.Outcome, got.Body)
		}
	}
}
