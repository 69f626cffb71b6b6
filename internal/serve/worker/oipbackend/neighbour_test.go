package oipbackend_test

import (
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"larkspur/client"
	"larkspur/lab/known"
	"larkspur/lab/long"
	"larkspur/lab/mocktriton"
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

func TestKnownIssueTheLoadOfASlowModelMakesNoNeighbourLate(t *testing.T) {
	known.Issue(t, "its probe and its timings take the machine's slot, which the dispatcher takes to be free")
	b := newSharedBox(t, "http", apart, mocktriton.Options{})
	b.put("b", 1, mocktriton.Weights{PerCall: 300 * time.Millisecond})
	b.name = b.cluster.AddShared("http://"+b.HTTP+"/v2/models/"+apart, time.Minute)
	b.order("a/1")
	b.awaitAnswers("a/1")
	b.order("a/1", "b/1")
	for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(10 * time.Millisecond) {
		q := client.Query{Model: "a", Products: []uint64{1}, Features: []float32{1, 0}, Deadline: 150 * time.Millisecond}
		if _, err := b.client.Score(t.Context(), q); err != nil {
			t.Fatal(err)
		}
	}
}
