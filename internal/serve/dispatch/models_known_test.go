package dispatch_test

import (
	"testing"
	"time"

	"larkspur/internal/base/tensor"
	"larkspur/lab/known"
)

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
