package oipbackend_test

import (
	"testing"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/lab/mocktriton"
	"larkspur/lab/tiny"
)

func TestAVersionThatCrashesOnlyOnRealQueriesCostsOneSharedServer(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		b := startSharedBox(t, "http", apart, mocktriton.Options{}, 1)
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
		tiny.Eventually(t, "a server crashes", func() bool { return isClosed(first) || isClosed(b.Server) })
		time.Sleep(200 * time.Millisecond) // for the other cell to hear of it
		time.Sleep(4 * time.Second)
		if isClosed(first) && isClosed(b.Server) {
			t.Error("both servers have crashed")
		}
	})
}

func TestOfSeveralNewVersionsOnlyTheOneThatCrashesIsBlamed(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		b := startSharedBox(t, "http", apart, mocktriton.Options{}, 4)
		b.put("a", 1, mocktriton.Weights{PerCall: 50 * time.Millisecond})
		b.put("b", 1, mocktriton.Weights{Fault: mocktriton.CrashesOnQueries})
		b.order("a/1", "b/1")
		tiny.Eventually(t, "both are held", func() bool { return len(b.report.Load().Held) == 2 })
		b.keepAsking("a/1")
		b.awaitAnswers("a/1")
		time.Sleep(20 * time.Millisecond) // into a's next batch
		b.keepAsking("b/1")
		b.awaitFailure("b/1", "went down")
	})
}

func isClosed(s *mocktriton.Server) bool {
	select {
	case <-s.Closed():
		return true
	default:
		return false
	}
}
