package dispatch_test

import (
	"fmt"
	"testing"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
	"larkspur/lab/virtual"
)

// stream has client x send new IDs evenly from now on, taking the deadlines in turn.
func (s *storm) stream(span, gap time.Duration, to string, deadlines ...time.Duration) {
	x := s.nodes["x"]
	for after := time.Duration(0); after < span; after += gap {
		c := &stormAttempt{id: len(s.attempts), due: s.world.Now() + after, deadline: deadlines[len(s.attempts)%len(deadlines)]}
		q, _ := route.Pack(fmt.Sprint("q", c.id), 1, []uint64{1}, nil, c.deadline)
		q.Handle, q.Due, q.To, c.sent = uint64(c.id), x.Origin()+c.due, to, c.due
		s.attempts = append(s.attempts, c)
		x.NewTimer(func() { s.routers[0].Send(&q) }).Set(q.Due)
	}
}

// The pauses end at every moment around the one at which the client hangs up.
func TestAWakingDispatcherWritesNoResponseThatTheClientWillGive(t *testing.T) {
	t.Parallel()
	s, local := newStorm(t, 1), 0
	for pause := deadline; pause < wire.GiveUpAfter(deadline)+2*ms; pause += virtual.Hop * 3 / 4 {
		s.stream(20*ms, ms, "a", deadline)
		s.world.RunFor(10 * ms)
		s.harm("a", "pause", pause)
		s.world.RunFor(time.Second)
	}
	s.noteOutcome(nil)
	for _, c := range s.attempts {
		if res := c.results[0]; res.Local && res.Outcome == wire.DeadlineExceeded {
			local++
			if c.written > 0 {
				t.Fatalf("the dispatcher wrote a response, and the client gave another: %+v", c)
			}
		}
	}
	if local == 0 {
		t.Error("no pause made the client end a query")
	}
}

// Each pause outlasts the short deadline, so the client hangs up and dials again while the dispatcher is frozen.
func TestWithTwoDeadlinesTheClientEndsNoQueryAtADispatcherThatHasWoken(t *testing.T) {
	t.Parallel()
	s := newStorm(t, 1)
	for _, pause := range []time.Duration{120 * ms, 180 * ms, 250 * ms, 380 * ms, 600 * ms} {
		first := len(s.attempts)
		s.stream(time.Second+pause, ms/2, "", deadline, 250*ms)
		s.world.RunFor(500 * ms)
		s.harm("a", "pause", pause)
		woke := s.world.Now() + pause
		s.world.RunFor(3 * time.Second)
		s.expectPredictions(s.attempts[first:], woke)
	}
}

// The dispatcher freezes at each step of a connection's opening, for less than a first ping may take.
func TestAStallWhileConnectingCostsNoLaterQuery(t *testing.T) {
	t.Parallel()
	for step := range time.Duration(8) {
		s := newStorm(t, 1)
		s.routers[0].Close()
		s.routers[0] = s.newRouter(s.nodes["x"])
		s.world.RunFor(step * virtual.Hop)
		s.harm("a", "pause", 200*ms)
		s.world.RunFor(210 * ms)
		s.stream(300*ms, ms, "a", deadline)
		s.world.RunFor(time.Second)
		s.expectPredictions(s.attempts, 0)
	}
}

func (s *storm) expectPredictions(attempts []*stormAttempt, from time.Duration) {
	s.t.Helper()
	for _, c := range attempts {
		if res := c.results[0]; c.due >= from && res.Outcome != wire.Predicted {
			s.t.Fatalf("a query of %v, due %v after the dispatcher woke, ended as %v", c.deadline, c.due-from, res.Outcome)
		}
	}
}
