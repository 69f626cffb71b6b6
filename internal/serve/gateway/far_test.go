package gateway

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"larkspur/internal/base/httploop"
)

func TestAPingThatIsOnlyOnItsWayShowsNoPartition(t *testing.T) {
	const now = time.Minute
	for _, trip := range []time.Duration{0, 150 * time.Millisecond, 350 * time.Millisecond, 600 * time.Millisecond} {
		for more, want := range map[time.Duration]bool{0: false, 40 * time.Millisecond: false, shortestCut: true} {
			c, micros := new(conn), uint32(trip.Microseconds())
			c.measure(&unix.TCPInfo{Min_rtt: micros, Rtt: 2 * micros})
			if c.justCut(httploop.Silence{Cut: trip + more, CutEnded: now}, now) != want {
				t.Errorf("a wait of %v beyond a round trip of %v counts as a partition: %v", more, trip, !want)
			}
		}
	}
}
