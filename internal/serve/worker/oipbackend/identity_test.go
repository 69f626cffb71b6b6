package oipbackend_test

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larkspur/client"
	"larkspur/internal/serve/oip"
	"larkspur/internal/serve/worker/oipbackend"
	"larkspur/lab/calm"
	"larkspur/lab/long"
	"larkspur/lab/tiny"
)

func unnamed(weight float32) script {
	s := scaled(weight)
	s.version = ""
	return s
}

// weights returns those that scored a query which needs several batches.
func (f *front) weights() []float32 {
	r, _ := f.client.Score(f.Context(), ranking(client.NewTensor("features", slices.Repeat([]float32{1, 0}, 900), 900, 2)))
	slices.Sort(r.Scores)
	return slices.Compact(r.Scores)
}

func (f *front) neverMixes(until func(weights []float32) bool) {
	f.Helper()
	tiny.Eventually(f, "the weights are as expected", func() bool {
		w := f.weights()
		if len(w) > 1 {
			f.Fatalf("one answer has the weights %v", w)
		}
		return until(w)
	})
}

func TestServersThatNameNoVersionShareAQueryOnlyIfTheirWeightsAreEqual(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		var urls []string
		for _, weight := range []float32{1, 1, 2, 2} {
			urls = append(urls, serve(t, unnamed(weight)).url+"?per_row=*")
		}
		f, seen := newFront(t, urls...), map[float32]int{}
		tiny.Eventually(t, "both weights have answered", func() bool {
			answers := make(chan []float32)
			for range 2 * len(urls) { // at once, or whole queries would all go to one machine
				go func() { answers <- f.weights() }()
			}
			for range 2 * len(urls) {
				if w := <-answers; len(w) > 1 {
					t.Errorf("one answer has the weights %v", w)
				} else if len(w) == 1 {
					seen[w[0]]++
				}
			}
			return seen[1] > 10 && seen[2] > 10
		})
	})
}

func TestWeightsThatChangeUnderARunningServerAreNeverMixed(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		servers := []*scripted{serve(t, unnamed(1)), serve(t, unnamed(1)), serve(t, unnamed(1))}
		f := newFront(t, servers[0].url+"?per_row=*", servers[1].url+"?per_row=*", servers[2].url+"?per_row=*")
		f.neverMixes(func(w []float32) bool { return len(w) == 1 })
		for _, s := range servers {
			s.Store(new(unnamed(2)))
			began := s.calls.Load()
			f.neverMixes(func([]float32) bool { return s.calls.Load() > began+5 })
		}
		f.neverMixes(func(w []float32) bool { return slices.Equal(w, []float32{2}) })
	})
}

// staysOut has a server go down, come back as other, and then as it was. Its worker must join only the second time.
func staysOut(t *testing.T, s, other script) {
	server := serve(t, s)
	f := newFront(t, server.url+"?per_row=*").await(features(1, 1))
	var down atomic.Bool
	var joins atomic.Int64 // that the worker has begun
	other.before = func(w http.ResponseWriter, r *http.Request, _ []oip.Tensor) bool {
		if strings.HasSuffix(r.URL.Path, "/models/m") {
			joins.Add(1)
		}
		isDown := down.Load()
		if isDown {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		return isDown
	}
	down.Store(true)
	server.Store(&other)
	calm.Within(t, excused, "it has left", func() bool { return joins.Load() > 1 })
	down.Store(false)
	tiny.Eventually(t, "the worker has tried to join three times", func() bool {
		if w := f.weights(); w != nil {
			t.Fatalf("the other model has answered, with the weights %v", w)
		}
		return joins.Load() > 4
	})
	server.Store(&s)
	f.neverMixes(func(w []float32) bool { return slices.Equal(w, []float32{1}) })
}

func TestAServerThatComesBackWithOtherWeightsAndNoVersionStaysOut(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		staysOut(t, unnamed(1), unnamed(2))
	})
}

func TestAServerThatRunsAnotherModelStaysOut(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		other := scaled(2)
		other.name = "returns"
		staysOut(t, scaled(1), other)

		url := strings.Replace(serve(t, other).url, "returns", "clicks", 1)
		if _, err := oipbackend.Connect(t.Context(), url, oipbackend.Names{}); err == nil || !strings.Contains(err.Error(), `it says "returns"`) {
			t.Errorf("a worker that starts on it got %v", err)
		}
		if m, err := oipbackend.Connect(t.Context(), url+"?answers_as=returns", oipbackend.Names{}); err != nil {
			t.Error(err)
		} else {
			m.Close()
		}
	})
}

