package flow_test

import (
	"testing"
	"time"

	"larkspur/internal/serve/match"
	"larkspur/lab/policies/pack"
)

func TestTheSlotsOfAMachineShareItsWritesInALargeCell(t *testing.T) {
	mids := []int{0, 200, 0}
	c := playCell(t, mids, 0.96)
	if each := float64(c.batches) / float64(c.writes); each < 3.5 || c.dropped > 0 {
		t.Errorf("%.1f batches to a write, and %d queries were lost", each, c.dropped)
	}
	apart := newCellUnder(t, pack.Factory(pack.Options{NoCoalescing: true}), mids).playSteadily(0.96)
	if c.writes > apart.writes/2 || c.batches > apart.batches*21/20 {
		t.Errorf("%d writes and %d batches, against %d and %d without coalescing", c.writes, c.batches, apart.writes, apart.batches)
	}
}

func TestACellThatFillsBatchesSlowlyHasNoCoalescedSlots(t *testing.T) {
	for m := range playCell(t, []int{1, 3, 10}, 0.9).wrote {
		if m.FlushDelay != 0 {
			t.Fatalf("a %s's results linger for %v", m.Type.Name, m.FlushDelay)
		}
	}
}

func TestAShortDeadlineIsServedAmongLongOnesThatWouldCoalesce(t *testing.T) {
	for _, oneIn := range []int{2, 500} {
		c, n := newCell(t, []int{0, 200, 0}), 0
		c.alter = func(q *match.Query) {
			n++
			if n%oneIn == 0 {
				q.Deadline, q.Size = q.Arrived+25*ms, 30
			} else {
				q.Deadline = q.Arrived + time.Second
			}
		}
		c.play(0.6, 8*time.Second)
		if c.dropped > n/oneIn/100 {
			t.Errorf("%d queries were lost, with %d of %d urgent", c.dropped, n/oneIn, n)
		}
	}
}
