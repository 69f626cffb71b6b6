package oipbackend_test

import (
	"net/http"
	"path"
	"sync/atomic"
	"testing"
	"time"

	"larkspur/lab/known"
	"larkspur/lab/mocktriton"
)

func TestKnownIssueAVersionIsUnloadedThoughTheIndexFailsOnce(t *testing.T) {
	known.Issue(t, "an unload reads the index first, and isn't tried again")
	inVirtualTime(t, func(t *testing.T) {
		var failsNext atomic.Bool
		b := newSharedBox(t, "http", apart, mocktriton.Options{Wrap: func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if path.Base(r.URL.Path) == "index" && failsNext.Swap(false) {
					http.Error(w, "the bucket can't be listed", http.StatusInternalServerError)
					return
				}
				next.ServeHTTP(w, r)
			})
		}})
		b.order("a/1", "b/1")
		b.awaitAnswers("a/1", "b/1")
		failsNext.Store(true)
		b.order("b/1")
		time.Sleep(time.Minute)
		if held := b.Index(); len(held) != 1 {
			t.Errorf("a minute after the order to drop a/1, the server holds %v", held)
		}
	})
}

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

// Triton's gRPC port answers reads of the index and of configurations on one thread. This server's REST port stands in for that.
func TestKnownIssueAnUnloadBehindASlowIndexCostsAnotherModelNothing(t *testing.T) {
	known.Issue(t, "an unload reads the index three times, and each batch waits for a read of its configuration")
	inVirtualTime(t, func(t *testing.T) {
		var indexTakes atomic.Int64
		thread := make(chan struct{}, 1)
		b := newSharedBox(t, "http", apart, mocktriton.Options{Wrap: func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if call := path.Base(r.URL.Path); call == "index" || call == "config" {
					thread <- struct{}{}
					if call == "index" {
						time.Sleep(time.Duration(indexTakes.Load()))
					}
					<-thread
				}
				next.ServeHTTP(w, r)
			})
		}})
		b.order("a/1", "b/1")
		b.awaitAnswers("a/1", "b/1")
		indexTakes.Store(int64(4 * time.Second))
		stop := b.keepAsking("b/1")
		b.order("b/1")
		time.Sleep(15 * time.Second)
		if unanswered := stop(); unanswered > 0 {
			t.Errorf("%d queries of the other model got no answer", unanswered)
		}
	})
}
