package oipbackend_test

import (
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"larkspur/client"
	"larkspur/internal/base/catalog"
	"larkspur/internal/serve/oip"
	"larkspur/lab/tiny"
)

func TestAQueryThatFailsOnlyBesideAnotherIsNotInvalid(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(http.ResponseWriter){
		"400":                 func(w http.ResponseWriter) { w.WriteHeader(http.StatusBadRequest) },
		"500":                 func(w http.ResponseWriter) { w.WriteHeader(http.StatusInternalServerError) },
		"a closed connection": func(http.ResponseWriter) { panic(http.ErrAbortHandler) },
	} {
		runInVirtualTime(t, name, func(t *testing.T) {
			var device atomic.Bool // it has room for one large query
			var crowded atomic.Int64
			s := scaled(1)
			s.before = func(w http.ResponseWriter, r *http.Request, inputs []oip.Tensor) bool {
				if r.Method != http.MethodPost || firsts(inputs)[0] != 77 {
					return false
				} else if device.Swap(true) {
					crowded.Add(1)
					fail(w)
					return true
				}
				time.Sleep(300 * time.Millisecond)
				device.Store(false)
				return false
			}
			f := newFrontOf(t, tiny.Options{ServerSlots: 2}, serve(t, s).url).await(features(1, 1))
			tiny.Eventually(t, "three queries have been crowded out", func() bool {
				together(2, func(int) {
					got, err := f.own(features(77, 1))
					f.expect("a query", scoresOf([]float32{77}), got, err)
				})
				return crowded.Load() >= 3
			})
		})
	}
}

func TestAServerGetsNoMoreBatchesAtOnceThanItHasSlots(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		const slots = 2
		var running, most atomic.Int64
		s := scaled(1).failOn(func(w http.ResponseWriter) { w.WriteHeader(http.StatusBadRequest) })
		judge := s.before
		s.before = func(w http.ResponseWriter, r *http.Request, inputs []oip.Tensor) bool {
			if r.Method == http.MethodPost {
				if n := running.Add(1); n > slots {
					most.Store(n)
				}
				time.Sleep(10 * time.Millisecond)
				running.Add(-1)
			}
			return judge(w, r, inputs)
		}
		f := newFrontOf(t, tiny.Options{ServerSlots: slots}, serve(t, s).url).await(features(1, 1))
		until := time.Now().Add(3 * time.Second)
		together(3*slots, func(i int) {
			for time.Now().Before(until) {
				if i > 0 {
					got, err := f.own(features(1, 1))
					f.expect("a good query", scoresOf([]float32{1}), got, err)
				} else if _, err := f.own(features(-7, 2)); !errors.Is(err, client.ErrInvalid) { // which brings a trial batch at the next poll
					t.Errorf("a bad query got %v", err)
				}
			}
		})
		if n := most.Load(); n > 0 {
			t.Errorf("%d batches ran at once", n)
		}
	})
}

func TestATrialBatchThatFailsOnlyBesideAnotherKeepsItsMachineInThePool(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		var long, joins, crowded atomic.Int64
		s := scaled(1)
		s.before = func(w http.ResponseWriter, r *http.Request, inputs []oip.Tensor) bool {
			switch {
			case r.URL.Path == "/v2":
				joins.Add(1)
			case r.Method != http.MethodPost:
			case int(firsts(inputs)[0]) == 77: // a control too
				long.Add(1)
				time.Sleep(1500 * time.Millisecond)
				long.Add(-1)
			case firsts(inputs)[0] == -7 || long.Load() > 0 && crowded.Add(1) > 0:
				w.WriteHeader(http.StatusBadRequest)
				return true
			}
			return false
		}
		f := newFrontOf(t, tiny.Options{ServerSlots: 2}, serve(t, s).url).await(features(1, 1))
		before := joins.Load()
		tiny.Eventually(t, "a trial batch has been crowded out", func() bool {
			_, _ = f.own(features(-7, 2)) // which brings one at the next poll
			_, _ = f.own(features(77, 1))
			return crowded.Load() > 0
		})
		time.Sleep(time.Second)
		if joins.Load() > before {
			t.Error("the worker left the pool")
		}
	})
}

