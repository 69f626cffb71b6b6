package flow

import (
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
	// A dispatcher that is full has no time for every call, whatever its machines have. So there a batch waits for fullDeferShare of
	// its first query's time, and none is kept brief (journal/a-dispatchers-cores.md).
	fullDeferShare = 0.2
	// A version takes no more queries while the first that waits has used staleShare of its time. Its batches would otherwise all be
	// short, to meet their deadlines, just when its machines have no time to spare.
	staleShare = 0.55
	// A queue of up to smallBursts may wait for staleSmall longer. Refusing it frees little time, and costs its version a large share.
	staleSmall, smallBursts = 0.2, 6
	// A query that borrows is refused at a crowding of yieldCrowd, since with more the rivals' queues all go stale. If its tenant's lists
	// are being cut, that is at cuttingCrowd and one burst more, since the cuts must come first.
	yieldCrowd, cuttingCrowd = 0.3, 0.6
	// A plan allows rivalGain times the rivals' work that waits, since some that comes later goes first too.
	rivalGain = 1.6
	// A version counts as one whose lists can be cut for cutsMemory after the last such list.
	cutsMemory = time.Second
)

// rivalry is a version's place among its rivals.
type rivalry struct {
	rivals      int           // the other versions' members on its machines
	borrows     bool          // its latest query was match.Borrowing
	gap         time.Duration // the mean time between the ends of its machines' batches
	blocksUntil time.Duration // when its latest batch that blocks a slot ends: see blocks
	cutsUntil   time.Duration // see cutsMemory

	// These belong to Shared.
	listed  bool          // as waiting
	matchAt time.Duration // when it next needs a turn
	rank    time.Duration // the least has its turn first
}

// reviewRivalry follows a review of the groups.
func (p *Policy) reviewRivalry() {
	hasManySlots := p.mix.burst*fewSlots < p.capacity*p.mix.usual.Seconds()
	batches := 0.0 // a second
	for _, g := range p.groups {
		batches += g.rate / float64(max(1, g.full.size))
		g.hold = node.Never
		if p.hasRivals() && hasManySlots {
			g.hold = max(briefCosts*g.fixedCost, match.Scale(p.mix.usual, briefShare+(holdShare-briefShare)*p.hosts.Fullness))
		}
	}
	p.rivalry.gap = match.Scale(time.Second, 1/max(1, batches))
}

// due returns the deadline that a version with work competes with. It is earlier by the time that the work needs.
func (p *Policy) due() time.Duration {
	e := &p.queue.entries[0]
	due := e.deadline - match.Scale(p.rivalry.gap, gapShare)
	if p.rivalry.borrows { // a flood would otherwise gain by the length of its queue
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
	needs := p.transit() + 2*p.rivalry.gap + p.timeFor(p.queue.products) + g.Curve.Time(min(size, p.queue.products))
	saved := max(p.groups[0].fixedCost, g.fixedCost)
	busy := min(1, p.pressure.busy)
	if busy < deferFrom && p.hosts.Fullness == 0 {
		return -node.Never
	}
	wait := match.Scale(e.deadline-e.queued, fullDeferShare*p.hosts.Fullness)
	if busy >= deferFrom {
		wait = max(wait, min(deferCosts*saved, match.Scale(e.deadline-e.queued, deferShare*busy)))
	}
	return min(e.deadline-needs, e.queued+wait)
}

// blocks reports whether a batch would hold a slot for longer than some rival's whole deadline, as only a whole query can.
func (m *member) blocks(products int) bool {
	return match.Scale(m.takes(products), holdShare) > m.hold
}

// yieldUntil returns when a batch may start at the earliest. A version that borrows blocks one slot at a time, or it would take
// every slot that was free for an instant.
func (p *Policy) yieldUntil(m *member, size int) time.Duration {
	if p.rivalry.borrows && size > 0 && m.blocks(size) {
		return p.rivalry.blocksUntil
	}
	return -node.Never
}

// rivalGainFor returns what a plan multiplies the rivals' work by. Where lists can be cut, a doubt about the room costs a query the end
// of its list, and not its answer: one that can give up no more is refused only if the work that really waits leaves it no time.
func (p *Policy) rivalGainFor(now time.Duration, e *entry) float64 {
	q := e.Query
	atItsLeast := q.Least == 0 || e.Count <= q.Least
	if atItsLeast && now < p.rivalry.cutsUntil && (q.Standing != match.Borrowing || q.Shortens) {
		return 1
	}
	return rivalGain
}

// rivalsLeaveRoom is the part of hasRoom that stands in for patience. A version can't count on all of its machines' time, so it
// goes by how its queue is really served.
func (p *Policy) rivalsLeaveRoom(now time.Duration, e *entry, ahead int) bool {
	if p.isStale(now, ahead, e.Query.Shortens) {
		return false
	}
	if e.Query.Standing != match.Borrowing {
		return true
	}
	if e.Query.Shortens {
		return p.crowding(e.deadline) <= cuttingCrowd+float64(p.timeFor(int(p.mix.burst)))/float64(p.tightest())
	}
	return p.crowding(e.deadline) <= yieldCrowd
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
