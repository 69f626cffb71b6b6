package route

import (
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/outlier"
	"larkspur/internal/serve/registrar"
)

// A dispatcher whose answer to a ping is overdue has stalled. It is ejected: it gets no queries until its next frame.
// That ping is the probe, and nothing is closed, so a false alarm costs little. Replies show life as well as pings do, so
// the router sends an extra ping only where queries keep going out and nothing comes back.
const (
	// A ping's answer is overdue when the router's patience has passed, after the path's slower round trips. As a share
	// of the deadline in use, patience is patiencePerShare times the cell's share of the load, within these bounds. The
	// larger a cell, the more its load harms the others, and the longer a freeze that is best left to its own margin.
	patiencePerShare, minPatienceShare, maxPatienceShare = 4.0 / 3, 1.0 / 6, 1.0 / 3
	// minPatience is about what a busy host's scheduler often adds.
	minPatience = 5 * time.Millisecond
	// An extra ping goes after queriesPerProbe queries and probeShare of the deadline without a frame. So a stall is noticed
	// before many queries are behind it. The share is just over the time for which replies wait for company.
	queriesPerProbe, probeShare = 8, 1.0 / 9
)

// probe notes a query that is about to be sent, and may wait that long for company. A ping leaves at once, so the probe
// waits for the queries' write instead of cutting their run in two.
func (l *link) probe(deadline, now, hold time.Duration) {
	l.patience = time.Duration(float64(deadline) * min(max(l.share*patiencePerShare, minPatienceShare), maxPatienceShare))
	l.unheard++
	if l.owesSince != 0 || l.unheard < queriesPerProbe || float64(now-l.heard) <= float64(deadline)*probeShare {
		return
	}
	if hold > 0 {
		l.probeDue.Set(now + hold)
	} else {
		l.sendProbe()
	}
}

// sendProbe pings, unless a frame or another ping has made that needless.
func (l *link) sendProbe() {
	if l.live && l.owesSince == 0 && l.unheard >= queriesPerProbe {
		l.ping()
	}
}

// awaitAnswer notes a ping.
func (l *link) awaitAnswer() {
	if l.owesSince == 0 && l.live && l.main == l {
		l.owesSince = l.pinged
		l.overdue.Set(l.pinged + l.slowTrip() + max(l.patience, minPatience))
	}
}

// stall ejects the dispatcher if it still owes an answer, and sees to its queries whose IDs it may not have won.
func (l *link) stall() {
	r := l.router
	if l.owesSince == 0 || !l.live || !r.mayEject(l) {
		return
	}
	l.stalled = true
	r.reselect()
	for _, p := range r.open.slots {
		sentHere := p.link != nil && p.link.main == l
		if sentHere && p.holder == wire.UnknownHolder && p.second == nil {
			r.lookAt(p, r.env.Now())
		}
	}
}

// slowTrip is how long the path's slower round trips take, stalls apart.
func (l *link) slowTrip() time.Duration { return l.main.trips.Quickest() + l.main.trips.Spread() }

// mayEject reports whether the other cells can take this one's load. One may always go, if there is another with machines.
func (r *Router) mayEject(one *link) bool {
	var total, ejected float64
	for _, l := range r.links {
		if l.willing() && !l.dormant {
			total += l.weight
			if l.stalled {
				ejected += l.weight
			}
		}
	}
	return (ejected == 0 && one.weight < total) || ejected+one.weight < outlier.MaxShare*total
}

// wake notes a frame from the dispatcher.
func (l *link) wake() {
	if l.quiet > 1 {
		for _, s := range l.sides {
			s.retryDial()
		}
	}
	now := l.router.env.Now()
	if now-l.heard > registrar.Window {
		l.resumed = l.router.sleep.Stamp(now)
	}
	l.quiet, l.heard, l.owesSince, l.unheard = 0, now, 0, 0
	if awake := l.dormant && !l.spare; l.stalled || awake {
		l.stalled, l.dormant = false, l.dormant && !awake
		l.router.reselect()
	}
}
