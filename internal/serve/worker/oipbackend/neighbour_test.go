package oipbackend_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"larkspur/lab/long"
	"larkspur/lab/mocktriton"
	"larkspur/lab/tiny"
)

// beforeCallsOfB has a server do that before it scores anything with b/1.
func beforeCallsOfB(do func()) mocktriton.Options {
	return mocktriton.Options{Wrap: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v2/models/b-1/infer" {
				do()
			}
			next.ServeHTTP(w, r)
		})
	}}
}

func TestASlowModelWithNoQueriesGetsNoCallsWhileItsNeighbourIsInUse(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t *testing.T) {
		var calls atomic.Int64
		b := newSharedBox(t, "http", apart, beforeCallsOfB(func() { calls.Add(1) }))
		b.put("b", 1, mocktriton.Weights{PerCall: 50 * time.Millisecond})
		b.order("a/1", "b/1")
		b.awaitAnswers("a/1", "b/1")
		before := calls.Load()
		stop := b.keepAsking("a/1")
		time.Sleep(5 * time.Second) // longer than an idle version waits for its trial batch
		stop()
		if n := calls.Load() - before; n > 0 {
			t.Errorf("it got %d calls", n)
		}
	})
}

// Each call that loads the slow model stays open until a query of its neighbour's has been answered in time.
func TestTheLoadOfASlowModelMakesNoNeighbourLate(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t *testing.T) {
		var loaded, heldUp atomic.Bool
		var b *sharedBox
		b = newSharedBox(t, "http", apart, beforeCallsOfB(func() {
			for began := time.Now(); !loaded.Load() && !heldUp.Load() && !b.answers("a/1"); time.Sleep(2 * time.Millisecond) {
				heldUp.CompareAndSwap(false, time.Since(began) > 15*time.Second)
			}
		}))
		b.put("b", 1, mocktriton.Weights{PerCall: 50 * time.Millisecond})
		b.order("a/1")
		b.awaitAnswers("a/1")
		b.order("a/1", "b/1")
		tiny.Eventually(t, "b is held", func() bool { return heldUp.Load() || len(b.report.Load().Held) == 2 })
		loaded.Store(true)
		if heldUp.Load() {
			t.Error("the neighbour's queries waited for a call of the load")
		}
	})
}
