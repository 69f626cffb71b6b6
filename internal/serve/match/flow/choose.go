package flow

import (
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/serve/match"
)

// Shares of a type's rate that a shorter batch may lose. Each allows more than the last.
const (
	// Older queries go first if that costs up to freeLoss.
	freeLoss = 0.015
	// A batch is cut short by up to marginLoss to keep a margin, or to take urgent queries off a type that would lose more.
	marginLoss = 0.06
	// A query is admitted if its wait would cost up to waitLoss.
	waitLoss = 0.12
	// With a backlog, a query that has waited longer than that is saved only if it costs up to rescueLoss.
	rescueLoss = 0.24
)

const (
	// A batch that is under fullShare of its size waits to fill, for at most fillShare of its first query's time.
	fullShare, fillShare = 0.9, 0.12
	// A small cell whose machines are under spareBusy busy has no use for the time that this would save, if one more
	// batch costs less than the shortest wait. A dearer one would delay the queries behind it.
	spareBusy = 0.5
	// Delay must not make more batches, whose CPU would make more delay. So a batch that is cut to keep its margin keeps
	// minCut of its length, and in a busy cell a query that has waited is saved only by rescueSize of the usual batch.
	minCut, rescueSize = 0.8, 0.5
	// A slot judges each of the first scanExactly entries. Further back, one entry stands for a run that grows by 1/scanDivisor
	// of the way. After a stall, hundreds of free slots would otherwise each judge a thousand stale entries, and stall the cell again.
	scanExactly, scanDivisor = 16, 4
)

// batchFor returns the batch that a slot would run if the entry came first in it.
func (p *Policy) batchFor(s *slot, e *entry, backlog int) fit {
	usable := e.allowed - p.transit()
	length := match.Scale(p.length(s.group, usable, backlog), 1/s.caution)
	length = min(length, max(s.left(e.deadline-p.margin(usable)), s.group.efficient, match.Scale(length, minCut)))
	length = min(length, s.left(e.deadline-match.Scale(usable, minMargin)), s.longest, s.group.hold)
	return s.group.fit(length, s.left(e.deadline), p.tie)
}

// choose picks a slot's batch: size products, from an index of the queue on. The size is 0 if none fits.
func (p *Policy) choose(now time.Duration, s *slot) (index, size int) {
	if p.whole {
		return p.chooseWhole(now, s)
	}
	s.leaveRivalsTime()
	// Only products that an earlier Match left waiting are a backlog. The rest have just arrived.
	backlog := min(p.pressure.backlog, p.queue.products)
	if p.pins {
		index, size = p.firstBatch(s, p.queue.entries, backlog)
		return index, p.runnable(s, index, size)
	}
	index, best := p.youngest(s, backlog)
	if best.size == 0 {
		return 0, 0
	}
	index = p.oldest(now, s, index, best, backlog)
	e := &p.queue.entries[index]
	if p.keepsIdle(now, s.member, e) {
		return 0, 0
	}
	size = p.yield(now, s, index, p.leaveRoom(now, s, e, p.batchFor(s, e, backlog)).size)
	return index, p.lastResort(s, e, p.runnable(s, index, size))
}

// runnable returns the size to send, for a batch from an index of the queue on. On some machines, a batch that the queue can't fill
// may take longer than the full one.
func (p *Policy) runnable(s *slot, index, size int) int {
	if size > 0 && (s.group.table.dips || s.PrefersSizes()) {
		size = s.Fit(max(1, p.queue.count(index, size)))
		for size > 0 && s.group.Curve.Time(size) > s.left(p.queue.entries[index].deadline) {
			size = size * 15 / 16
		}
	}
	return size
}

// lastResort returns a larger size for a query that waits alone, if batches of that size would make it late: each round
// of the slots pays a batch's fixed cost again. One round is then tried, without caution, if it is expected to be in time.
func (p *Policy) lastResort(s *slot, e *entry, size int) int {
	round, curve := size*p.slots, s.group.Curve
	contended := len(p.queue.entries) > 1 || len(p.groups) > 1
	if round == 0 || e.work <= round || contended {
		return size
	}
	rounds, rest, share := (e.work-1)/round, (e.work-1)%round/p.slots+1, (e.work-1)/p.slots+1
	late := time.Duration(rounds)*curve.Time(size)+curve.Time(rest) > s.left(e.deadline)
	if late && share <= curve.Max() && s.takes(share) <= e.deadline-s.opens {
		return share
	}
	return size
}

// youngest returns the best batch on offer: that of the entries with most time, down to where they fill it.
func (p *Policy) youngest(s *slot, backlog int) (index int, best fit) {
	entries := p.queue.entries
	index = len(entries)
	for products, rate := 0, 0.0; index > 0 && (best.size == 0 || products < best.size); {
		f := p.batchFor(s, &entries[index-1], backlog)
		if f.size == 0 || (f.size <= products && f.rate < rate) {
			break
		}
		index--
		best, products = f, products+entries[index].work
		rate = s.group.Curve.Rate(min(products, f.size))
	}
	return index, best
}

