package flow

import (
	"iter"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/match"
)

// A result waits for those of its machine's other slots for at most flushShare of the usual deadline, 1.5 ms of 60, and an
// eighth of the shortest.
const flushShare = 0.025

// group is the machines of one type.
type group struct {
	*catalog.Type
	// Curve stands in for the type's, and includes the time for each query: see querytime.go.
	Curve catalog.Curve
	table *table
	// Warm machines are busy, and have the credit to go straight on. The rest are cold.
	warm, cold members
	strength   float64       // the sum of the machines' capacities, as multiples of the profile's
	sampledAt  time.Duration // when sampleIdle last chose one of them

	// Each review sets these.
	full       fit           // the batch of the present length
	fullTime   time.Duration // that it takes by the profile
	slowness   float64       // of the mean machine, as a multiple of the profile's time
	rate       float64       // of the whole group, in products a second
	fixedCost  time.Duration // the time that one more batch adds
	efficient  time.Duration // the profile's time of the shortest batch that loses under marginLoss
	spare      time.Duration // what is left of the shortest usable time after a full batch
	flushDelay time.Duration // how long a result may wait for those of other slots; 0 unless they are coalesced
	hold       time.Duration // the longest that a batch may take: see briefShare
	lead       time.Duration // how much earlier than it must a batch is sent
}

func (g *group) machines() int { return len(g.warm) + len(g.cold) }

// add makes the machine due at once, since it isn't told the time. next schedules it.
func (g *group) add(p *Policy, machine *match.Machine) {
	m := &member{Machine: machine, policy: p, group: g, hold: node.Never}
	m.join()
	m.reweigh()
	m.place(&g.cold, -node.Never)
}

// all yields the machines, those that are ready soonest mostly first.
func (g *group) all(yield func(*member) bool) {
	for _, h := range [...]members{g.warm, g.cold} {
		for _, m := range h {
			if !yield(m.member) {
				return
			}
		}
	}
}

// readyBy yields the machines that are ready for a batch by then.
func (g *group) readyBy(at time.Duration) iter.Seq[*member] {
	return func(yield func(*member) bool) { _ = g.warm.readyBy(0, at, yield) && g.cold.readyBy(0, at, yield) }
}

// fit returns the batch of about that length which ends within a limit, both in the profile's time.
// A batch that is mostly fixed cost is little quicker for being smaller, so the length is at least twice the smallest's.
func (g *group) fit(length, limit time.Duration, tie float64) fit {
	return g.table.within(min(limit, max(length, 2*g.Curve[0].Time)), tie)
}

// resize sets the group's batch for a length, where the usual query has that much usable time.
func (g *group) resize(length, usable time.Duration, tie float64) {
	g.slowness = float64(g.machines()) / g.strength
	limit := match.Scale(usable, 1/g.slowness)
	g.full = g.fit(match.Scale(length, 1/g.slowness), max(limit, g.table.quickest+g.table.step), tie)
	g.fullTime = g.Curve.Time(g.full.size)
	g.rate = g.strength * float64(g.Slots) * g.SustainedShare() * g.full.rate
	g.fixedCost = max(0, 2*g.Curve.Time(g.full.size/2)-g.fullTime)
	g.efficient = g.table.timeFor((1 - marginLoss) * g.table.within(limit, 0).rate)
}

// waitShare returns the share of its usable time that a query can wait before the group's batches lose that share of their rate.
func (g *group) waitShare(usable time.Duration, loss float64) float64 {
	return max(standingShare, 1-g.slowness*float64(g.table.timeFor((1-loss)*g.full.rate))/float64(max(1, usable)))
}

// coalesce decides whether a machine's slots get their batches in one write, end together, and answer in one write.
// That needs batches whose noise fits in the flush delay, and traffic that fills them all within it. Batches that end on whole
// queries can't be cut to end together.
func (g *group) coalesce(usual, shortest time.Duration, throughput float64) {
	g.flushDelay = min(match.Scale(min(usual, minHorizon/2), flushShare), shortest/8)
	noise := match.Scale(g.fullTime, 2*match.CautionSigmas*g.NoiseCV)
	if g.Slots == 1 || g.QueryTime > 0 || noise > g.flushDelay || float64(g.full.size*g.Slots) > throughput*g.flushDelay.Seconds() {
		g.flushDelay = 0
	}
}

// appetite is how many products the group's next machine will take at once.
func (g *group) appetite() int {
	if g.flushDelay == 0 {
		return g.full.size
	}
	return g.full.size * g.Slots
}

// next returns the machine to give a batch next: one that is about to free, or else the one that is ready soonest.
// A machine that runs batches back to back is woken once for each, and one that idles in between twice.
func (g *group) next(now time.Duration) *member {
	for {
		m := g.peek(now)
		switch {
		case m.ready == -node.Never:
			m.schedule(now)
		case m.ready <= now && m.overdue(now):
			m.place(&g.cold, node.Never) // until its result comes
		case m.heap == &g.warm && m.frees < now:
			m.place(&g.cold, m.ready)
		default:
			return m
		}
	}
}

// soonest returns the ready machine that has most time for a batch by a deadline. It starts from one of them.
func (g *group) soonest(now, deadline time.Duration, best *member) *member {
	s := best.slot(now)
	most := s.left(deadline)
	for m := range g.readyBy(now) {
		s = m.slot(now)
		if m.ready != -node.Never && s.left(deadline) > most && !m.overdue(now) {
			best, most = m, s.left(deadline)
		}
	}
	return best
}

func (g *group) peek(now time.Duration) *member {
	if len(g.cold) == 0 || (len(g.warm) > 0 && g.warm[0].ready <= max(now, g.cold[0].ready)) {
		return g.warm[0].member
	}
	return g.cold[0].member
}
