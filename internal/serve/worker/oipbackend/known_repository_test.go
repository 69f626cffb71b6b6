package oipbackend_test

import (
	"testing"
	"time"

	"larkspur/lab/known"
	"larkspur/lab/mocktriton"
)

func TestKnownIssueAnEnsembleThatFailsToLoadLeavesNoStepBehind(t *testing.T) {
	known.Issue(t, "only the steps of ensembles that are ready are known")
	inVirtualTime(t, func(t *testing.T) {
		b := newSharedBox(t, "http", apart, mocktriton.Options{})
		b.ensemble("a-1", "tokenizer", "network")
		b.must(b.Repository.Put("network", 1, mocktriton.Weights{Fault: mocktriton.FailsToLoad}))
		b.order("a/1")
		b.awaitFailure("a/1", "")
		b.order()
		time.Sleep(time.Minute)
		if held := b.Index(); len(held) != 0 {
			t.Errorf("the server still holds %v", held)
		}
	})
}

func TestKnownIssueASlowModelLoadsOnAMachineThatWasProfiledForAQuickOne(t *testing.T) {
	known.Issue(t, "its trial is the catalog's largest batch, within a limit that follows from the catalog's time")
	inVirtualTime(t, func(t *testing.T) {
		b := newSharedBox(t, "http", apart, mocktriton.Options{})
		b.put("a", 1, mocktriton.Weights{PerProduct: 20 * time.Millisecond})
		b.order("a/1")
		time.Sleep(time.Minute)
		if !b.answers("a/1") {
			t.Errorf("a query that takes 20 ms gets no answer, and the failed loads are %+v", b.report.Load().Failed[0].Reason)
		}
	})
}

func TestKnownIssueAnIndexThatTurnsSlowCostsAnotherModelNothing(t *testing.T) {
	known.Issue(t, "only a read shows that it is slow, and each batch waits behind that one")
	unloadBehindIndex(t, 0)
}
