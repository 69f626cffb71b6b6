package dispatch

import (
	"time"

	"larkspur/internal/match"
	"larkspur/internal/node"
)

// Delays are compared in shares of the workload's deadline.
const (
	// A result is tardy if it is 1/tardyShare later than the link allows. When most of a cell's latest results are, the
	// cause is at this end, and charging each machine for it would only add to it.
	tardyShare, tardyGain, mostTardy = 20, 1.0 / 16, 0.5
	// A machine's allowance is at most 1/detourShare, so that it still gets calls. It fades in about detourMemory.
	detourShare, detourMemory = 3, time.Second
	// A machine rests for about restFactor times whatever its delay has over 1/restShare.
	restShare, restFactor = 10, 8
	// One that is over 1/leastResting of its cell doesn't rest. It would save few packets, and cost many answers.
	leastResting = 10
)

// detour is the delay that one machine's results have and the cell's don't, as in a far zone or on a crowded host.
// The link's allowance can't cover it: that is for all machines, and every one of them would pay.
//
// An allowance alone would shorten the machine's calls, and so give a starved host more of them. So a machine with a long
// delay also rests, outside the policy and the cell's weight, until its host has no more packets than it can carry.
type detour struct {
	// worst is the longest excess lately, and again the longest that has come twice. One stall earns nothing.
	worst, again time.Duration
	faded        time.Duration
	struck       time.Duration // when a tardy result last counted; calls that were out by then met the same delay
	restUntil    time.Duration
	rested       node.Timer // nil until the first rest
}

// allowance returns the time to add for the machine's next call.
func (t *detour) allowance(now, deadline time.Duration) time.Duration {
	if t.worst > 0 {
		left := float64(detourMemory) / float64(detourMemory+now-t.faded)
		t.worst, t.again, t.faded = match.Scale(t.worst, left), match.Scale(t.again, left), now
		if t.again < deadline/tardyShare/2 {
			t.again = 0
		}
	}
	return min(t.again, deadline/detourShare)
}

// timeTrip learns from one call's time in transit, both ways together, and from how much slower than the quickest
// its result was.
func (w *worker) timeTrip(now, transit, slowBack time.Duration) {
	d, l := w.d, &w.d.link
	excess := max(slowBack, transit-2*l.Hop-l.Out) - l.Back
	tardy := excess > d.deadline/tardyShare
	if d.strain.tardy -= tardyGain * d.strain.tardy; tardy {
		d.strain.tardy += tardyGain
	}
	common := d.strain.tardy > mostTardy
	if common || w.machine.Detour == 0 {
		l.observe(now, transit, slowBack)
		l.Out, l.Back = d.held(2*l.Out)/2, d.held(l.Back)
		d.strain.all.note(slowBack, d.deadline)
	}
	if tardy && !common && d.strain.busy == 0 && now-transit >= w.detour.struck {
		w.strike(now, min(excess, d.deadline))
	}
}

func (w *worker) strike(now, excess time.Duration) {
	d, t := w.d, &w.detour
	t.allowance(now, d.deadline)
	repeated := min(excess, t.worst)
	t.worst, t.again, t.faded, t.struck = max(t.worst, excess), max(t.again, repeated), now, now
	over := repeated - d.deadline/restShare
	if over <= 0 || w.machine.Type.Limit(d.deadline)*leastResting > d.standing.capacity {
		return
	}
	if t.rested == nil {
		t.rested = d.env.NewTimer(w.reconsider)
	}
	// The machines of one host would otherwise all come back together.
	t.restUntil = now + match.Scale(over, restFactor*(0.5+d.env.Rand().Float64()))
	t.rested.Set(t.restUntil)
}
