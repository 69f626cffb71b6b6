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

// absurdClient reports one round trip, and sends queries that are due at times all over the clock's range.
type absurdClient struct {
	env       node.Env
	roundTrip time.Duration
}

func (a absurdClient) Opened(c node.Conn) {
	(&wire.Ping{Now: a.env.Now(), RoundTrip: a.roundTrip}).Send(c)
	for i := range 64 {
		due := a.env.Now() + time.Duration(i)<<58
		(&wire.Query{Tag: uint64(i), Due: due, Deadline: deadline, Generated: true, Rows: wire.Rows{Shopper: noisyShopper, Count: 1}}).Send(c, 0)
	}
}

func (absurdClient) Frame(node.Conn, byte, []byte) {}
func (absurdClient) Closed(node.Conn, error)       {}

// No answer could reach such a client in time, so a query of its that is admitted has had its deadline overflow.
func TestAClientsAbsurdTimesGetNoQueryAdmitted(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{time.Hour, 1 << 60, 1 << 62, 1<<63 - 1} {
		r, admitted := newRig(t, nil), false
		r.addBackends(map[string]int{"mid": 2}, 0, func(env node.Env, b *machine.Backend) worker.Backend {
			return picky{b, env, 0, func(shopper uint64) bool {
				admitted = admitted || shopper == noisyShopper
				return false
			}}
		})
		r.world.RunFor(2 * time.Second)
		env := r.start(node.Client, "absurd")
		env.Dial(r.dispatchers["a"].Addr(), node.Dispatcher, absurdClient{env, roundTrip})
		r.world.RunFor(2 * time.Second)
		i := r.send(0, "sound", 20, deadline, "a")
		r.world.RunFor(time.Second)
		if got, open := r.sent[i].result.Outcome, r.summaries["a"].Waiting; got != wire.Predicted || open > 0 || admitted {
			t.Errorf("after a round trip of %v, a sound query ends as %v, %d are open, and some were admitted: %v", roundTrip, got, open, admitted)
		}
	}
}
