package dispatch_test

import (
	"fmt"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
	"larkspur/lab/cut"
	"larkspur/lab/known"
	"larkspur/lab/twotower"
)

func TestAQueryThatWasOnALostMachineIsServedAgainWithinTenSeconds(t *testing.T) {
	r, f := newMortalServers(t, 2)
	f.worker = true
	r.resend(f.shopper) // its machine dies for reasons of its own
	f.sound = 1
	r.world.RunFor(8 * time.Second)
	if r.resend(f.shopper) != wire.Predicted {
		t.Error("the last server doesn't get it")
	}
}

func TestAContentThatWasScoredOnceAndIsFatalNowLeavesTheLastServers(t *testing.T) {
	for wait, most := range map[time.Duration]int{0: 3, 10 * time.Second: 2} {
		r, f := newMortalServers(t, 6)
		f.sound = 1
		r.resend(f.shopper)
		r.world.RunFor(wait)
		for range 8 {
			r.resend(f.shopper)
		}
		if f.crashes > most {
			t.Errorf("%v after it was scored, it crashed %d of 6 servers", wait, f.crashes)
		}
	}
}

func TestKnownIssueAFatalQuerysNeighboursAreLostInAPoolOfTwo(t *testing.T) {
	known.Issue(t, "the queries that share a batch with a fatal one are lost if only one server is left")
	r, f := newMortalServers(t, 2)
	first := len(r.sent)
	for i := range 10 {
		r.send(0, fmt.Sprint("burst", i), 20, serverDeadline, "")
	}
	f.shopper = uint64(first + 5)
	r.world.RunFor(time.Second)
	for i, s := range r.sent[first:] {
		if i != 5 && s.result.Outcome != wire.Predicted {
			t.Errorf("query %d ended as %v", i, s.result.Outcome)
		}
	}
}

func TestAFaultThatTakesSeveralWorkersBansNoContentForLong(t *testing.T) {
	const shopper, servers = 1 << 41, 8
	for name, fault := range map[string]func(*rig){
		"a partition": func(r *rig) {
			r.nodes["a"].Cut(cut.Rule{ID: 1, Roles: []node.Role{node.Worker}})
			r.world.At(r.world.Now()+4*time.Second, func() { r.nodes["a"].Heal(1) })
		},
		"a lost host": func(r *rig) {
			for seat := range servers - 2 {
				r.world.At(r.world.Now()+time.Duration(seat)*ms, r.nodes[fmt.Sprint("cpu-", seat)].Kill)
			}
		},
	} {
		r, _ := newMortalServers(t, servers)
		ask := func(wait time.Duration) *route.Result {
			i := len(r.sent)
			q, err := route.Pack(fmt.Sprint("again", i), shopper, make([]uint64, 4000), nil, time.Second)
			must(t, err)
			r.sent = append(r.sent, sent{at: r.world.Now(), want: twotower.Append(nil, &q.Rows)})
			r.client.Post(func() { q.Handle, q.Due = uint64(i), r.client.Now(); r.router.Send(&q) })
			r.world.RunFor(wait)
			return r.sent[i].result
		}
		ask(5 * ms)
		fault(r)
		r.world.RunFor(10 * time.Second)
		if got := ask(2 * time.Second); got.Outcome != wire.Predicted {
			t.Errorf("10 s after %s, it ended as %v: %s", name, got.Outcome, got.Body)
		}
	}
}
