package oipbackend_test

import (
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"larkspur/lab/long"
	"larkspur/lab/mocktriton"
	"larkspur/lab/tiny"
)

func TestASlowModelWithNoQueriesGetsNoCallsWhileItsNeighbourIsInUse(t *testing.T) {
	long.Test(t)
	b := newSharedBox(t, "http", apart, mocktriton.Options{})
	var calls atomic.Int64
	counter := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(&url.URL{Scheme: "http", Host: b.HTTP})
		if r.In.URL.Path == "/v2/models/b-1/infer" {
			calls.Add(1)
		}
	}})
	t.Cleanup(counter.Close)
	b.name = b.cluster.AddShared(counter.URL+"/v2/models/"+apart, time.Minute)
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
}

// Each call that loads the slow model stays open until a query of its neighbour's has been answered in time.
func TestTheLoadOfASlowModelMakesNoNeighbourLate(t *testing.T) {
	long.Test(t)
	b := newSharedBox(t, "http", apart, mocktriton.Options{})
	var loaded, heldUp atomic.Bool
	gate := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(&url.URL{Scheme: "http", Host: b.HTTP})
		if r.In.URL.Path != "/v2/models/b-1/infer" {
			return
		}
		for began := time.Now(); !loaded.Load() && !heldUp.Load() && !b.answers("a/1"); time.Sleep(2 * time.Millisecond) {
			heldUp.CompareAndSwap(false, time.Since(began) > 15*time.Second)
		}
	}})
	t.Cleanup(gate.Close)
	b.put("b", 1, mocktriton.Weights{PerCall: 50 * time.Millisecond})
	b.name = b.cluster.AddShared(gate.URL+"/v2/models/"+apart, time.Minute)
	b.order("a/1")
	b.awaitAnswers("a/1")
	b.order("a/1", "b/1")
	tiny.Eventually(t, "b is held", func() bool { return heldUp.Load() || len(b.report.Load().Held) == 2 })
	loaded.Store(true)
	if heldUp.Load() {
		t.Error("the neighbour's queries waited for a call of the load")
	}
}
