package dispatch_test

import (
	"fmt"
	"testing"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
	"larkspur/lab/twotower"
)

// resend sends one and the same content under a new ID, and returns its outcome.
func (r *rig) resend(shopper uint64) wire.Outcome { return r.resendTo("", shopper) }

func (r *rig) resendTo(dispatcher string, shopper uint64) wire.Outcome {
	return r.resendWithin(dispatcher, shopper, serverDeadline, time.Second)
}

func (r *rig) resendWithin(dispatcher string, shopper uint64, deadline, wait time.Duration) wire.Outcome {
	i := len(r.sent)
	q, err := route.Pack(fmt.Sprint("again", i), shopper, []uint64{1, 2, 3}, nil, deadline)
	must(r.t, err)
	r.sent = append(r.sent, sent{at: r.world.Now(), want: twotower.Append(nil, &q.Rows)})
	r.client.Post(func() { q.Handle, q.Due, q.To = uint64(i), r.client.Now(), dispatcher; r.router.Send(&q) })
	r.world.RunFor(wait)
	return r.sent[i].result.Outcome
}

func TestAFatalQueryThatIsSentAgainAndAgainCostsTwoServersAndNeverTheLast(t *testing.T) {
	for _, killsWorker := range []bool{false, true} {
		for _, servers := range []int{2, 3, 6} {
			r, f := newMortalServers(t, servers)
			f.worker = killsWorker
			want := wire.DeadlineExceeded // a lost worker is no word of the model's, and the last server isn't asked
			if !killsWorker && servers > 2 {
				want = wire.ModelError
			}
			for range 8 {
				if outcome := r.resend(f.shopper); outcome != want {
					t.Errorf("%d servers: it ended as %v", servers, outcome)
				}
			}
			if share := r.offer(20, time.Second, 20); f.crashes != min(2, servers-1) || share < 1 {
				t.Errorf("it crashed %d of %d servers, workers too: %v; then %.2f were in time", f.crashes, servers, killsWorker, share)
			}
		}
	}
}

func TestAContentThatHasBeenScoredIsNotHeldAgainstLaterQueries(t *testing.T) {
	r, f := newMortalServers(t, 2)
	f.sound, f.worker = 1, true
	r.resend(f.shopper)
	r.resend(f.shopper) // its machine dies for reasons of its own
	f.sound = 1
	if outcome := r.resend(f.shopper); outcome != wire.Predicted || f.crashes != 1 {
		t.Errorf("after %d crashes, it ended as %v on the last server", f.crashes, outcome)
	}
}

func TestAFatalQueryThatIsSentToEveryCellCostsNoMore(t *testing.T) {
	for _, servers := range []int{2, 3, 6} {
		r, f := newMortalServers(t, servers)
		r.snapshot.Membership.Cells = 2
		r.snapshot.Membership.Version++
		r.publish()
		r.world.RunFor(5 * time.Second)
		if r.working("a") == 0 || r.working("b") == 0 {
			t.Fatalf("the cells have %d and %d machines", r.working("a"), r.working("b"))
		}
		for i := range 8 {
			r.resendTo([]string{"a", "b"}[i%2], f.shopper)
		}
		if f.crashes != min(2, servers-1) {
			t.Errorf("it crashed %d of %d servers", f.crashes, servers)
		}
	}
}

func TestCrashesThatOnlyCoincideWithAContentDoNotAddUpInOtherCells(t *testing.T) {
	r, f := newMortalServers(t, 10)
	r.snapshot.Membership.Cells = 2
	r.snapshot.Membership.Version++
	r.publish()
	f.worker, f.once = true, true
	for i, cell := range []string{"a", "b", "a", "b"} {
		r.world.RunFor(20 * time.Second)
		f.sound = 0
		if i >= 2 {
			f.sound = 1 << 10
		}
		if outcome := r.resendTo(cell, f.shopper); outcome != wire.Predicted || f.crashes != min(i+1, 2) {
			t.Fatalf("after %d crashes, it ended as %v in cell %s", f.crashes, outcome, cell)
		}
	}
}
