package flow_test

import (
	"testing"
	"time"

	"larkspur/internal/serve/match"
)

// marginSink counts the products whose batches are predicted to end within a tenth of the deadline of their own.
type marginSink struct {
	*sleepers
	tight int
}

func (s *marginSink) Send(m *match.Machine, parts []match.Part) {
	s.sleepers.Send(m, parts)
	for _, p := range parts {
		if p.Query.Deadline-m.LastEnd() < usualDeadline/10 {
			s.tight += p.Count
		}
	}
}

type marginPolicy struct {
	match.Policy
	sink *marginSink
}

func (p marginPolicy) Match(now time.Duration, _ match.Sink) time.Duration {
	return p.Policy.Match(now, p.sink)
}

func TestASmallCellKeepsAMarginWhileItLends(t *testing.T) {
	c := newCell(t, []int{0, 0, 20})
	sink := &marginSink{sleepers: c.sleepers}
	c.policy = marginPolicy{c.policy, sink}
	c.alter = func(q *match.Query) { q.Standing = []match.Standing{match.Favored, match.Borrowing}[c.random.IntN(2)] }
	c.play(1.05, 10*time.Second)
	if sink.tight > c.products/20 {
		t.Errorf("%d of %d products had under a tenth of their time to spare", sink.tight, c.products)
	}
}
