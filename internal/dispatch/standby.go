package dispatch

import (
	"time"

	"larkspur/internal/match"
	"larkspur/internal/wire"
)

const (
	// A ping has met a stall if it is 1/stalledShare of the workload's deadline late.
	stalledShare = 6
	stallGain    = 1.0 / 64 // for each review
	// A lone cell leaves if the share of reviews with a stall is stallFactor times the standby's, plus manyStalls.
	// That is four in a few seconds, and one that comes alone can't reach it.
	stallFactor, manyStalls = 2, 0.05
)

// stalls follows how often the dispatcher's host, or the way to it, stops. A lone cell has no other to compare its lag
// with, and a standby is always quicker. But both hear the same clients' pings, and load has little bearing on long gaps.
type stalls struct {
	seen  bool    // since the last review
	share float64 // of recent reviews
}

// compareWithStandby hands a lone cell over whole, since it is too small to be shared. The dispatcher goes on
// measuring, and takes no machine back until its host is well.
func (d *Dispatcher) compareWithStandby(now time.Duration) {
	s := &d.strain.stalls
	if s.share -= stallGain * s.share; s.seen {
		s.seen, s.share = false, s.share+stallGain
	}
	// The share takes the lag's place in the registrars' survey, as that part of a second.
	d.claimer.SetLag(match.Scale(time.Second, s.share) + time.Microsecond)
	if usual := d.claimer.UsualLag().Seconds(); usual == 0 || s.share < stallFactor*usual+manyStalls {
		return
	}
	if now >= d.strain.closedUntil {
		d.env.Log().Warn("this dispatcher keeps stalling, and leaves the machines to another")
	}
	d.strain.closedUntil = now + closedFor
	for _, w := range d.workers {
		w.askToMove(wire.Offer)
	}
}
