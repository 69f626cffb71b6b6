package pack

import (
	"time"

	"larkspur/internal/serve/match"
)

// A machine's batches can be coalesced: those for all its slots leave in one write, end together, and come back in one
// write.
const (
	// flushDelayShare of the usual deadline is how long a result may wait for the others that it is coalesced with.
	flushDelayShare = 0.025
	// It is at most maxFlushDelay. A noisy slot idles for as long as its result is held.
	maxFlushDelay = 3 * time.Millisecond
	// It is at most urgentShare of the shortest deadline, which counts for one or two urgentMemory after its last query.
	// One that the workload doesn't list counts as minUrgent or more, so that a stray query can't stop all coalescing.
	urgentShare, urgentMemory, minUrgent = 0.125, 10 * time.Second, 16 * time.Millisecond
	// coalesceSigmas of a batch's noise must fit in that time, or the batches would seldom end within it.
	coalesceSigmas = 5
	// A batch is cut short to end with the machine's others, unless that leaves under minCut of it, or costs
	// over cutCost of its rate.
	minCut, cutCost = 0.33, 0.04
)

// coalesces reports whether the variant can size a batch at will, as ending together takes.
func (o *Options) coalesces() bool {
	resizes := !o.NoMerge && !o.NoSplit
	return !o.NoCoalescing && resizes && !o.MinCost
}

// urgency follows the shortest deadline. The usual one is a mean, and its flush delay may be all the time that a query has.
type urgency struct {
	listed, latest, before time.Duration
	since                  time.Duration
}

func (u *urgency) see(now, deadline time.Duration) {
	if now-u.since > urgentMemory {
		u.latest, u.before, u.since = u.listed, u.latest, now
	}
	u.latest = min(u.latest, max(deadline, minUrgent))
}

func (u *urgency) shortest() time.Duration { return min(u.latest, u.before) }

func (t *traffic) flushDelay() time.Duration {
	return min(maxFlushDelay, match.Scale(t.slack, flushDelayShare), match.Scale(t.urgency.shortest(), urgentShare))
}

// reviewCoalescing decides whether the type's batches are coalesced. That takes time from each batch, so it needs a curve that
// loses next to nothing by it, and traffic that fills a batch for every slot at once.
func (g *group) reviewCoalescing(usable time.Duration, t *traffic) {
	kind, flushDelay := g.machineType, t.flushDelay()
	left := g.sizes.within(min(g.longest, match.Scale(usable-2*flushDelay, 1/g.caution)))
	g.flushDelay = 0
	if kind.Slots > 1 && left.rate >= (1-comfortCost)*g.fullRate() &&
		match.Scale(g.fullBatch(), coalesceSigmas*kind.NoiseCV) <= flushDelay &&
		float64(g.want*kind.Slots) <= t.lasting*flushDelay.Seconds() {
		g.flushDelay = flushDelay
	}
}

// appetite is how many products the type's next machine will take at once.
func (g *group) appetite() int {
	if g.flushDelay == 0 {
		return g.want
	}
	return g.want * g.machineType.Slots
}

// coalesce returns how many batches the machine should get together with its next.
func (s *seat) coalesce(now time.Duration) int {
	if s.FlushDelay == 0 {
		return 1
	}
	return max(1, s.FreeBy(s.FreeAt(now)+s.FlushDelay))
}

// inPhase cuts a batch so that it ends with the last of the machine's others.
func (s *slot) inPhase(now time.Duration, c choice) choice {
	if s.FlushDelay > 0 {
		size, curve := s.Within(s.BusyUntil()-s.FreeAt(now)), s.Type.Curve
		if size < c.size && float64(size) >= minCut*float64(c.size) && curve.Rate(size) >= (1-cutCost)*curve.Rate(c.size) {
			c.size = size
		}
	}
	return c
}

// follow sends the other coalesced batches, as far as there are full batches for it.
func (p *Policy) follow(now time.Duration, s *seat, batches, reserved int, out match.Sink) {
	for ; batches > 0 && len(p.queue.entries) > 0; batches-- {
		if s.CooldownUntil() > s.frees && !p.options.NoCooldown {
			break
		}
		slot := s.slot(now)
		c := p.pick(now, &slot, reserved)
		if c.size == 0 {
			return
		}
		p.send(now, s, c, out)
	}
}
