package flow

import (
	"math"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/serve/match"
)

// These rules keep rivals apart. None applies to a version that has its machines to itself. journal/one-matcher.md has what each gains.
const (
	// A batch can't be interrupted, so it takes at most holdShare of the shortest deadline among its machine's versions.
	holdShare = 0.6
	// It also ends in time for the queries that wait in any rival with up to narrowSlots, as far as leastHold of that length allows.
	narrowSlots, leastHold = 4, 0.4
	// A version with many slots can split its work finely, and one with few must get a slot soon. So where that costs little, the
	// first keeps its batches to briefShare of its deadline. They may always take briefCosts times their fixed cost.
	briefShare, briefCosts = 0.4, 8
	// A version with few slots waits long for its next chance. So it counts as more urgent by gapShare of its gap.
	gapShare = 0.5
	// On busy machines, a batch that isn't full waits for more products. It waits for up to deferCosts times the fixed cost that
	// this saves, and up to deferShare of its first query's time.
	deferCosts, deferShare = 4, 0.35
	// Machines that are less busy than deferFrom have time for every call, so no batch waits.
	deferFrom = 0.4
	// A version takes no more queries while the first that waits has used staleShare of its time. Its batches would otherwise all be
	// short, to meet their deadlines, just when its machines have no time to spare.
	staleShare = 0.55
	// A queue of up to smallBursts may wait for staleSmall longer. Refusing it frees little time, and costs its version a large share.
	staleSmall, smallBursts = 0.2, 6
	// A version that is sent more than its rating yields, mostly by its lead: how far it has also had more than that, from 0 to 1.
	// So however many are overloaded, each gets its rating first. It competes as if its deadline were later, by yieldDelay of its
	// shortest, times its lead and its excess. A flood then goes after any rival that is falling behind.
	yieldDelay = 0.4
	// Its queue holds what it is served in yieldWait of a query's time, at the rate of about the last sentDeadlines, or minSentMemory.
	yieldWait, sentDeadlines = 0.7, 1.5
	minSentMemory            = 100 * time.Millisecond
	// It takes no more queries at a crowding of yieldCrowd, less floodCrowd times its excess and leadCrowd times its lead. With more,
	// the rivals' queues all go stale. One whose lists are being cut starts from cuttingCrowd, since the cuts must come first.
	yieldCrowd, floodCrowd, leadCrowd = 0.3, 0.1, 0.07
	cuttingCrowd, cuttingLeadCrowd    = 0.6, 0.25
	// A plan allows rivalGain times the rivals' work that waits, since some that comes later goes first too.
	rivalGain = 1.6
	// One large query can take a tiny version over its rating. So a version yields only once it has had, or waits for, yieldBursts,
	// or its excess is over floodExcess.
	yieldBursts, floodExcess = 3, 0.6
	// Nor does it yield while its excess takes under harmlessShare of its machines' time. Among ten rivals, one is always falling
	// behind, so it would starve for the sake of next to nothing.
	harmlessShare = 0.05
)

// stake is a version's place among its rivals.
type stake struct {
	rivals int           // the other versions' members on its machines
	yields bool          // see yieldDelay
	delay  time.Duration // by which it does
	lead   float64       // as its latest query arrived

	gap         time.Duration // the mean time between the ends of its machines' batches
	sent        float64       // the products in its batches, each faded over sentMemory
	sentAt      time.Duration
	blocksUntil time.Duration // when its latest batch that blocks a slot ends: see blocks

	// refusingUntil is squeezeMemory after it last refused a query while it was over its rating. Until then it cuts all that
	// it may, unless it has no lead and its machines aren't crowded.
	refusingUntil time.Duration
	// mayCutUntil is as long after it was last sent a query that takes a short answer, while it was over its rating.
	mayCutUntil time.Duration

	// These belong to Shared.
	listed  bool          // as waiting
	matchAt time.Duration // when it next needs a turn
	rank    time.Duration // the least has its turn first
}

// reviewStake follows a review of the groups.
func (p *Policy) reviewStake() {
	hasManySlots := p.mix.burst*fewSlots < p.capacity*p.mix.usual.Seconds()
	batches := 0.0 // a second
	for _, g := range p.groups {
		batches += g.rate / float64(max(1, g.full.size))
		g.hold = node.Never
		if p.hasRivals() && hasManySlots {
			g.hold = max(briefCosts*g.fixedCost, match.Scale(p.mix.usual, briefShare))
		}
	}
	p.stake.gap = match.Scale(time.Second, 1/max(1, batches))
}

// noteArrival decides whether the version yields, as a query arrives.
func (p *Policy) noteArrival(now time.Duration, q *match.Query) {
	s := &p.stake
	s.yields, s.delay, s.lead = false, 0, leadOf(q)
	if q.OverRating && p.hasRivals() {
		p.noteSent(now, 0)
		taken := s.sent + float64(p.queue.products)
		beyondChance := taken > yieldBursts*p.mix.burst || q.Excess > floodExcess
		s.yields = beyondChance && taken*float64(q.Excess) > harmlessShare*p.capacity*p.sentMemory().Seconds()
	}
	if s.yields {
		s.delay = match.Scale(p.mix.listedShortest, yieldDelay*float64(q.Excess)*s.lead)
	}
}

