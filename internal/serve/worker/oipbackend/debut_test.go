package oipbackend_test

import (
	"testing"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/lab/mocktriton"
	"larkspur/lab/tiny"
)

func TestAVersionThatCrashesOnlyOnRealQueriesCostsOneSharedServer(t *testing.T) {
	b := newSharedBox(t, "http", apart, mocktriton.Options{})
	b.put("a", 1, mocktriton.Weights{Fault: mocktriton.CrashesOnQueries})
	b.order("a/1")
	first := b.Server
	b.startServer(mocktriton.Options{Repository: b.Repository})
	second := b.cluster.AddShared("http://"+b.HTTP+"/v2/models/"+apart, 0)
	for range 20 {
		b.cluster.Order(second, wire.Order{Number: 1, Versions: []wire.Wanted{{Name: "a", Version: "1"}}})
		time.Sleep(100 * time.Millisecond)
	}
	b.keepAsking("a/1")
	patience := time.After(5 * time.Second)
	for _, s := range []*mocktriton.Server{first, b.Server} {
		select {
		case <-s.Closed():
		case <-patience:
			return
		}
	}
	t.Error("both servers have crashed")
}

func TestOfSeveralNewVersionsOnlyTheOneThatCrashesIsBlamed(t *testing.T) {
	b := newSharedBoxWithSlots(t, "http", apart, mocktriton.Options{}, 4)
	b.put("a", 1, mocktriton.Weights{PerCall: 50 * time.Millisecond})
	b.put("b", 1, mocktriton.Weights{Fault: mocktriton.CrashesOnQueries})
	b.order("a/1", "b/1")
	tiny.Eventually(t, "both are held", func() bool { return len(b.report.Load().Held) == 2 })
	b.keepAsking("a/1")
	b.awaitAnswers("a/1")
	time.Sleep(20 * time.Millisecond) // into a's next batch
	b.keepAsking("b/1")
	b.awaitFailure("b/1", "went down")
}
