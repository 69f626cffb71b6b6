package dispatch_test

import (
	"testing"
	"time"

	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/lab/known"
)

func TestKnownIssueASickPoolThatCachesScoresBlamesNoQuery(t *testing.T) {
	known.Issue(t, "its servers score their controls, and so answer every call as well ones would that know no other product")
	cached, sick := map[uint64]bool{}, false
	c := newCourt(t, 1, 1, 3, func(_ int, shopper uint64) wire.BatchEnd {
		if sick && !cached[shopper] {
			return wire.Rejected
		}
		cached[shopper] = true
		return wire.Scored
	})
	for _, sick = range []bool{false, true} {
		c.offer(20, 2*time.Second, 20)
	}
	for i, s := range c.sent {
		if s.result.Outcome == wire.Invalid {
			t.Fatalf("query %d is invalid", i)
		}
	}
}

func TestKnownIssueAMinorityOfQueriesThatShareNoCallIsInTheRating(t *testing.T) {
	known.Issue(t, "a version is rated either as merging all of its queries, or none")
	r := newReaders(t, tensor.Ranking{OneEntry: true})
	send, _ := r.caller("")
	before := r.dispatchers["a"].ListMachines()[0]
	for i := range 900 {
		send(time.Duration(i)*20*ms, 20, 1+i*(i%3/2))
	}
	r.world.RunFor(19 * time.Second)
	if r.dispatchers["a"].ListMachines()[0] == before {
		t.Error("a third of the queries take a call each, and the controllers are told nothing")
	}
}