func TestEachServersWordTakesOneCall(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		var calls [2]atomic.Int64
		var urls []string
		for i := range calls {
			urls = append(urls, serve(t, scaled(1).failOn(func(w http.ResponseWriter) {
				calls[i].Add(1)
				w.WriteHeader(http.StatusInternalServerError)
			})).url)
		}
		f := newFront(t, urls...).await(features(1, 1))
		tiny.Eventually(t, "both servers fail on a query", func() bool {
			calls[0].Store(0)
			calls[1].Store(0)
			_, err := f.own(features(-7, 1))
			return errors.Is(err, client.ErrModel) && calls[0].Load() > 0 && calls[1].Load() > 0
		})
		if first, second := calls[0].Load(), calls[1].Load(); max(first, second) != 1 {
			t.Errorf("they got it %d and %d times", first, second)
		}
	})
}

func TestABadQueryDoesNotKeepOthersWaitingBehindALongOne(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) { badBehindALongOne(t, 1) })
}

func TestABadQueryIsInvalidThoughItsServerIsSlowToEmpty(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		if err := <-badBehindALongOne(t, 4); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("it got %v", err)
		}
	})
}

// badBehindALongOne has that many short queries follow a bad one while a long one runs, and returns the bad one's error.
func badBehindALongOne(t *testing.T, short int) <-chan error {
	verdict := make(chan error, 1)
	var long, bad atomic.Bool
	release := make(chan struct{})
	s := scaled(1)
	s.before = func(w http.ResponseWriter, r *http.Request, inputs []oip.Tensor) bool {
		switch {
		case r.Method != http.MethodPost:
		case firsts(inputs)[0] == 77:
			long.Store(true)
			<-release
		case firsts(inputs)[0] == -7:
			bad.Store(true)
			w.WriteHeader(http.StatusBadRequest)
			return true
		}
		return false
	}
	curve := catalog.Curve{{Products: 1, Time: 5 * time.Millisecond}, {Products: 100, Time: 6 * time.Millisecond}, {Products: 200, Time: 20 * time.Second}}
	f := newFrontOf(t, tiny.Options{ServerSlots: 4, ServerCurve: curve, Deadline: time.Minute}, serve(t, s).url).await(features(1, 1))
	defer close(release)
	for _, c := range []struct {
		x    oip.Tensor
		seen *atomic.Bool
	}{{features(77, 200), &long}, {features(-7, 1), &bad}} {
		go func() {
			_, err := f.client.Score(t.Context(), client.Query{Inputs: []oip.Tensor{c.x}, Deadline: time.Minute})
			if c.seen == &bad {
				verdict <- err
			}
		}()
		tiny.Eventually(t, "the server has it", c.seen.Load)
	}
	time.Sleep(200 * time.Millisecond) // for its trial batch
	for range short {
		r, err := f.client.Score(t.Context(), client.Query{Inputs: []oip.Tensor{features(1, 1)}, Deadline: 3 * time.Second})
		f.expect("a short query", scoresOf([]float32{1}), r.Outputs, err)
	}
	return verdict
}

func TestALargeQueryThatFailsBringsNoLargeTrialBatchAfterItsVerdict(t *testing.T) {
	t.Parallel()
	for _, status := range []int{http.StatusBadRequest, http.StatusInternalServerError, http.StatusGatewayTimeout} {
		runInVirtualTime(t, http.StatusText(status), func(t *testing.T) {
			var large atomic.Int64
			s := scaled(1).failOn(func(w http.ResponseWriter) { w.WriteHeader(status) })
			judge := s.before
			s.before = func(w http.ResponseWriter, r *http.Request, inputs []oip.Tensor) bool {
				if r.Method == http.MethodPost && inputs[0].Rows() >= 150 {
					large.Add(1)
				}
				return judge(w, r, inputs)
			}
			f := newFront(t, serve(t, s).url).await(features(1, 1))
			if _, err := f.own(features(-7, 150)); err == nil {
				t.Fatal("it was scored")
			}
			before := large.Load()
			time.Sleep(2 * time.Second)
			if large.Load() > before {
				t.Error("a large batch took the slot, unknown to the dispatcher")
			}
		})
	}
}
