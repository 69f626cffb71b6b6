// Package turns has the rules that an event loop follows both on real sockets and in virtual time: how long it waits between
// turns, and how busy it reports itself to be.
package turns

import "time"

// A pace saves wake-ups, and costs each frame time. Under quietRate events a second, a loop that woke for each would use about
// 5% of a core, so it doesn't wait at all. From busyRate on it keeps its whole pace. Between them the wait grows with the load,
// so that no load makes it jump (journal/transport.md).
const (
	quietRate, busyRate = 5000, 8000
	// loadSpan is how long events are counted for. A load that comes suddenly is paced after that long.
	loadSpan = 10 * time.Millisecond
	// A loop waits no longer than it takes for turnBytes to be read and written. Beside so many a wake-up costs nothing, and more
	// would fill the sockets' buffers and leave the cache.
	turnBytes = 1 << 20
	// eventBytes take about as long to move as an event takes. So a few thousand wide queries a second make a loop busy.
	eventBytes = 8 << 10
)

// Weight returns how many light events one with so many bytes stands for.
func Weight(bytes float64) float64 { return max(1, bytes/eventBytes) }

// Load measures how much a loop has to do. The loop adds to Events and Bytes as it works.
type Load struct {
	// Events are turns, frames each way, posted functions, and the reads and writes of byte streams.
	Events, Bytes int

	began   time.Duration // when the counts were last 0
	share   float64       // of its pace that the loop keeps
	longest time.Duration // that it waits
}

// Gap follows each turn. It returns the least time from the start of that turn to the start of the next, which is at most pace.
func (l *Load) Gap(now, pace time.Duration) time.Duration {
	l.Events++
	if span := now - l.began; span >= loadSpan {
		events := float64(l.Events)
		rate := events * Weight(float64(l.Bytes)/events) / span.Seconds()
		longest := time.Duration(float64(span) * turnBytes / float64(max(l.Bytes, turnBytes/1000)))
		*l = Load{began: now, share: min(max((rate-quietRate)/(busyRate-quietRate), 0), 1), longest: longest}
	}
	return min(time.Duration(l.share*float64(pace)), l.longest)
}

// Take moves a guest's counts to the loop whose thread runs it.
func (l *Load) Take(guest *Load) {
	l.Events, l.Bytes = l.Events+guest.Events, l.Bytes+guest.Bytes
	guest.Events, guest.Bytes = 0, 0
}
