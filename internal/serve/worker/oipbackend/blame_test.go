package oipbackend_test

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larkspur/client"
	"larkspur/internal/serve/oip"
	"larkspur/lab/long"
	"larkspur/lab/tiny"
)

func TestOneQuerysFailureCostsItsNeighboursNothingWhateverTheStatus(t *testing.T) {
	t.Parallel()
	for status, want := range map[int]error{
		400: client.ErrInvalid, 413: client.ErrInvalid, 422: client.ErrInvalid,
		200: client.ErrModel, 401: client.ErrModel, 404: client.ErrModel, 429: client.ErrModel,
		500: client.ErrModel, 502: client.ErrModel, 503: client.ErrModel, 504: client.ErrModel,
	} {
		runInVirtualTime(t, fmt.Sprint(status), func(t *testing.T) {
			s := scaled(1).failOn(func(w http.ResponseWriter) {
				w.WriteHeader(status)
				_, _ = io.WriteString(w, `{"error": "it can't be -7"}`)
			})
			f := newFront(t, serve(t, s).url+"?per_row=*").await(features(1, 1))
			together(60, func(i int) {
				if x := features(float32(i), 1); i%10 != 5 {
					got, err := f.own(x)
					f.expect("a good query", s.model([]oip.Tensor{x}), got, err)
				} else if _, err := f.own(features(-7, 1)); !errors.Is(err, want) || !strings.Contains(err.Error(), fmt.Sprint(status, " ", http.StatusText(status), ": it can't be -7")) {
					t.Errorf("the bad query got %v", err)
				}
			})
		})
	}
}

func TestAQueryOfWhichTheModelRejectsASliceIsSentWhole(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := scaled(1)
		// It wants a query's last row only together with its first, which no probe can know.
		s.before = func(w http.ResponseWriter, r *http.Request, inputs []oip.Tensor) bool {
			sliced := r.Method == http.MethodPost && slices.Contains(firsts(inputs), 1299) && !slices.Contains(firsts(inputs), 1000)
			if sliced {
				http.Error(w, "too few rows", http.StatusBadRequest)
			}
			return sliced
		}
		f := newFront(t, serve(t, s).url+"?per_row=*", serve(t, s).url+"?per_row=*").await(features(1, 1))
		x := features(1000, 300) // over the largest batch
		got, err := f.own(x)
		f.expect("its own tensors", s.model([]oip.Tensor{x}), got, err)
		got, err = f.rank(x)
		f.expect("a ranking query", s.model([]oip.Tensor{x}), got, err)
	})
}

func TestQueriesWhoseSlicesAreRejectedAllGetTheirAnswersUnderLoad(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		const queries, callers, apart = 120, 4, 1000
		size := func(query int) int { return 30 + query*37%271 }
		var rejected atomic.Int64
		s := scaled(1)
		s.before = func(w http.ResponseWriter, r *http.Request, inputs []oip.Tensor) bool {
			rows := map[int]int{} // by query
			for i := 0; r.Method == http.MethodPost && i < inputs[0].Len(); i += 2 {
				rows[int(oip.FloatAt(&inputs[0], i))/apart]++
			}
			for query, n := range rows {
				if query > 0 && n < size(query) {
					rejected.Add(1)
					http.Error(w, "too few rows", http.StatusBadRequest)
					return true
				}
			}
			return false
		}
		f := newFront(t, serve(t, s).url+"?per_row=*", serve(t, s).url+"?per_row=*").await(features(1, 1))
		together(callers, func(first int) {
			for query := 1 + first; query <= queries; query += callers {
				x := features(float32(query*apart), size(query))
				got, err := f.own(x)
				f.expect(fmt.Sprint("query ", query), s.model([]oip.Tensor{x}), got, err)
			}
		})
		if rejected.Load() == 0 {
			t.Error("no query was split")
		}
	})
}

