package netloop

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
)

// load measures a loop's events: turns, frames each way, posted functions, and the reads and writes of raw connections.
type load struct {
	events, bytes int // since began
	began         time.Duration
	share         float64       // of its pace that the loop keeps
	longest       time.Duration // that it waits
}

// review follows each turn.
func (l *load) review(now time.Duration) {
	l.events++
	if span := now - l.began; span >= loadSpan {
		rate := float64(l.events) / span.Seconds()
		longest := time.Duration(float64(span) * turnBytes / float64(max(l.bytes, turnBytes/1000)))
		*l = load{began: now, share: min(max((rate-quietRate)/(busyRate-quietRate), 0), 1), longest: longest}
	}
}

// Pace implements node.Pacer.
func (l *Loop) Pace(least time.Duration) { l.pace = least }

// Hurry has the next turn begin without waiting for the pace. It is for a role that has put work off to keep a turn short.
func (l *Loop) Hurry() { l.hurried = true }

// rest waits until the pace allows another turn.
func (l *Loop) rest(lastBegan time.Duration) {
	l.load.review(l.Now())
	pace, due := max(l.opts.Pace, l.pace), lastBegan
	if !l.hurried {
		due += min(time.Duration(l.load.share*float64(pace)), l.load.longest)
	}
	for len(l.lent) > 0 && l.Now() < due && l.crew.help() {
	}
	l.crew.takeSpared() // that was not in a turn
	if pace > 0 {
		l.poller.nap(due - l.Now()) // on one core even a nap of no time lets the process's other goroutines run
	}
	l.hurried = false
}
