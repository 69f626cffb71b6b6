package pack

import (
	"math"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/match"
)

// turnSlack covers the dispatcher's own late wake-up when it sends a batch just before a slot frees.
func turnSlack(l *match.Link) time.Duration {
	const usualTurn, lateness = 500 * time.Microsecond, 50 * time.Microsecond
	return max(usualTurn, l.Turn) + lateness
}

// warmCredit is the share of its credit down to which a machine is preferred to idle ones. The rest is kept for bursts.
const warmCredit = 0.4

// seat is a machine's place in its group.
type seat struct {
	*match.Machine
	group    *group
	ready    time.Duration // when its next batch should be sent
	frees    time.Duration
	heap     *seats
	index    int
	strength float64 // as counted in the group
	busy     int     // slots, likewise
}

// group is the machines of one type, by when each wants its next batch.
type group struct {
	machineType *catalog.Type
	sizes       sizes
	// warm machines are busy, and have the credit to go straight on. cold holds the rest.
	warm, cold seats
	strength   float64 // summed
	busy       int     // slots that have a batch

	// These follow the traffic; see retune.
	caution    float64       // of a typical machine
	usable     time.Duration // the longest batch that a typical query has time for, in the profile's time
	longest    time.Duration // the longest batch worth running at this load, in the profile's time
	want       int           // the size of a full batch
	overhead   float64       // the products that one more batch costs
	rate       float64       // of the whole group, in products a second
	flushDelay time.Duration // of a result, if its batches are coalesced

	// These are set only for a workload with tiers; see retuneExpress.
	express     []express
	urgentBatch time.Duration   // the length of a typical batch in the first tier
	ends        []time.Duration // of recent batches, in order
}

func (g *group) size() int { return len(g.warm) + len(g.cold) }

// few reports whether the group has so few slots that it matters when each of them frees.
func (g *group) few() bool { return g.size()*g.machineType.Slots <= fewSlots }

// all yields the group's machines.
func (g *group) all(yield func(*seat) bool) {
	for _, heap := range [...]seats{g.warm, g.cold} {
		for _, s := range heap {
			if !yield(s.seat) {
				return
			}
		}
	}
}

// first returns the machine to give a call next: one that is about to free, or else the one that is ready soonest.
// A machine that runs batches back to back is woken once for each, and one that idles in between twice.
func (g *group) first(now time.Duration, o *Options) *seat {
	for {
		s := g.peek(now)
		switch {
		case s.ready == unscheduled:
			s.schedule(now, o)
		case s.ready <= now && s.overdue(now):
			s.place(&g.cold, node.Never) // until its result comes
		case s.heap == &g.warm && s.frees < now:
			s.place(&g.cold, s.ready)
		default:
			return s
		}
	}
}

func (g *group) peek(now time.Duration) *seat {
	if len(g.cold) == 0 || (len(g.warm) > 0 && g.warm[0].ready <= max(now, g.cold[0].ready)) {
		return g.warm[0].seat
	}
	return g.cold[0].seat
}

// schedule sets when the machine's next batch should be sent.
func (s *seat) schedule(now time.Duration, o *Options) {
	link, g := s.Link, s.group
	s.frees, s.FlushDelay = s.FreeAt(now), g.flushDelay
	g.busy -= s.busy
	s.busy = min(s.InFlight(), s.Type.Slots)
	g.busy += s.busy
	ready, busy := s.frees-link.Hop-link.Out-turnSlack(link)-s.FlushDelay/2, s.InFlight() >= s.Type.Slots
	switch rest := s.CooldownKeeping(g.keptCredit()); {
	case busy && s.overrun(now) > maxOverrun(link):
		// A batch queued behind a noisy one would have to allow for both. It costs less to wait for the result.
		s.place(&g.cold, node.Never)
	case rest > s.frees && !o.NoCooldown:
		s.place(&g.cold, rest-link.Hop) // no sooner, since an idle machine starts a batch as it arrives
	case busy && s.Credit() > warmCredit:
		s.place(&g.warm, ready)
	default:
		s.place(&g.cold, ready)
	}
}

// maxOverrun is the overrun above which a machine gets no batch until its result is back. A link that is quieter than the
// rehearsed one doesn't lower it, or slots would idle between batches in a pool that was rated with them busy.
func maxOverrun(l *match.Link) time.Duration {
	return 4 * (2*l.Hop + max(l.Out, match.UsualJitter) + turnSlack(l))
}

// overrun is how much later than predicted the machine's slot may free.
func (s *seat) overrun(now time.Duration) time.Duration {
	uncertain := s.FreeAt(now) - now
	if s.group.urgentBatch > 0 {
		// A long batch may overrun right up to its end, or short ones would pile up behind it while it overruns.
		uncertain = max(uncertain, s.Ending())
	}
	return time.Duration(float64(uncertain) * 3 * s.Noise())
}

// overdue reports whether a result is so late that the machine's timeline can't be trusted.
func (s *seat) overdue(now time.Duration) bool {
	due, busy := s.DueBack()
	return busy && now > due+turnSlack(s.Link)
}

// slot is a machine's next batch, before anything has been put in it.
type slot struct {
	*seat
	// A batch whose profile time is d can hold an entry if d × caution ≤ its deadline − opens.
	opens   time.Duration
	caution float64
	batches int // that the machine will take at once
	// Only an entry that is due by exempt may have a batch longer than longest. If that is an express limit, it ends at lifts.
	longest, exempt, lifts time.Duration
}

func (s *seat) slot(now time.Duration) slot {
	link := s.Link
	start := max(s.FreeAt(now), now+link.Hop+link.Out)
	if s.InFlight() >= s.Type.Slots {
		start += s.lag()
	}
	next := slot{
		seat: s, opens: start + link.Hop + link.Back + s.FlushDelay, caution: s.Caution(), batches: 1,
		longest: s.group.longest, lifts: node.Never,
	}
	next.limit(now)
	return next
}

// lag is how much later than predicted the running batch may end. It adds little to the next batch's own caution,
// because the two errors are independent, unless the next batch is much the shorter.
func (s *seat) lag() time.Duration {
	if next := float64(s.group.urgentBatch); next > 0 {
		return time.Duration(match.CautionSigmas * s.Noise() * (math.Hypot(float64(s.Ending()), next) - next))
	}
	// Under load longest is the end of the curve, which may be many deadlines away. No query would fit behind that.
	return match.Scale(min(s.group.longest, s.group.usable), s.Noise())
}

// fitBy returns the best batch that ends by a deadline.
func (s *slot) fitBy(deadline time.Duration) *fit {
	longest := s.longest
	if deadline <= s.exempt {
		longest = s.group.longest
	}
	return s.group.sizes.within(min(longest, time.Duration(float64(deadline-s.opens)/s.caution)))
}

// needs returns the earliest deadline that leaves that much of the profile's time.
func (s *slot) needs(d time.Duration) time.Duration {
	return s.opens + time.Duration(float64(d)*s.caution) + 1
}
