package dispatch

import (
	"time"

	"larkspur/internal/match"
	"larkspur/internal/node"
)

const (
	// A busy dispatcher's turns are 1/turnShare of the shortest recent deadline apart, and at most longestTurn.
	turnShare, longestTurn = 50, 2 * time.Millisecond
	// At its limit on calls they are limitedTurns times as far apart, so that each write to a client or registrar carries more.
	limitedTurns = 2
	// It is busy if such a turn would bring fullTurn queries. A smaller cell has CPU to spare, and no time.
	fullTurn = 12
	// repaceEvery is how long it counts queries for that.
	repaceEvery = 100 * time.Millisecond
)

// pace spaces a busy dispatcher's turns. Each costs a sleep, and finds the caches cold, however little it brings.
type pace struct {
	turn     time.Duration // as last set
	since    time.Duration
	queries  int
	shortest time.Duration // of their deadlines
}

func (p *pace) note(deadline time.Duration) {
	if p.queries++; p.queries == 1 || deadline < p.shortest {
		p.shortest = deadline
	}
}

// next returns how far apart turns should be from now on, or 0 for the Env's own choice. It starts a new count.
func (p *pace) next(now time.Duration) time.Duration {
	turn := min(longestTurn, p.shortest/turnShare)
	if turn*time.Duration(p.queries) < fullTurn*(now-p.since) {
		turn = 0
	}
	*p = pace{since: now, turn: turn}
	return turn
}

// repace applies that. The policy hears of it through each path, since it must send calls that much earlier.
func (d *Dispatcher) repace(now time.Duration) {
	if pacer, ok := d.env.(node.Pacer); ok && now-d.pace.since >= repaceEvery {
		if d.pace.next(now) > 0 && d.limit.engaged() {
			d.pace.turn = match.Scale(d.pace.turn, limitedTurns)
		}
		pacer.Pace(d.pace.turn)
	}
}
