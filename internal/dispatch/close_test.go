package dispatch

import (
	"testing"
	"time"
)

// A real process's clock starts at 0, which no virtual node's does.
func TestClosingDoublesFromTheFirstSecond(t *testing.T) {
	var g giving
	now := time.Second
	for _, seconds := range []time.Duration{5, 10, 20, 40, 80, 160, 160} {
		if !g.close(now) || g.close(now) || g.closedUntil != now+seconds*time.Second {
			t.Fatalf("at %v it closed until %v, want %d s more", now, g.closedUntil, seconds)
		}
		now = g.closedUntil + time.Second
	}
	if g.close(now + 2*longestClosed); g.closedFor != closedFor {
		t.Errorf("after a long calm it closed for %v", g.closedFor)
	}
}
