package dispatch

import (
	"time"

	"larkspur/internal/match"
	"larkspur/internal/wire"
)

const (
	// A dispatcher is behind the others if its lag is over behindFactor times the usual one, plus 1/behindShare of the deadline.
	behindFactor, behindShare = 1.5, 60
	// Each review in which it is behind is a strike, and each other takes back forgiven of one. Counting only reviews in
	// a row let a host that stalled in two of three keep its whole cell. Moves cost handshakes, so a hiccup must not do.
	giveStrikes, forgiven = 6, 0.2
	// With enough strikes, it gives away this share of its cell at each further one, or leastGiven machines.
	giveShare, leastGiven = 0.06, 8
	// After giving, it takes no machine that has a choice for closedFor. That doubles each time the machines' return
	// brings the lag back, since a weak host looks well while it has none.
	closedFor, longestClosed = 5 * time.Second, 160 * time.Second
)

// giving is the state of a dispatcher that leaves machines to the others.
type giving struct {
	strikes                float64
	gave                   bool // since it closed
	closedUntil, closedFor time.Duration
}

// close keeps machines away, and reports whether they were welcome until now.
func (g *giving) close(now time.Duration) (was bool) {
	switch was = now >= g.closedUntil; {
	case now > g.closedUntil+2*max(g.closedFor, closedFor):
		g.closedFor = closedFor
	case was:
		g.closedFor = min(2*g.closedFor, longestClosed)
	}
	g.closedUntil, g.gave = now+g.closedFor, g.gave && !was
	return was
}

// Shunned reports whether the dispatcher has left all its machines to the others, because its host is unwell.
func (d *Dispatcher) Shunned() bool {
	return d.env.Now() < d.strain.closedUntil && d.standing.serving == 0
}

// compare gives machines away if the other dispatchers are well, and this one isn't.
func (d *Dispatcher) compare(now, lag time.Duration) {
	// One that stands by is always quick, which says nothing of how it would do with machines.
	d.claimer.SetLag(lag * time.Duration(min(d.standing.serving, 1)))
	s, usual := &d.strain, d.claimer.UsualLag()
	well := usual > 0 && usual < s.rest+d.deadline/busyShare
	if !well || lag <= match.Scale(usual, behindFactor)+d.deadline/behindShare {
		s.strikes = max(0, s.strikes-forgiven)
		return
	}
	if s.strikes = min(s.strikes+1, giveStrikes+1); s.strikes < giveStrikes {
		return
	}
	if s.close(now) {
		d.env.Log().Info("this dispatcher hears its peers later than the others do, and gives them machines", "lag", lag, "usual", usual)
	}
	d.giveMachines()
}

// giveMachines asks a few to move, unless those that were asked before have found no better place yet. The last
// leastCell go together. A cell that was never larger stays, since so few machines say little of its host.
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
	case n > 0:
		d.strain.gave = true
	case asked == 0 && d.strain.gave:
		n = len(staying)
	}
	for _, i := range d.env.Rand().Perm(len(staying))[:max(n, 0)] {
		staying[i].askToMove(wire.Offer)
	}
}
