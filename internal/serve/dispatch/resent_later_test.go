package dispatch_test

import (
	"fmt"
	"testing"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/lab/known"
)

func TestAQueryThatWasOnALostMachineIsServedAgainWithinTenSeconds(t *testing.T) {
	r, f := newMortalServers(t, 2)
	f.worker = true
	r.resend(f.shopper) // its machine dies for reasons of its own
	f.sound = 1
	if r.world.RunFor(8 * time.Second); r.resend(f.shopper) != wire.Predicted {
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
