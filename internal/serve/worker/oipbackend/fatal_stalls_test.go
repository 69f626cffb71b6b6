package oipbackend_test

import (
	"sync"
	"testing"
	"time"

	"larkspur/lab/known"
	"larkspur/lab/mockmodel"
)

// The worker gives its stalled dispatcher up, and attaches again while its server is still dying of the query.
// See journal/bugs/fatal-query-after-a-stall.md.
func TestKnownIssueAFatalQuerySparesTheLastServerThoughItsWorkerAttachesAgain(t *testing.T) {
	known.Issue(t, "a worker that has attached again counts as a survivor, though its server still runs the query")
	inVirtualTime(t, func(t *testing.T) {
		const stall, dying = 1600 * time.Millisecond, 2 * time.Second
		struck := make(chan struct{})
		p := fatalPool(t, 1, 2, habits{OnFatal: mockmodel.HangUp, Dying: dying, Struck: sync.OnceFunc(func() { close(struck) })})
		var wg sync.WaitGroup
		wg.Go(func() {
			q := query(mockmodel.Fatal)
			q.Deadline = 5 * time.Second
			if r, err := p.client.Score(t.Context(), q); err == nil {
				t.Errorf("the fatal query got %v", r)
			}
		})
		<-struck
		time.AfterFunc(stall, p.cluster.Dispatchers[0].Freeze(t))
		wg.Wait()
		time.Sleep(excused)
		if p.crashes() != 1 {
			t.Errorf("%d of 2 servers crashed", p.crashes())
		}
	})
}

// The servers are quick again by the time of the fatal query, so there is time to try each query of its call alone.
func TestKnownIssueTheQueriesInACallWithAFatalOneAreAnsweredAfterASlowSpell(t *testing.T) {
	known.Issue(t, "suspects are grouped by a machine's predicted speed, which a slow spell has left far too low")
	inVirtualTime(t, func(t *testing.T) {
		p := fatalPool(t, 1, 6, habits{})
		for _, s := range p.servers {
			s.Set(habits{Delay: 400 * time.Millisecond})
		}
		p.burst(18, 200, -1)
		for _, s := range p.servers {
			s.Set(habits{Delay: 5 * time.Millisecond, OnFatal: mockmodel.HangUp})
		}
		if failed := p.burst(61, 20, 40); failed > 0 || p.crashes() > 2 {
			t.Errorf("%d good queries failed, and %d servers crashed", failed, p.crashes())
		}
	})
}
