package dispatch

import (
	"time"

	"larkspur/internal/match"
)

const (
	// A call that is late reaching its machine only idles it, while a late result can miss a deadline.
	outShare, backShare = 0.9, 0.99
	delayStep           = 40 * time.Microsecond
	longestDelay        = 5 * time.Millisecond
	// Lenience is a multiple of the mean lateness of about lateResults.
	lateResults, lenienceFactor, longestLenience = 32, 4, 60 * time.Millisecond
)

// link measures the way to the cell's machines and back, their hosts' wake-ups included.
type link struct {
	match.Link
	out, back delay
	measured  bool
	late      time.Duration // the mean by which the latest results were later than Back allows
}

// lenience is how much longer than usual a machine may keep silent. While most results are late, asking after each
// machine would double the packets of a host that is already short of time.
func (l *link) lenience() time.Duration { return min(longestLenience, lenienceFactor*l.late) }

func newLink() link {
	return link{Link: match.Link{Hop: 500 * time.Microsecond, Out: 200 * time.Microsecond, Back: 500 * time.Microsecond}}
}

// observe takes one call's time in transit, both ways together, and how much slower than the quickest its result was.
func (l *link) observe(now, transit, slowBack time.Duration) {
	hop := max(0, transit) / 2
	if hop < l.Hop || !l.measured {
		l.Hop, l.measured = min(hop, longestDelay), true
	} else {
		l.Hop += min(hop-l.Hop, 50*time.Nanosecond)
	}
	l.out.track(&l.Out, now, transit-2*l.Hop-slowBack, outShare)
	l.back.track(&l.Back, now, slowBack, backShare)
	// The results of one machine that was cut off for a second mustn't speak for the cell.
	l.late += (min(max(0, slowBack-l.Back), longestLenience) - l.late) / lateResults
}

// delay follows a quantile by small steps.
type delay struct{ raised time.Duration }

func (d *delay) track(estimate *time.Duration, now, seen time.Duration, share float64) {
	switch {
	case seen <= *estimate:
		*estimate = max(0, *estimate-time.Duration(float64(delayStep)*(1-share)))
	case now-d.raised > time.Millisecond:
		// One stall of this process delays hundreds of results at once, and says no more than one of them does.
		*estimate, d.raised = min(longestDelay, *estimate+time.Duration(float64(delayStep)*share)), now
	}
}