func TestAServerThatFailsAtRandomMakesNoQueryInvalid(t *testing.T) {
	long.Test(t)
	t.Parallel()
	var mu sync.Mutex
	random := rand.New(rand.NewPCG(1, 1))
	for name, c := range map[string]struct {
		status int
		fails  func(turn int64) bool
	}{
		"every other replica lacks the model": {http.StatusNotFound, func(turn int64) bool { return turn%2 == 1 }},
		"a trial, and then three failures":    {http.StatusInternalServerError, func(turn int64) bool { return []bool{true, false, true, true, true, false}[min(5, turn-1)] }},
		"a third of the calls":                {http.StatusInternalServerError, func(int64) bool { mu.Lock(); defer mu.Unlock(); return random.IntN(3) == 0 }},
	} {
		runInVirtualTime(t, name, func(t *testing.T) {
			s := scaled(1)
			server := serve(t, s)
			f := newBriskFront(t, server.url).await(features(1, 1))
			var turn atomic.Int64
			s.before = func(w http.ResponseWriter, r *http.Request, _ []oip.Tensor) bool {
				fails := r.Method == http.MethodPost && c.fails(turn.Add(1))
				if fails {
					http.Error(w, "not now", c.status)
				}
				return fails
			}
			server.Store(&s)
			for i := range 30 {
				if _, err := f.rank(features(float32(i), 1)); errors.Is(err, client.ErrInvalid) {
					t.Fatal(err)
				}
			}
		})
	}
}

func TestQueriesThatWereCutByRowSurviveAnUpgradeToAVersionThatNeedsThemWhole(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		first, second := scaled(1), scaled(1)
		second.version, second.model = "2", func(inputs []oip.Tensor) []oip.Tensor {
			return scoresOf(slices.Repeat([]float32{float32(inputs[0].Rows())}, inputs[0].Rows()))
		}
		server := serve(t, first)
		f := newFront(t, server.url+"?per_row=*").await(features(1, 1))
		// The first version's server holds the query until the second is serving, and then turns out to have changed too.
		held, release := make(chan struct{}), make(chan struct{})
		first.before = func(w http.ResponseWriter, r *http.Request, inputs []oip.Tensor) bool {
			if r.Method != http.MethodPost || firsts(inputs)[0] != 77 {
				return false
			}
			server.Store(&second)
			close(held)
			<-release
			_, _ = w.Write((&oip.Response{Version: "2", Outputs: second.model(inputs)}).Write(w.Header(), false))
			return true
		}
		server.Store(&first)
		var wg sync.WaitGroup
		wg.Go(func() {
			got, err := f.own(features(77, 3))
			f.expect("the query", scoresOf([]float32{3, 3, 3}), got, err)
		})
		<-held
		f.cluster.AddServer(serve(t, second).url)
		tiny.Eventually(t, "the second version serves", func() bool {
			_, err := f.client.Score(t.Context(), client.Query{ModelVersion: "2", Inputs: []oip.Tensor{features(1, 1)}})
			return err == nil
		})
		close(release)
		wg.Wait()
	})
}

func TestAFatalQueryBehindAProxyThatSays503CostsTwoServers(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		var deaths, used atomic.Int64
		var urls []string
		for range 5 {
			var dead, tried atomic.Bool
			s := scaled(1)
			s.before = func(w http.ResponseWriter, r *http.Request, inputs []oip.Tensor) bool {
				if r.Method == http.MethodPost && firsts(inputs)[0] == 1 && !tried.Swap(true) {
					used.Add(1)
				}
				if r.Method == http.MethodPost && firsts(inputs)[0] == -7 && !dead.Swap(true) {
					deaths.Add(1)
				}
				if dead.Load() {
					http.Error(w, "no healthy upstream", http.StatusServiceUnavailable)
				}
				return dead.Load()
			}
			urls = append(urls, serve(t, s).url)
		}
		f := newBriskFront(t, urls...)
		tiny.Eventually(t, "every server serves", func() bool {
			together(20, func(int) { _, _ = f.own(features(1, 1)) })
			return used.Load() == int64(len(urls))
		})
		for range 4 {
			if _, err := f.once(features(-7, 1)); err == nil {
				t.Error("it was answered")
			}
			time.Sleep(700 * time.Millisecond) // for the dead ones to leave
		}
		if deaths.Load() > 2 {
			t.Errorf("%d servers died", deaths.Load())
		}
	})
}
