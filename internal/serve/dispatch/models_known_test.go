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

func TestKnownIssueQueriesThatShareNoCallAreRatedForFromTheFirst(t *testing.T) {
	known.Issue(t, "only the queries themselves show that they differ")
	r := newReaders(t, tensor.Ranking{OneEntry: true})
	send, _ := r.caller("")
	for i := range 100 {
		send(time.Duration(i)*5*ms, 20, 1+i)
	}
	r.world.RunFor(time.Second)
	if s := tensor.SignatureOf(&r.dispatchers["a"].ListMachines()[0].Model); !s.Whole && s.Unshared < 0.9 {
		t.Errorf("every query has taken a call, and the controllers are told %s", s.Encode())
	}
}
