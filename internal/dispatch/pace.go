package dispatch

import (
	"time"

	"larkspur/internal/node"
)

const (
	// A busy dispatcher's turns are 1/turnShare of the shortest recent deadline apart, and at most longestTurn.
	turnShare, longestTurn = 50, 2 * time.Millisecond
	// It is busy if such a turn would bring fullTurn queries. A smaller cell has CPU to spare, and no time.
	fullTurn = 12
	// repaceEvery is how long it counts queries for that.
	repaceEvery = 100 * time.Millisecond
)

// pace spaces a busy dispatcher's turns. Each costs a sleep, and finds the caches cold, however little it brings.
type pace struct {
	since    time.Duration
	queries  int
	shortest time.Duration // of their deadlines
}

func (p *pace) note(deadline time.Duration) {
	if p.queries++; p.queries == 1 || deadline < p.shortest {
		p.shortest = deadline
	}
}

// turn returns how far apart turns should be from now on, or 0 for the Env's own choice. It starts a new count.
func (p *pace) turn(now time.Duration) time.Duration {
	turn := min(longestTurn, p.shortest/turnShare)
	if turn*time.Duration(p.queries) < fullTurn*(now-p.since) {
		turn = 0
	}
	*p = pace{since: now}
	return turn
}

// repace also tells the policy, which must send each call that much earlier.
func (d *Dispatcher) repace(now time.Duration) {
	if pacer, ok := d.env.(node.Pacer); ok && now-d.pace.since >= repaceEvery {
		d.link.Turn = d.pace.turn(now)
		pacer.Pace(d.link.Turn)
	}
}
