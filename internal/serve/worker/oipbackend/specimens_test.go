package oipbackend_test

import (
	"errors"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"larkspur/client"
	"larkspur/internal/serve/oip"
	"larkspur/lab/known"
	"larkspur/lab/tiny"
)

// delisting is a server that can begin to fail its trial batch, whose features are 0.
type delisting struct {
	url           string
	status        atomic.Int64 // for the trial, or 0
	failed, joins atomic.Int64
	unready       atomic.Bool
}

func newDelisting(t *testing.T) *delisting {
	d, s := new(delisting), scaled(1)
	s.before = func(w http.ResponseWriter, r *http.Request, inputs []oip.Tensor) bool {
		switch {
		case r.URL.Path == "/v2":
			d.joins.Add(1)
		case d.unready.Load():
			http.Error(w, "restarting", http.StatusServiceUnavailable)
			return true
		case r.Method != http.MethodPost:
		case slices.Contains(firsts(inputs), -7):
			http.Error(w, "a bad query", http.StatusBadRequest)
			return true
		case slices.Contains(firsts(inputs), 0) && d.status.Load() != 0:
			d.failed.Add(1)
			http.Error(w, "unknown product", int(d.status.Load()))
			return true
		}
		return false
	}
	d.url = serve(t, s).url
	return d
}

func TestAServerThatScoresRealQueriesStaysInWhateverItSaysToItsTrial(t *testing.T) {
	t.Parallel()
	for _, status := range []int64{http.StatusBadRequest, http.StatusNotFound, http.StatusInternalServerError, http.StatusServiceUnavailable} {
		runInVirtualTime(t, http.StatusText(int(status)), func(t *testing.T) {
			d := newDelisting(t)
			f := newFront(t, d.url).await(features(1, 1))
			joins := d.joins.Load()
			d.status.Store(status)
			tiny.Eventually(t, "a trial has failed on the idle server", func() bool { return d.failed.Load() > 0 })
			if _, err := f.own(features(-7, 1)); !errors.Is(err, client.ErrInvalid) { // which brings another
				t.Errorf("a bad query got %v", err)
			}
			got, err := f.own(features(2, 1))
			f.expect("a good query", scoresOf([]float32{2}), got, err)
			if d.joins.Load() > joins {
				t.Error("the worker left the pool")
			}
		})
	}
}

func TestAServerThatHasHadNoQueryStaysInThoughItRejectsItsTrial(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		d := newDelisting(t)
		f := newFront(t, d.url)
		tiny.Eventually(t, "it has joined", f.cluster.Dispatchers[0].Gateway.Ready)
		d.status.Store(http.StatusBadRequest)
		tiny.Eventually(t, "two trials have failed", func() bool { return d.failed.Load() > 1 })
		if _, err := f.own(features(-7, 1)); !errors.Is(err, client.ErrModel) {
			t.Errorf("a bad query got %v", err)
		}
		got, err := f.own(features(2, 1))
		f.expect("a good query", scoresOf([]float32{2}), got, err)
	})
}

func TestAServerThatScoresRealQueriesComesBackThoughItRejectsItsTrial(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		d := newDelisting(t)
		f := newBriskFront(t, d.url).await(features(1, 1))
		d.status.Store(http.StatusBadRequest)
		d.unready.Store(true)
		tiny.Eventually(t, "it has left", func() bool { return !f.cluster.Dispatchers[0].Gateway.Ready() })
		d.unready.Store(false)
		f.await(features(2, 1))
	})
}

func TestKnownIssueAWorkerJoinsThoughItsServerRejectsItsTrial(t *testing.T) {
	known.Issue(t, "a new worker has nothing but its trial to probe the model with")
	inVirtualTime(t, func(t *testing.T) {
		d := newDelisting(t)
		d.status.Store(http.StatusBadRequest)
		f := newFront(t, d.url)
		tiny.Eventually(t, "it has tried to join three times", func() bool { return d.joins.Load() > 3 || f.cluster.Dispatchers[0].Gateway.Ready() })
		got, err := f.once(features(2, 1))
		f.expect("a good query", scoresOf([]float32{2}), got.Outputs, err)
	})
}