// oldest returns the first entry, up to an index, that the slot should start its batch with. It passes over those that
// would cut the batch short, if a type that loses less on a short batch will get to them in time.
func (p *Policy) oldest(now time.Duration, s *slot, index int, best fit, backlog int) int {
	if index == 0 {
		return 0
	}
	others, ahead := p.othersFor(now, s.group), 0
	var step int
	for i := 0; i < index; i += step {
		step = min(index-i, 1+max(0, i-scanExactly)/scanDivisor)
		e, products := &p.queue.entries[i], 0
		for k := range step {
			products += p.queue.entries[i+k].work
		}
		switch f := p.batchFor(s, e, backlog); {
		case f.rate >= (1-freeLoss)*best.rate && p.largeEnough(f, best):
			return i
		case p.cover(others, e.deadline, ahead+products):
			ahead += products
		case f.size > 0 && p.worthSaving(s, e, f):
			return i
		}
	}
	return index
}

// othersFor returns the next slot of each type that loses less than g on a short batch, or in a small cell, all their slots.
func (p *Policy) othersFor(now time.Duration, g *group) []slot {
	others := p.plan.slots[:0]
	for _, other := range p.groups {
		switch {
		case p.hasRivals(): // they may take that slot first
		case other.fixedCost >= g.fixedCost:
		case p.slots <= fewSlots:
			for m := range other.all {
				p.plan.frees = m.AppendFrees(p.plan.frees[:0], now)
				for _, at := range p.plan.frees {
					others = append(others, m.slotAt(now, at))
				}
			}
		default:
			next := other.peek(now)
			frees := max(next.frees, next.ready)
			if next.ready == node.Never { // each of them waits for a result
				frees = now + other.Curve.Time(other.full.size)/time.Duration(other.machines()*other.Slots)
			}
			others = append(others, next.slotAt(now, frees))
		}
	}
	p.plan.slots = others
	return others
}

// cover reports whether the types of those slots can score that many products by a deadline. A small cell's have no
// even rate. Each counts for half of one batch, since admission has planned other queries on it, and goes on doing so.
func (p *Policy) cover(others []slot, deadline time.Duration, products int) bool {
	left := float64(products)
	for i := range others {
		g, available := others[i].group, others[i].left(deadline)
		switch f := g.table.within(available, p.tie); {
		case p.slots <= fewSlots:
			left -= float64(f.size / 2)
		case f.size > 0:
			wait := max(0, available-g.efficient)
			left -= float64(f.size) + g.rate*wait.Seconds()*min(1, float64(f.size)/float64(g.full.size))
		}
		if left <= 0 {
			return true
		}
	}
	return false
}

// worthSaving reports whether an entry that has waited should get a short batch. That takes time from the queries
// behind it, so with a backlog, saving one would lose several. A short deadline alone doesn't count against it.
func (p *Policy) worthSaving(s *slot, e *entry, f fit) bool {
	usable := e.allowed - p.transit()
	// No limit for an overload holds favored queries back. So if batches at that rate couldn't clear the queue in a deadline,
	// all that waits would come to need saving too, for good.
	if rate := f.rate * float64(p.slots); e.Query.Standing == match.Favored && !p.large(e) &&
		float64(p.queue.products) > rate*usable.Seconds() && 2*rate < p.capacity {
		return false
	}
	hostsCalm := p.hostLoad == 0 && p.hosts.Jitter < match.Scale(usable, fillShare)
	if p.slots <= fewSlots || p.large(e) || hostsCalm {
		return true // no stall held it up, and it was admitted for the wait that it has had
	}
	fresh := s.group.fit(p.length(s.group, usable, 0), usable, p.tie)
	return f.rate >= fresh.rate*(1-rescueLoss)*min(1, 2*p.Pressure()) && p.largeEnough(f, fresh)
}

// largeEnough reports whether the hosts can afford a batch in place of the usual one. A small batch costs them as much
// as a full one, so saving a whole queue that way could cause the next stall.
func (p *Policy) largeEnough(f, usual fit) bool {
	return float64(f.size) >= rescueSize*float64(usual.size)*max(p.pressure.load(), p.hostLoad)
}

// fillUntil returns how long a batch may wait to fill, if reserved products are left to types that choose earlier.
// It waits no longer than the fixed cost that a fuller batch saves, and hardly at all in a cell with little to do.
// A query that has time for little more than the quickest batch doesn't wait.
func (p *Policy) fillUntil(g *group, index, size, reserved int) time.Duration {
	if size == 0 || p.whole || float64(p.queue.products-reserved) >= fullShare*float64(min(size, g.full.size)+g.appetite()-g.full.size) {
		return -node.Never
	}
	e := &p.queue.entries[index]
	if p.hasRivals() { // the slot serves other versions meanwhile, so waiting costs it nothing
		return p.deferUntil(g, e, size)
	}
	saved := max(retryEvery, p.groups[0].fixedCost, g.fixedCost)
	hasTimeToSpare := p.slots <= fewSlots && p.pressure.busy < spareBusy && p.hostLoad == 0
	if hasTimeToSpare && saved == retryEvery {
		return -node.Never
	}
	return min(e.deadline-p.transit()-2*g.table.quickest, e.queued+min(saved, match.Scale(e.deadline-e.queued, fillShare*p.pressure.load())))
}
