package calm

import (
	"fmt"
	"testing"
	"time"
)

// Allow ends a play of Replay if the span's stalls add up to more than that. Call it before looking at what a stall can change, and
// after the checks that must hold whatever the host does.
func (s Span) Allow(t testing.TB, most time.Duration) {
	t.Helper()
	if _, lost := look(); lost-s.lost > most {
		t.Skipf("the host stalled for %v, so this is played again", lost-s.lost)
	}
}

// Replay plays a scenario until Allow lets it finish. A failure is never played again. The scenario mustn't call t.Parallel.
func Replay(t *testing.T, play func(t *testing.T)) {
	const plays = 30
	for i := range plays {
		void := false
		passed := t.Run(fmt.Sprint("play ", i+1), func(t *testing.T) {
			defer func() { void = t.Skipped() }()
			play(t)
		})
		if !passed || !void {
			return
		}
	}
	t.Fatalf("the host stalled in each of %d plays", plays)
}
