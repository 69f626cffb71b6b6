package noise

import (
	"math"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/scenario"
)

const ms = time.Millisecond

var (
	client     = node.Peer{Role: node.Client, Name: "c"}
	dispatcher = node.Peer{Role: node.Dispatcher, Name: "d"}
	worker1    = node.Peer{Role: node.Worker, Name: "w1"}
	worker2    = node.Peer{Role: node.Worker, Name: "w2"}
)

func TestEachRuleDelaysAFrameOnce(t *testing.T) {
	some := &Rule{Delay: ms}
	some.Add(worker1)
	rules := Rules{{Delay: 6 * ms, Everywhere: true}, some}
	for _, c := range []struct {
		peer node.Peer
		want time.Duration
	}{{client, 6 * ms}, {worker1, 7 * ms}, {worker2, 6 * ms}, {dispatcher, 0}} {
		if to, from := rules.For(c.peer).Delay(c.peer, dispatcher), rules.For(dispatcher).Delay(dispatcher, c.peer); to != c.want || from != c.want {
			t.Errorf("%s: got %v and %v, want %v", c.peer.Name, to, from, c.want)
		}
	}
}

func TestVictimsFreezeIndependentlyAtPoissonTimes(t *testing.T) {
	stalls := []scenario.Stall{{Every: time.Second, For: 100 * ms}, {Every: 10 * time.Second, For: time.Second}}
	rules := Rules{{Seed: 1, Stalls: stalls, Everywhere: true}}
	if rules.Schedule(client) != nil {
		t.Error("a load generator freezes")
	}
	const looks = 100_000
	var first, both float64
	a, b := rules.Schedule(worker1), rules.Schedule(worker2)
	for i := range time.Duration(looks) {
		now := i * 2 * time.Second // longer than any freeze
		if frozen, other := a.Thaw(now) > now, b.Thaw(now) > now; frozen {
			first++
			if other {
				both++
			}
		}
	}
	// That is the chance that at least one Poisson freeze covers a given moment.
	want := 1 - math.Exp(-0.2)
	if math.Abs(first/looks-want) > 0.005 || math.Abs(both/first-want) > 0.01 {
		t.Errorf("one was frozen %.3f of the time, and the other %.3f of that; want %.3f", first/looks, both/first, want)
	}
}
