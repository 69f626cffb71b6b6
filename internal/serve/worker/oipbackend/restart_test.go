package oipbackend_test

import (
	"io"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larkspur/client"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	"larkspur/internal/serve/worker/oipbackend"
	"larkspur/lab/known"
	"larkspur/lab/mocktriton"
	"larkspur/lab/tiny"
)

// counted returns a start command that only prints a URL and waits, and a count of its starts.
func counted(t *testing.T, url string) (command []string, starts func() int) {
	file := filepath.Join(t.TempDir(), "starts")
	return []string{"/bin/sh", "-c", `echo >>"$1"; echo "$0"; exec sleep 600`, url, file}, func() int {
		lines, _ := os.ReadFile(file) // there is none before the first
		return len(lines)
	}
}

func TestAServerThatFailsEveryCallIsRestarted(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		isRestarted(t, false, http.StatusInternalServerError)
	})
}

func TestAServerThatFailsEveryCallButThoseInItsCacheIsRestarted(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		isRestarted(t, true, http.StatusInternalServerError)
	})
}

func isRestarted(t *testing.T, caches bool, status int) {
	poisonable{scaled(1), "", func(first float32) oip.Tensor { return features(first, 1) }, caches, status}.isRestarted(t)
}

// poisonable is a server that fails with a status from query(-7) on, until it is started again.
type poisonable struct {
	script
	settings string
	query    func(first float32) oip.Tensor
	caches   bool
	status   int
}

func (p poisonable) isRestarted(t *testing.T) {
	var cache sync.Map
	s := p.script
	server := serve(t, s)
	command, starts := counted(t, server.url+p.settings)
	var poisoned atomic.Int64 // which of the starts is
	s.before = func(w http.ResponseWriter, r *http.Request, inputs []oip.Tensor) bool {
		if r.Method != http.MethodPost {
			return false
		}
		if _, hit := cache.Load(string(inputs[0].Raw)); hit && p.caches {
			return false
		}
		if slices.Equal(inputs[0].Raw, p.query(-7).Raw) {
			poisoned.Store(int64(starts()))
		}
		fails := poisoned.Load() == int64(starts())
		if fails {
			http.Error(w, "device-side assert triggered", p.status)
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
	f.await(p.query(1))
	if _, err := f.once(p.query(-7)); err == nil {
		t.Fatal("the bad query was scored")
	}
	f.await(p.query(2))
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
		_, _ = b.client.Score(b.Context(), client.Query{Model: "a", Products: []uint64{1}, Features: []float32{-200, 0}})
		return b.Poisoned.Load()
	})
}

func TestASharedServerThatFailsEveryCallIsRestarted(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		command, starts := counted(t, "")
		b := startSharedBox(t, "http", apart, mocktriton.Options{}, 1, command...)
		b.poison()
		tiny.Eventually(t, "the server is started again", func() bool { return starts() > 1 })
	})
}

// breakable returns a shared machine with a start command, whose two versions have been proven. Once broken is set, the calls whose paths
// end in one of those ways fail.
func breakable(t *testing.T, fail http.HandlerFunc, endings ...string) (_ *sharedBox, broken *atomic.Bool, starts func() int) {
	broken = new(atomic.Bool)
	command, starts := counted(t, "")
	b := startSharedBox(t, "http", apart, mocktriton.Options{Wrap: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if broken.Load() && slices.Contains(endings, path.Base(r.URL.Path)) {
				fail(w, r)
			} else {
				next.ServeHTTP(w, r)
			}
		})
	}}, 1, command...)
	b.order("a/1", "b/1")
	for range 2 * wire.ProvenAfter {
		b.awaitAnswers("a/1", "b/1")
	}
	return b, broken, starts
}

func says(status int) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "broken", status) }
}

func TestASharedServerIsRestartedHoweverItFailsEveryCall(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]http.HandlerFunc{
		"404":     says(http.StatusNotFound),
		"503":     says(http.StatusServiceUnavailable),
		"hang-up": func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"silence": func(_ http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body) // or else its context never ends
			<-r.Context().Done()
		},
	} {
		runInVirtualTime(t, name, func(t *testing.T) {
			b, broken, starts := breakable(t, fail, "infer")
			broken.Store(true)
			first := float32(200)
			tiny.Eventually(t, "the server is started again", func() bool { // a version that seems slow gets no routine trial
				first++
				_, _ = b.client.Score(b.Context(), client.Query{Model: "a", Products: []uint64{1}, Features: []float32{-first, 0}})
				return starts() > 1
			})
			broken.Store(false)
			b.awaitAnswers("a/1", "b/1")
		})
	}
}

func TestASharedServerThatIsUnreadyForAMomentIsNotRestarted(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		var broken *atomic.Bool
		b, broken, starts := breakable(t, func(w http.ResponseWriter, r *http.Request) {
			if path.Base(r.URL.Path) == "load" {
				broken.Store(false)
			}
			http.Error(w, "not ready", http.StatusServiceUnavailable)
		}, "ready", "load")
		b.order("a/1")
		tiny.Eventually(t, "only one version is held", func() bool { return len(b.report.Load().Held) == 1 })
		broken.Store(true)
		tiny.Eventually(t, "it is ready again", func() bool { return !broken.Load() })
		b.awaitAnswers("a/1")
		if starts() > 1 {
			t.Error("the server has been restarted")
		}
	})
}

func TestASharedMachineWhoseRestartedServerLoadsNothingStaysOut(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		b, broken, starts := breakable(t, says(http.StatusServiceUnavailable), "infer", "ready", "load")
		broken.Store(true)
		tiny.Eventually(t, "the server is started again", func() bool { return starts() > 1 })
		tiny.Eventually(t, "the machine stays out for 2 s", func() bool {
			for range 20 {
				time.Sleep(100 * time.Millisecond)
				if !b.lost.Load() {
					return false
				}
			}
			return true
		})
	})
}

func TestAServerThatTakesOnlyIDsAndFailsEveryCallButThoseInItsCacheIsRestarted(t *testing.T) {
	t.Parallel()
	for _, settings := range []string{"", "?per_row=*"} {
		runInVirtualTime(t, settings, func(t *testing.T) {
			s := scaled(1)
			s.inputs = []tensor.Spec{declare("items", oip.Int64, -1)}
			s.model = func(inputs []oip.Tensor) []oip.Tensor { return scoresOf(make([]float32, inputs[0].Len())) }
			items := func(id float32) oip.Tensor { return client.NewTensor("items", []int64{int64(id), 5, 6, 7}, 4) }
			poisonable{s, settings, items, true, http.StatusInternalServerError}.isRestarted(t)
		})
	}
}

func TestASharedMachineStaysOutWhileAServerThatItCannotRestartFailsEveryCall(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		b := newSharedBox(t, "http", apart, mocktriton.Options{})
		b.poison()
		tiny.Eventually(t, "the machine has left", b.lost.Load)
		time.Sleep(2 * time.Second) // in which it would have come back, and failed to load its versions
		if !b.lost.Load() {
			t.Error("it is back in the pool")
		}
		b.Poisoned.Store(false)
		b.awaitAnswers("a/1", "b/1")
	})
}

func TestKnownIssueABrokenServerThatSays400AndCachesScoresIsRestarted(t *testing.T) {
	known.Issue(t, "it answers as one does that has only lost its feature store, and should go on serving from its cache")
	inVirtualTime(t, func(t *testing.T) {
		isRestarted(t, true, http.StatusBadRequest)
	})
}
