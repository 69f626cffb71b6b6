package oipbackend_test

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larkspur/client"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	"larkspur/internal/serve/worker/oipbackend"
	"larkspur/lab/known"
	"larkspur/lab/mocktriton"
	"larkspur/lab/tiny"
)

// counted returns a start command that only prints a URL and waits, and a count of its starts.
func counted(t *testing.T, url string) (command []string, starts func() int) {
	path := filepath.Join(t.TempDir(), "starts")
	return []string{"/bin/sh", "-c", `echo >>"$1"; echo "$0"; exec sleep 600`, url, path}, func() int {
		lines, _ := os.ReadFile(path) // there is none before the first
		return len(lines)
	}
}

func TestAServerThatFailsEveryCallIsRestarted(t *testing.T) {
	t.Parallel()
	isRestarted(t, false, http.StatusInternalServerError)
}

func TestAServerThatFailsEveryCallButThoseInItsCacheIsRestarted(t *testing.T) {
	t.Parallel()
	isRestarted(t, true, http.StatusInternalServerError)
}

func isRestarted(t *testing.T, caches bool, status int) {
	var cache sync.Map
	server := serve(t, scaled(1))
	command, starts := counted(t, server.url)
	var poisoned atomic.Int64 // which of the starts is
	s := scaled(1)
	s.before = func(w http.ResponseWriter, r *http.Request, inputs []oip.Tensor) bool {
		if r.Method != http.MethodPost {
			return false
		}
		if _, hit := cache.Load(string(inputs[0].Raw)); hit && caches {
			return false
		}
		if firsts(inputs)[0] == -7 {
			poisoned.Store(int64(starts()))
		}
		fails := poisoned.Load() == int64(starts())
		if fails {
			http.Error(w, "device-side assert triggered", status)
		} else {
			cache.Store(string(inputs[0].Raw), true)
		}
		return fails
	}
	server.Store(&s)
	model, err := oipbackend.StartServer(t.Context(), command, oipbackend.Names{}, io.Discard, func(err error) { t.Error(err) })
	if err != nil {
		t.Fatal(err)
	}
	f := newBriskFront(t)
	f.cluster.AddModel(model)
	f.await(features(1, 1))
	if _, err := f.once(features(-7, 1)); err == nil {
		t.Fatal("the bad query was scored")
	}
	f.await(features(2, 1))
	if starts() != 2 {
		t.Errorf("the server has been started %d times", starts())
	}
}

// poison has a shared machine serve two models, and then sends one a query after which the server fails every call.
func (b *sharedBox) poison() {
	b.put("a", 1, mocktriton.Weights{Fault: mocktriton.AssertsOnBadQueries})
	b.order("a/1", "b/1")
	b.awaitAnswers("a/1", "b/1")
	for range 2 * wire.ProvenAfter { // or else the version would be given up for it
		b.awaitAnswers("a/1")
	}
	tiny.Eventually(b, "the bad query has reached the server", func() bool {
		_, _ = b.client.Client.Score(b.Context(), client.Query{Model: "a", Products: []uint64{1}, Features: []float32{-200, 0}})
		return b.Poisoned.Load()
	})
}

func TestASharedServerThatFailsEveryCallIsRestarted(t *testing.T) {
	t.Parallel()
	command, starts := counted(t, "")
	b := startSharedBox(t, "http", apart, mocktriton.Options{}, 1, command...)
	b.poison()
	tiny.Eventually(t, "the server is started again", func() bool { return starts() > 1 })
}

func TestASharedMachineStaysOutWhileAServerThatItCannotRestartFailsEveryCall(t *testing.T) {
	b := newSharedBox(t, "http", apart, mocktriton.Options{})
	b.poison()
	tiny.Eventually(t, "the machine has left", b.lost.Load)
	time.Sleep(2 * time.Second) // in which it would have come back, and failed to load its versions
	if !b.lost.Load() {
		t.Error("it is back in the pool")
	}
	b.Poisoned.Store(false)
	b.awaitAnswers("a/1", "b/1")
}

func TestKnownIssueABrokenServerThatSays400AndCachesScoresIsRestarted(t *testing.T) {
	known.Issue(t, "it answers as one does that has only lost its feature store, and should go on serving from its cache")
	isRestarted(t, true, http.StatusBadRequest)
}
