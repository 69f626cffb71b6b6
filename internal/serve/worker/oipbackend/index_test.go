package oipbackend_test

import (
	"net/http"
	"path"
	"sync/atomic"
	"testing"
	"time"

	"larkspur/lab/mocktriton"
)

func TestAVersionIsUnloadedThoughTheIndexFailsOnce(t *testing.T) {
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

func TestAnUnloadBehindASlowIndexCostsAnotherModelNothing(t *testing.T) {
	unloadBehindIndex(t, 4*time.Second)
}

// Triton's gRPC port answers reads of the index and of configurations on one thread. This server's REST port stands in for that.
func unloadBehindIndex(t *testing.T, atFirst time.Duration) {
	inVirtualTime(t, func(t *testing.T) {
		var indexTakes atomic.Int64
		indexTakes.Store(int64(atFirst))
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