func TestAnAnswerUnderAnotherModelsNameIsThrownAway(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t *testing.T) {
		s := scaled(1)
		server := serve(t, s)
		f := newBriskFront(t, server.url).await(features(1, 1))
		s.before = func(w http.ResponseWriter, r *http.Request, inputs []oip.Tensor) bool {
			if r.Method == http.MethodPost { // its metadata is as before
				_, _ = w.Write((&oip.Response{Model: "returns", Version: "1", Outputs: scaled(2).model(inputs)}).Write(w.Header(), false))
			}
			return r.Method == http.MethodPost
		}
		server.Store(&s)
		if w := f.weights(); w != nil {
			t.Errorf("the other model has answered, with the weights %v", w)
		}
	})
}

func TestWorkersThatTakeOtherOutputsForTheScoresDifferInSignature(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := scaled(1)
		s.outputs = append(s.outputs, declare("calibrated", oip.Float32, -1))
		url, signatures := serve(t, s).url, map[string]bool{}
		for _, output := range []string{"", "calibrated"} {
			m, err := oipbackend.Connect(t.Context(), url, oipbackend.Names{Scores: output})
			if err != nil {
				t.Fatal(err)
			}
			signatures[m.Signature()] = true
			m.Close()
		}
		if len(signatures) != 2 {
			t.Errorf("both declare %v", signatures)
		}
	})
}

func TestAWorkerThatIsOutOfThePoolFollowsItsTokensFile(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		file, s := filepath.Join(t.TempDir(), "token"), scaled(1)
		var token atomic.Value
		s.before = func(w http.ResponseWriter, r *http.Request, _ []oip.Tensor) bool {
			wrong := r.Header.Get("Authorization") != "Bearer "+token.Load().(string)
			if wrong {
				w.WriteHeader(http.StatusUnauthorized)
			}
			return wrong
		}
		write := func() {
			if err := os.WriteFile(file, []byte(token.Load().(string)), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		token.Store("old")
		write()
		f := newFront(t, serve(t, s).url+"?token_file="+file).await(features(1, 1))
		token.Store("new")
		calm.Within(t, excused, "it has left", func() bool { return !f.cluster.Dispatchers[0].Gateway.Ready() })
		write()
		f.await(features(1, 1))
	})
}

func TestAWorkerJoinsAgainAfterItsConnectionsHaveGoneSilent(t *testing.T) {
	t.Parallel()
	for name, calling := range map[string]bool{"idle ones": false, "one with a call that may take a minute": true} {
		runInVirtualTime(t, name, func(t *testing.T) {
			s, stuck := scaled(1), make(chan struct{})
			var down atomic.Bool
			var cutAt atomic.Int64
			var born sync.Map // when each connection was first used
			s.before = func(w http.ResponseWriter, r *http.Request, inputs []oip.Tensor) bool {
				switch at, _ := born.LoadOrStore(r.RemoteAddr, time.Now().UnixNano()); {
				case r.Method == http.MethodPost && firsts(inputs)[0] == 77 && !down.Load() && cutAt.Load() == 0:
					close(stuck)
					<-r.Context().Done()
				case at.(int64) < cutAt.Load():
					<-r.Context().Done()
				case down.Load():
					w.WriteHeader(http.StatusServiceUnavailable)
				default:
					return false
				}
				return true
			}
			f := newFront(t, serve(t, s).url).await(features(1, 1))
			if calling {
				go func() {
					_, _ = f.client.Score(t.Context(), client.Query{Deadline: time.Minute, Inputs: []oip.Tensor{features(77, 1)}})
				}()
				<-stuck
			}
			down.Store(true)
			time.Sleep(time.Second) // for the worker's next poll
			calm.Within(t, excused, "it has left", func() bool { return !f.cluster.Dispatchers[0].Gateway.Ready() })
			cutAt.Store(time.Now().UnixNano())
			down.Store(false)
			f.await(features(1, 1))
		})
	}
}

func TestAServerThatTurnsIntoAnotherModelUnderLoadAnswersNoQuery(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s, other := scaled(1), scaled(-1)
		other.name = "returns"
		swapped := serve(t, s)
		f := newFront(t, serve(t, s).url+"?per_row=*", swapped.url+"?per_row=*").await(features(1, 1))
		ask := func(i int) {
			x := features(float32(i+1), 2)
			got, err := f.own(x)
			f.expect("a query", s.model([]oip.Tensor{x}), got, err)
		}
		var reached atomic.Int64 // the callers' queries, which a trial's zeros aren't
		s.before = func(_ http.ResponseWriter, r *http.Request, inputs []oip.Tensor) bool {
			if r.Method == http.MethodPost && firsts(inputs)[0] >= 1 && reached.Add(1) == 5 {
				swapped.Store(&other)
			}
			return false
		}
		swapped.Store(new(s))
		tiny.Eventually(t, "the second server has been swapped", func() bool {
			together(40, ask)
			return reached.Load() >= 5
		})
		for range 25 {
			together(8, ask)
		}
	})
}
