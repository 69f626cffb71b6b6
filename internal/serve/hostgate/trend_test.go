package hostgate_test

import (
	"testing"
	"time"

	"larkspur/internal/serve/hostgate"
)

// The lengths of the growing turns are from a real dispatcher, whose next took 15, 22, 48 and 77 ms.
func TestALoopThatFallsBehindIsRelievedAndOneThatCatchesUpIsNot(t *testing.T) {
	const deadline, each = 60 * time.Millisecond, 10 * time.Microsecond
	for name, c := range map[string]struct {
		turns   []time.Duration // in tenths of a millisecond
		refuses bool
	}{
		"growing":       {[]time.Duration{59, 86, 94, 94, 123}, true},
		"after a stall": {[]time.Duration{150, 123, 94, 86, 59}, false},
	} {
		g, now, worked, refused := hostgate.New(), time.Hour, time.Duration(0), 0
		g.SetDeadline(deadline)
		g.Review(now, worked)
		play := func(took, idle time.Duration) {
			for range took / each {
				if g.HasRoom(hostgate.Party{ID: 1, Share: 1}, 0, deadline) {
					g.Charge(hostgate.Party{ID: 1, Share: 1}, 1, deadline)
				} else {
					refused++
				}
			}
			now, worked = now+took+idle, worked+took
			g.Review(now, worked)
		}
		for range 300 {
			play(2*time.Millisecond, 300*time.Microsecond)
		}
		refused = 0
		for _, took := range c.turns {
			play(took*time.Millisecond/10, 0)
		}
		if (refused > 0) != c.refuses {
			t.Errorf("%s: %d were refused", name, refused)
		}
	}
}
