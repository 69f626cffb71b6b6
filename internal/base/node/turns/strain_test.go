package turns

import (
	"testing"
	"time"
)

func TestALoopGivesItsWritesAwayOnlyWhileItIsShortOfTime(t *testing.T) {
	var s Strain
	var now, inTurns time.Duration
	for _, step := range []struct {
		why        string
		span, turn time.Duration
		share      float64
		cores      int
		strained   bool
	}{
		{"half busy", time.Second, time.Millisecond, 0.5, 4, false},
		{"paused within a turn", time.Second, time.Second, 1, 4, false},
		{"three quarters busy", 5 * time.Second, time.Millisecond, 0.75, 4, false},
		{"full for a moment", 200 * time.Millisecond, time.Millisecond, 1, 4, false},
		{"full", 500 * time.Millisecond, time.Millisecond, 1, 4, true},
		{"relieved of its writes", time.Second, time.Millisecond, 0.4, 4, true},
		{"lightly loaded", 500 * time.Millisecond, time.Millisecond, 0.2, 4, false},
		{"full, with no core to spare", 2 * time.Second, time.Millisecond, 1, 2, false},
	} {
		for end := now + step.span; now < end; {
			now, inTurns = now+step.turn, inTurns+time.Duration(step.share*float64(step.turn))
			s.Review(now, inTurns, step.cores)
		}
		if s.On() != step.strained {
			t.Errorf("%s: strained is %v", step.why, s.On())
		}
	}
}
