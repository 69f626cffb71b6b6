package dispatch

import (
	"time"

	"larkspur/internal/wire"
)

const (
	// A dispatcher gives machines away at giveStrikes, and each review without blame takes back forgiven of one. Counting only
	// reviews in a row let a host that stalled in two of three keep its whole cell. Moves cost handshakes, so a hiccup must not do.
	giveStrikes, forgiven = 6, 0.2
	// With enough strikes, it gives away this share of its cell at each further one, or leastGiven machines.
	giveShare, leastGiven = 0.06, 8
	// After giving, it takes no machine that has a choice for closedFor. That doubles each time the machines' return
	// brings the trouble back, since a weak host looks well while it has none.
	closedFor, longestClosed = 5 * time.Second, 160 * time.Second
	// The doubling is forgotten once it has been open for twice as long as it was closed, and at least this long. A lone
	// cell that follows the well host in shorter turns misses more than one that stays, since it sees each turn 7 s late.
	leastRemembered = 15 * time.Second
)

// giving is the state of a dispatcher that leaves machines to the others.
type giving struct {
	strikes                float64
	gave                   bool // since it closed
	closedUntil, closedFor time.Duration
}

func (g *giving) closed(now time.Duration) bool { return now < g.closedUntil }

// close keeps machines away, and reports whether they were welcome until now.
func (g *giving) close(now time.Duration) (was bool) {
	switch was = !g.closed(now); {
	case g.closedFor == 0 || now > g.closedUntil+max(2*g.closedFor, leastRemembered):
		g.closedFor = closedFor
	case was:
		g.closedFor = min(2*g.closedFor, longestClosed)
	}
	g.closedUntil, g.gave = now+g.closedFor, g.gave && !was
	return was
}

// Shunned reports whether the dispatcher has left all its machines to the others, because its host is unwell.
func (d *Dispatcher) Shunned() bool {
	return d.strain.closed(d.env.Now()) && d.standing.serving == 0
}

// compare gives machines away if the other dispatchers are well, and this one isn't.
func (d *Dispatcher) compare(now, lag time.Duration) {
	s, earned := &d.strain, d.blame(now, lag)
	if earned == 0 {
		s.strikes = max(0, s.strikes-forgiven)
		return
	}
	if s.strikes = min(s.strikes+earned, giveStrikes+1); s.strikes < giveStrikes {
		return
	}
	if s.close(now) {
		d.env.Log().Warn("this dispatcher hears its peers later than the others do, and leaves machines to them",
			"lag", lag, "usual", d.claimer.UsualLag(), "stalls", s.stalls.share, "for", s.closedFor)
	}
	d.giveMachines()
}

// giveMachines asks a few to move, unless those that were asked before have found no better place yet. The last
// leastCell go together. A cell that was never larger stays, since so few machines say little of its host.
// A lone cell goes whole, since it is too small to be shared.
func (d *Dispatcher) giveMachines() {
	var staying []*worker
	asked := 0
	for _, w := range d.workers {
		switch {
		case w.machine == nil || w.left:
		case w.asked != 0:
			asked++
		default:
			staying = append(staying, w)
		}
	}
	n := min(max(leastGiven, int(giveShare*float64(len(staying))))-asked, len(staying)-leastCell)
	switch {
	case d.lone():
		n = len(staying)
	case n > 0:
		d.strain.gave = true
	case asked == 0 && d.strain.gave:
		n = len(staying)
	}
	for _, i := range d.env.Rand().Perm(len(staying))[:max(n, 0)] {
		staying[i].askToMove(wire.Offer)
	}
}
