package oipbackend_test

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"larkspur/client"
	"larkspur/lab/mockmodel"
	"larkspur/lab/tiny"
)

// fatalPool has one cell or two. It waits until each of its servers has scored a query.
func fatalPool(t *testing.T, cells, servers int, h habits) *pool {
	h.Delay = 5 * time.Millisecond
	p := startPool(t, tiny.Deadline, slices.Repeat([]habits{h}, servers)...)
	if cells == 1 {
		p.cluster.Dispatchers[1].Kill()
	}
	p.serving("1")
	tiny.Eventually(t, "every server is in use", func() bool {
		var before []int
		for _, s := range p.servers {
			before = append(before, s.Batches())
		}
		p.burst(60, 200, -1)
		return slices.EqualFunc(p.servers, before, func(s *mockmodel.Server, batches int) bool { return s.Batches() > batches+2 })
	})
	return p
}

// burst sends queries all at once, so that they share batches, and returns how many of the good ones failed.
func (p *pool) burst(queries, products, fatal int) (failed int) {
	var wg sync.WaitGroup
	errs := make([]error, queries)
	for i := range queries {
		first := float64(i)
		if i == fatal {
			first = mockmodel.Fatal
		}
		wg.Add(1)
		p.must(p.client.Go(p.Context(), query(slices.Repeat([]float64{first}, products)...), func(r client.Result, err error) {
			defer wg.Done()
			errs[i] = err
			if err == nil && (i == fatal || r.Scores[0] != float32(i)) {
				p.Errorf("query %d got %v", i, r.Scores)
			}
		}))
	}
	wg.Wait()
	for i, err := range errs {
		if err != nil && i != fatal {
			failed++
		}
	}
	return failed
}

func (p *pool) crashes() (n int) {
	for _, s := range p.servers {
		if s.Crashed() {
			n++
		}
	}
	return n
}

var deaths = map[string]habits{
	"it exits":           {OnFatal: mockmodel.HangUp},
	"it exits slowly":    {OnFatal: mockmodel.HangUp, Dying: 100 * time.Millisecond},
	"its device is lost": {OnFatal: http.StatusInternalServerError},
}

func TestTheQueriesInACallWithAFatalOneAreAnswered(t *testing.T) {
	t.Parallel()
	for name, h := range deaths {
		for _, servers := range []int{3, 6} { // of three, one is alone in its cell
			runInVirtualTime(t, fmt.Sprintf("%s, %d servers", name, servers), func(t *testing.T) {
				p := fatalPool(t, 2, servers, h)
				failed := p.burst(61, 20, 40)
				if failed > 0 || p.crashes() > 2 {
					t.Errorf("%d good queries failed, and %d servers crashed", failed, p.crashes())
				}
			})
		}
	}
}

func TestOneQueryNeverTakesDownTheLastServer(t *testing.T) {
	t.Parallel()
	for name, h := range deaths {
		for _, cells := range []int{1, 2} {
			runInVirtualTime(t, fmt.Sprintf("%s, %d cells", name, cells), func(t *testing.T) {
				p := fatalPool(t, cells, 2, h)
				p.burst(1, 20, 0)
				failed := p.burst(20, 20, -1)
				if failed > 0 || p.crashes() != 1 {
					t.Errorf("%d later queries failed, and %d servers crashed", failed, p.crashes())
				}
			})
		}
	}
}
