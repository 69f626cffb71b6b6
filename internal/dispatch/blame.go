package dispatch

import (
	"time"

	"larkspur/internal/match"
)

const (
	// A dispatcher is behind the others if its lag is over behindFactor times the usual one, plus 1/behindShare of the deadline.
	behindFactor, behindShare = 1.5, 60

	// A ping has met a stall if it is 1/stalledShare of the deadline late.
	stalledShare = 6
	stallGain    = 1.0 / 64 // for each review
	// A dispatcher keeps stalling if its share of reviews with a stall is stallFactor times the usual one, plus manyStalls.
	// That is four in a few seconds, and one that comes alone can't reach it.
	stallFactor, manyStalls = 2, 0.05
)

// stalls follows how often the dispatcher's host, or the way to it, stops.
type stalls struct {
	seen  bool    // since the last review
	share float64 // of recent reviews
}

func (s *stalls) review() {
	if s.share -= stallGain * s.share; s.seen {
		s.seen, s.share = false, s.share+stallGain
	}
}

// lone reports whether one cell has all the machines, while the other dispatchers stand by.
func (d *Dispatcher) lone() bool { return d.view.Roster.Cells == 1 }

// blame tells the others how this dispatcher fares, and returns the strikes that it earns by faring worse than they do.
//
// Cells compare their lags. A lone cell can't, since a standby is always quicker. But both hear the same clients' pings,
// and load has little bearing on long gaps, so it compares stalls.
func (d *Dispatcher) blame(now, lag time.Duration) float64 {
	s := &d.strain
	// The lag of one without machines says nothing of how it would do with them.
	d.claimer.SetLag(lag * time.Duration(min(d.standing.serving, 1)))
	// Machines that were sent to a closed one would only keep knocking.
	d.claimer.SetStalls(s.stalls.share, !s.closed(now))
	switch {
	case d.lone() && d.keepsStalling():
		return giveStrikes // the share has taken several stalls to grow
	case !d.lone() && d.behind(lag):
		return 1
	}
	return 0
}

// behind reports whether the other dispatchers are well, and this one hears its peers later than they do.
func (d *Dispatcher) behind(lag time.Duration) bool {
	usual := d.claimer.UsualLag()
	well := usual > 0 && usual < d.strain.rest+d.deadline/busyShare
	return well && lag > match.Scale(usual, behindFactor)+d.deadline/behindShare
}

func (d *Dispatcher) keepsStalling() bool {
	usual, known := d.claimer.UsualStalls()
	return known && d.strain.stalls.share >= stallFactor*usual+manyStalls
}
