package match

import (
	"math"
	"time"

	"larkspur/internal/catalog"
)

const (
	// assumedCredit stands in, for each slot, on a type that turns out to have a knee which its profile lacks.
	assumedCredit = 200 * time.Millisecond
	dutyMemory    = 2 * time.Second
	// restStages is how many ever longer rests a slow machine gets before it is taken to be slow and not throttled.
	restStages = 4
	// A knee is confirmed by another within confirmWithin. The share that it costs is given back within retryOver,
	// or idleRetry times sooner if the machine had little to do. As in CUBIC, it climbs slowly at first and then ever
	// faster, so a real knee is seldom met again and a false one is soon gone.
	confirmWithin, retryOver, idleRetry = time.Minute, 3 * time.Minute, 6
	// The share is set kneeMargin under the duty between two knees. In case the machine idled, it is set no lower than
	// would have saved mostOverdraft of work between them: knees that are far apart mean that it was nearly right.
	kneeMargin, mostOverdraft = 0.01, 2 * time.Second
	// Each knee may divide the credit by creditCut, down to leastCredit for each slot.
	creditCut, leastCredit = 3, 30 * time.Millisecond
)

// credit mirrors a machine's credit balance from the call times that it reports, and learns where its knee really is.
type credit struct {
	slots          float64
	share, profile float64       // the sustained share: as learned, and as profiled
	lowered        float64       // the share as it was last set
	climbed, retry float64       // how much of the time in which it climbs back has passed, and how much passes each second
	full, listed   time.Duration // the most that the balance can be: as learned, and as profiled
	balance, at    time.Duration // with every booked call paid for, as of the latest one's start
	lastCall       time.Duration // the length of the latest call
	benched        time.Duration // no call may start before this
	stage          int           // how many rests the present slowdown has had
	// busy and span measure its recent duty, and fade together.
	busy, span, seen time.Duration
	worked           time.Duration // in all
	slowed, knee     slowdown      // the latest one, and the latest that a rest cured
}

// slowdown is how things stood when a machine turned slow.
type slowdown struct {
	at, worked time.Duration
	spent      time.Duration // of its credit
	duty       float64
}

func newCredit(t *catalog.Type, now time.Duration) credit {
	c := credit{slots: float64(t.Slots), share: t.SustainedShare(), full: assumedCredit, at: now, seen: now, benched: now}
	if t.Burst != nil {
		c.full = t.Burst.Credit
	}
	c.full *= time.Duration(t.Slots)
	c.profile, c.listed, c.balance, c.knee.at = c.share, c.full, c.full, now-confirmWithin
	return c
}

func (c *credit) refill() float64 { return c.share * c.slots }

func (c *credit) spend(start, takes time.Duration) {
	if start > c.at {
		c.balance, c.at = min(c.full, c.balance+Scale(start-c.at, c.refill())), start
	}
	c.balance -= takes
	c.lastCall = takes
}

// restUntil keeps a guard above zero, for error in the calls still running and for a call that arrives early.
// The guard costs no throughput, since credit comes at the same rate whatever the balance.
func (c *credit) restUntil(noise, kept float64) time.Duration {
	if c.share >= 1 {
		return c.benched
	}
	guard := min(c.full*3/4, min(c.full/2, c.full/10+Scale(c.lastCall, 3*noise*c.slots))+Scale(c.full, kept))
	return max(c.benched, c.at+Scale(guard-c.balance, 1/c.refill()))
}

// level is the balance as a share of the most that it can be.
func (c *credit) level() float64 {
	if c.share >= 1 {
		return 1
	}
	return float64(c.balance) / float64(c.full)
}

// settle corrects the balance by how much longer a call took than was paid for it.
func (c *credit) settle(extra, started, finished time.Duration) {
	c.balance = max(-c.listed-c.lastCall, min(c.full, c.balance-extra))
	elapsed := max(0, finished-c.seen)
	c.seen += elapsed
	c.busy, c.worked = c.busy+finished-started, c.worked+finished-started
	if c.span += elapsed; c.span > dutyMemory {
		c.busy, c.span = Scale(c.busy, float64(dutyMemory)/float64(c.span)), dutyMemory
	}
	if c.share < c.profile {
		c.climbed += c.retry * elapsed.Seconds()
		c.share = min(c.profile, c.lowered+(c.profile-c.lowered)*math.Pow(c.climbed, 4))
	}
	if !c.doubted(finished) {
		c.full = c.listed
	}
}

// doubted reports whether a knee that the machine met still counts against it.
func (c *credit) doubted(now time.Duration) bool {
	return c.share < c.profile || now-c.knee.at < confirmWithin
}

// bench starts to rest a machine that has turned slow.
func (c *credit) bench(now time.Duration) {
	c.slowed = slowdown{now, c.worked, c.full - c.balance, float64(c.busy) / c.slots / float64(max(c.span, time.Millisecond))}
	c.stage = 0
	c.rest(now)
}

// rest gives a slow machine its next rest, or returns false if it has had them all. Together they are long enough to
// climb from the lowest balance to the half at which throttling ends, even if credit comes at half the listed rate.
// Most need far less, and boxes meet a wrong knee together: one rest of the whole length took a pool out for 8 s.
func (c *credit) rest(now time.Duration) bool {
	if c.stage == restStages {
		return false
	}
	whole := Scale(c.listed, 3/(c.profile*c.slots))
	c.benched = now + Scale(c.lastCall, 2/c.share) + whole>>(restStages-max(1, c.stage))
	c.stage++
	return true
}

// lowerKnee learns from a slowdown that a rest has cured. One alone may have passed by itself, so it only lowers the
// credit. From one knee to the next the balance goes from zero to zero, so the duty in between is the real share, or
// less if the machine idled with full credit.
func (c *credit) lowerKnee(now time.Duration) {
	s := c.slowed
	if c.doubted(s.at) {
		gap := float64(max(s.at-c.knee.at, time.Millisecond))
		between := float64(s.worked-c.knee.worked) / c.slots / gap
		least := min(c.share, s.duty) * (1 - float64(mostOverdraft)/gap)
		idle := s.duty < c.share/2
		c.setShare(max(c.share/2, least, (1-kneeMargin)*min(c.share, between)))
		if idle {
			c.retry *= idleRetry // a machine that was mostly idle more likely had two hiccups
		}
	}
	c.knee = s
	c.full = min(c.full, max(s.spent, c.full/creditCut, Scale(leastCredit, c.slots)))
	c.balance, c.at = min(c.balance, c.full/4), max(c.at, now)
}

func (c *credit) setShare(share float64) {
	// Boxes that met their knees together shouldn't all meet them together again, so each takes its own time.
	sooner := 1 + float64(c.worked%1009)/1009/2
	c.share, c.lowered, c.climbed, c.retry = share, share, 0, sooner/retryOver.Seconds()
}
