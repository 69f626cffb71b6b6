package dispatch

import (
	"math"
	"time"
)

// Lags are compared in shares of the workload's deadline.
const (
	// One frame counts for at most 1/lagCapShare of it, so that a few frozen machines don't look like a slow host.
	lagCapShare = 4
	// A dispatcher is behind the others if its lag is over behindFactor times the usual one, plus 1/behindShare.
	behindFactor, behindShare = 1.5, 150
	// It is swamped if its lag is 1/swampedShare above that of its network at rest.
	swampedShare = 10
)

const (
	leastLags = 8 // in one review; fewer say nothing
	// strainReviews is how many reviews in a row it takes, since any host stalls now and then.
	strainReviews = 2
	// In each review these shares of the cell are given away, set aside, or taken up again.
	giveShare, parkShare, unparkShare = 0.05, 0.1, 0.05
	// It keeps leastCell machines and leastShare of them at work. Fewer can't be what strains a host, and may not finish
	// a large query in time.
	leastCell, leastShare = 24, 0.3
	// Parking has failed if that many reviews with the fewest machines haven't cut the lag to cureShare of what it was.
	futileReviews, cureShare = 20, 0.75
	// closedFor is how long after it was last behind it takes no machine that has a choice.
	closedFor = 2 * time.Second
)

// strain notices when the dispatcher's host, or the way to it, can't keep up. Left alone that feeds on itself: late
// frames leave less time for each call, shorter calls are more calls, and those make frames later still.
//
// The cure is fewer machines. Load follows them, and unlike a refused query each one takes its calls along.
// They go to other dispatchers if those are doing better. If not they are parked, and the excess load is refused.
type strain struct {
	sum  time.Duration // of the lags since the last review
	lags int

	rest            time.Duration // the lag that load doesn't explain
	behind, swamped int           // reviews in a row
	closedUntil     time.Duration
	parked          float64       // the share of the cell
	before          time.Duration // the lag at which parking began
	futile          int           // reviews in a row
}

// noteLag takes how much later than its quickest a peer's frame was read.
func (d *Dispatcher) noteLag(lag time.Duration) {
	d.strain.sum += min(lag, d.deadline/lagCapShare)
	d.strain.lags++
}

func (d *Dispatcher) reviewStrain(now time.Duration) {
	s, lag := &d.strain, time.Duration(0)
	if s.lags >= leastLags {
		lag = max(s.sum/time.Duration(s.lags), time.Microsecond)
	}
	s.sum, s.lags = 0, 0
	// One that stands by is always quick, which says nothing of how it would do with machines.
	d.claimer.SetLag(lag * time.Duration(min(d.standing.serving, 1)))
	usual := d.claimer.UsualLag()
	s.behind = streak(s.behind, usual > 0 && lag > time.Duration(behindFactor*float64(usual))+d.deadline/behindShare)
	if s.behind >= strainReviews {
		if now >= s.closedUntil {
			d.env.Log().Info("this dispatcher hears its peers later than the others do, and gives them machines", "lag", lag, "usual", usual)
		}
		s.closedUntil = now + closedFor
		d.giveMachines()
	}
	was := s.parked
	if s.judge(lag, d.deadline/swampedShare); was+s.parked > 0 {
		d.park()
	}
	if was == 0 && s.parked > 0 {
		d.env.Log().Warn("this dispatcher or its machines can't keep up, so it uses fewer of them", "lag", lag)
	}
}

func streak(n int, goesOn bool) int {
	if goesOn {
		return n + 1
	}
	return 0
}

// judge moves the parked share, so as to keep the lag within a limit of its level at rest.
func (s *strain) judge(lag, limit time.Duration) {
	if lag > 0 && lag < s.rest {
		s.rest -= (s.rest - lag) / 8
	}
	s.swamped = streak(s.swamped, lag > s.rest+limit)
	s.futile = streak(s.futile, s.parked >= 1-leastShare && float64(lag) > cureShare*float64(s.before))
	switch {
	case s.futile >= futileReviews:
		// The network is just that slow, and parking only loses answers.
		s.rest, s.parked = lag, 0
	case s.swamped >= strainReviews:
		if s.parked == 0 {
			s.before = lag
		}
		s.parked = min(1-leastShare, s.parked+parkShare*(1-s.parked))
	case lag < s.rest+limit/2:
		s.parked = max(0, s.parked-unparkShare)
	case s.swamped == 0:
		s.parked = max(0, s.parked-unparkShare/5)
	}
}

// giveMachines asks a few to move, unless those that were asked before have found no better place yet.
func (d *Dispatcher) giveMachines() {
	var staying []*worker
	asked := 0
	for _, w := range d.workers {
		switch {
		case w.machine == nil || w.left:
		case w.asked:
			asked++
		default:
			staying = append(staying, w)
		}
	}
	n := min(int(math.Ceil(giveShare*float64(len(staying))))-asked, len(staying)-leastCell)
	for _, i := range d.env.Rand().Perm(len(staying))[:max(n, 0)] {
		staying[i].askToMove()
	}
}

// park sets aside the same share of each type.
func (d *Dispatcher) park() {
	share := min(d.strain.parked, 1-leastCell/float64(max(len(d.workers), leastCell)))
	owed := map[string]float64{}
	for _, w := range d.workers {
		if w.machine == nil || w.left {
			continue
		}
		owed[w.config.Type] += share
		if w.parked = owed[w.config.Type] >= 1; w.parked {
			owed[w.config.Type]--
		}
		w.reconsider()
	}
}