func leadOf(q *match.Query) float64 { return 1 - float64(q.Owed) }

// sentMemory follows the deadline, since a model whose batches take half a second would otherwise seem to get none.
func (p *Policy) sentMemory() time.Duration {
	return max(minSentMemory, match.Scale(p.mix.usual, sentDeadlines))
}

func (p *Policy) noteSent(now time.Duration, products int) {
	s := &p.stake
	s.sent = s.sent*math.Exp(-float64(max(0, now-s.sentAt))/float64(p.sentMemory())) + float64(products)
	s.sentAt = now
}

// due returns the deadline that a version with work competes with. It is earlier by the time that the work needs.
func (p *Policy) due() time.Duration {
	e := &p.queue.entries[0]
	due := e.deadline + p.stake.delay - match.Scale(p.stake.gap, gapShare)
	if p.stake.yields { // a flood would otherwise gain by the length of its queue
		return due
	}
	due -= p.timeFor(p.queue.products)
	if p.whole { // it can't be cut to fit the time that is left
		due -= p.quickestFor(e.Count)
	}
	return due
}

// timeFor returns how long the version's machines would take over that many products, if they did nothing else.
func (p *Policy) timeFor(products int) time.Duration {
	return match.Scale(time.Second, float64(products)/max(1, p.capacity))
}

// deferUntil is fillUntil among rivals. The slot serves them meanwhile, so waiting idles nothing, but the next slot may be two gaps away.
func (p *Policy) deferUntil(g *group, e *entry, size int) time.Duration {
	needs := p.transit() + 2*p.stake.gap + p.timeFor(p.queue.products) + g.Curve.Time(min(size, p.queue.products))
	saved := max(p.groups[0].fixedCost, g.fixedCost)
	busy := min(1, p.pressure.busy)
	if busy < deferFrom {
		return -node.Never
	}
	wait := min(deferCosts*saved, match.Scale(e.deadline-e.queued, deferShare*busy))
	return min(e.deadline-needs, e.queued+wait)
}

// blocks reports whether a batch would hold a slot for longer than some rival's whole deadline, as only a whole query can.
func (m *member) blocks(products int) bool {
	return match.Scale(m.takes(products), holdShare) > m.hold
}

// yieldUntil returns when a batch may start at the earliest. A version that yields blocks one slot at a time, or it would take
// every slot that was free for an instant.
func (p *Policy) yieldUntil(m *member, size int) time.Duration {
	if p.stake.yields && size > 0 && m.blocks(size) {
		return p.stake.blocksUntil
	}
	return -node.Never
}

// ownRoom is room, or less for a version that yields.
func (p *Policy) ownRoom(usable time.Duration) float64 {
	if !p.stake.yields {
		return p.room(usable)
	}
	served := p.stake.sent / p.sentMemory().Seconds() * usable.Seconds() * yieldWait
	return min(p.room(usable), max(served, minBursts*p.mix.burst))
}

// rivalsLeaveRoom is the part of hasRoom that stands in for patience. A version can't count on all of its machines' time, so it
// goes by how its queue is really served.
func (p *Policy) rivalsLeaveRoom(now time.Duration, e *entry, ahead int, leeway float64) bool {
	if p.isStale(now, ahead, leeway > 0) {
		return false
	}
	if !p.stake.yields {
		return true
	}
	if e.Query.Standing != match.Favored {
		if p.crowding(e.deadline, true) > p.crowdLimit(e.Query, leeway > 0) {
			return false
		}
		ahead = p.queue.products // all its classes have one limit, or each could shut the others out
	}
	room := p.ownRoom(e.deadline-now-p.transit()) + leeway
	return float64(ahead) <= room || float64(ahead-p.idleProducts(now)) <= room
}

// crowdLimit returns the crowding at which a query of a version that yields is refused.
func (p *Policy) crowdLimit(q *match.Query, cutting bool) float64 {
	if !cutting {
		return yieldCrowd - floodCrowd*float64(q.Excess) - leadCrowd*leadOf(q)
	}
	// Where the version has few slots, one query moves the crowding by more than the ramp.
	limit := cuttingCrowd + float64(p.timeFor(int(p.mix.burst)))/float64(p.tightest())
	if q.Tenant != 0 { // its share limits it already, and the lead may be another's
		return limit
	}
	return limit - cuttingLeadCrowd*leadOf(q)
}

// isStale reports whether over one burst of products waits ahead of a query, and has waited too long. Where lists are being cut,
// that relieves the queue, so only a long one can be stale.
func (p *Policy) isStale(now time.Duration, ahead int, cutting bool) bool {
	bursts := float64(ahead) / max(1, p.mix.burst)
	if cutting {
		return bursts > smallBursts && p.staleness(now) > staleShare+staleSmall
	}
	return bursts > 1 && p.staleness(now) > staleShare+staleSmall*min(1, smallBursts/bursts)
}

// staleness is the share of its time that the first query in the queue has used.
func (p *Policy) staleness(now time.Duration) float64 {
	if len(p.queue.entries) == 0 {
		return 0
	}
	e := &p.queue.entries[0]
	return 1 - float64(e.deadline-now)/float64(max(1, e.allowed))
}
