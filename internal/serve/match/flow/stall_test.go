package flow_test

import (
	"testing"
	"time"

	"larkspur/internal/serve/match"
)

const ms = time.Millisecond

var largeCell = []int{50, 42, 375}

func TestAStallDoesNotMultiplyTheBatches(t *testing.T) {
	c := newCell(t, largeCell)
	c.play(0.7, time.Second)
	c.now += 55 * ms
	c.recount()
	c.play(0.7, usualDeadline)
	if c.batches > 1000 {
		t.Errorf("%d batches in the deadline after a stall", c.batches)
	}
	if held := int(0.7 * c.limit * 0.055); c.dropped > held/2 {
		t.Errorf("%d queries were lost, of %d that the stall held up", c.dropped, held)
	}
	c.dropped = 0
	c.play(0.7, 5*usualDeadline)
	if c.dropped > 0 {
		t.Errorf("%d fresh queries were lost", c.dropped)
	}
}

func TestEachShortStallHasItsStaleQueriesSaved(t *testing.T) {
	for _, other := range []time.Duration{usualDeadline, 20 * time.Second} { // the deadline of every fourth query
		c, n := newCell(t, []int{4, 3, 30}), 0
		c.alter = func(q *match.Query) {
			n++
			if n%4 == 0 {
				q.Deadline = q.Arrived + other
			}
		}
		for range 30 {
			c.play(0.5, 5*usualDeadline)
			c.now += 36 * ms
		}
		if c.dropped > 0 {
			t.Errorf("beside deadlines of %v, %d of %d queries were lost", other, c.dropped, n)
		}
	}
}

func TestAStepFromNoLoadSoonHasFullBatches(t *testing.T) {
	c := newCell(t, largeCell)
	c.play(0.02, time.Second)
	c.play(0.9, 5*ms)
	c.recount()
	c.play(0.9, 10*ms)
	if c.products < 450*c.batches || c.batches == 0 {
		t.Errorf("%d products took %d batches", c.products, c.batches)
	}
}

func TestAFarClientsQueriesAreNotTakenForStale(t *testing.T) {
	const way = 20 * ms
	for _, oneIn := range []int{4, 20, 200} {
		c, n := newCell(t, largeCell), 0
		c.alter = func(q *match.Query) {
			n++
			if n%oneIn == 0 {
				q.Arrived, q.Deadline, q.Way = q.Arrived-way, q.Deadline-2*way, way
			}
		}
		c.play(0.85, 2*time.Second)
		if c.dropped > n/oneIn/100 {
			t.Errorf("%d queries were lost, with %d of %d from far away", c.dropped, n/oneIn, n)
		}
	}
}
