package flow

import (
	"math"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/serve/match"
)

// A small cell's queue empties and fills each time that a slot frees, so it says little about an overload. The work that
// the cell owes, waiting or running, changes smoothly. At half of a deadline, the next query only just has time.
const (
	// In an overload the cell owes at most owedShare of a deadline, so that it has room for chance when the overload ends.
	owedShare = 0.33
	// It may owe cutRoom more for a tenant whose lists are being cut, since the cuts must come before any refusal.
	cutRoom = 0.4
	// A lull gives back room for lullWorth times its products, so the limit lifts within a few queries.
	lullWorth = 7
	// A lull counts for at most maxLull bursts, and minHorizon of work. Chance seldom uses that up, and an overload soon does.
	maxLull = 50
	// The overload's rate is judged over refusedMemory queries, which outlasts a chance burst just after its end.
	refusedMemory = 200
	// maxPlayed bounds the entries that one admission plays out, ahead of the new one and behind it. So many take the slots
	// several rounds, and a rate tells their time as well.
	maxPlayed = 512
	// Entries aren't played out if the cell's rate would score ampleFactor times their products in time. With deadlines of
	// seconds, that spares each admission hundreds of batches (journal/quicker-ci.md).
	ampleFactor = 1.5
)

// plan plays the queue out on the slots' predicted free times, where one query is too much of the work for a rate to tell.
type plan struct {
	slots   []slot
	entries []entry // with the products that are still to be planned
	frees   []time.Duration
	order   openings

	// lull is by how many products the latest arrivals fall short of a rate between the cell's and the overload's. That
	// is a CUSUM test, which tells the start and the end of an overload within a few queries.
	lull    float64
	refused float64 // the share of about the last refusedMemory queries. A short one counts for the share that was cut.
	// Queries come out of order from several senders, so the one before this was due at previous, and the latest at arrived.
	arrived, previous time.Duration
	possible          float64 // the products that the cell could have scored in the time between the last two to come
}

// noteGap counts the time before an arrival toward the lull.
func (pl *plan) noteGap(p *Policy, arrived time.Duration) {
	passed := p.utmost * max(0, arrived-pl.arrived).Seconds()
	pl.possible = p.capacity * (arrived - pl.previous).Abs().Seconds()
	pl.arrived, pl.previous = max(pl.arrived, arrived), arrived
	// Arrivals come at 1 ÷ (1 − refused) of the cell's rate, and the test is halfway to that, as a ratio.
	gained := passed * p.pressure.efficiency() / math.Sqrt(1-pl.refused)
	pl.lull = min(maxLull*p.mix.burst, p.capacity*minHorizon.Seconds(), pl.lull+gained)
}

// noteQuery counts the arrival itself, after its admission. Queries that come all at once are no overload, however many.
func (pl *plan) noteQuery(q *match.Query, work int, admitted bool) {
	pl.lull, pl.refused = max(0, pl.lull-min(float64(work), maxLull*pl.possible)), pl.refused-pl.refused/refusedMemory
	if !admitted {
		pl.refused += 1.0 / (refusedMemory + 1)
	} else if q.Cut > 0 {
		pl.refused += float64(q.Cut) / float64(q.Listed()) / (refusedMemory + 1)
	}
}

// listSlots sets slots to when each slot next frees. For a small cell, it returns what the machines would score in the time
// that their batches still take.
func (pl *plan) listSlots(p *Policy, now time.Duration) (running float64) {
	pl.slots = pl.slots[:0]
	for _, g := range p.groups {
		rate := g.full.rate * g.SustainedShare() / float64(time.Second)
		for m := range g.all {
			pl.frees = m.AppendFrees(pl.frees[:0], now)
			first, rest := m.FreeAt(now), m.CooldownUntil()
			for _, at := range pl.frees {
				if at > now && p.slots <= fewSlots {
					running += float64(at-now) * rate * m.strength
				}
				if at > first && at == rest {
					at += m.Link.Out + turnSlack(m.Link) // a batch isn't sent ahead to a machine that cools down
				}
				if at == first {
					pl.slots = append(pl.slots, m.slot(now)) // as Match will see it, with the error of the batch that runs
				} else {
					pl.slots = append(pl.slots, m.slotAt(now, at))
				}
			}
		}
	}
	return running
}

// holds reports whether a new entry, at that index of the queue, would start within a wait and finish in time, and so
// would those behind it.
func (pl *plan) holds(p *Policy, now time.Duration, e *entry, index, ahead int, wait time.Duration) bool {
	running := pl.listSlots(p, now)
	if p.hasRivals() {
		pl.allowForRivals(e.deadline, p.rivalGainFor(now, e))
	} else if p.slots <= fewSlots && pl.overOwed(p, now, e, running) > 0 {
		return false
	}
	if !e.Query.Shortens { // the cuts leave room already, and must come first
		padded := p.padded(*e)
		e = &padded
	}
	queued := p.queue.entries
	if index > maxPlayed || len(queued) > index+maxPlayed {
		if !p.scoresBy(now, p.queue.products+e.work, max(e.deadline, queued[len(queued)-1].deadline)) {
			return false
		}
		if index > maxPlayed {
			return float64(ahead) <= p.capacity*wait.Seconds() && p.scoresBy(now, ahead+e.work, e.deadline)
		}
		queued = queued[:index+maxPlayed]
	}
	pl.entries = append(append(append(pl.entries[:0], queued[:index]...), *e), queued[index:]...)
	guard(e, pl.entries[index+1:])
	backlog, startBy := p.queue.products+e.work, now+p.transit()+wait
	if pl.hasAmpleTime(p, pl.entries[index:], backlog, startBy) {
		return true
	}
	pl.order = pl.order[:0]
	for i := range pl.slots {
		pl.order = append(pl.order, opening{pl.slots[i].opens, i})
	}
	for i := len(pl.order)/2 - 1; i >= 0; i-- {
		pl.order.sink(i)
	}
	// Entries leave the list as they are planned, and index stays at the new one's place.
	left, waiting := pl.entries, true
	for index < len(left) {
		if len(pl.order) == 0 {
			return false
		}
		s := &pl.slots[pl.order[0].slot]
		if waiting && s.opens > startBy {
			return false
		}
		taken, from, to := p.fill(s, left, backlog)
		starts := waiting && left[index].work != e.work
		backlog, waiting = backlog-taken, waiting && !starts
		copy(left[to-from:], left[:from])
		left, index = left[to-from:], index-max(0, min(to, index)-from)
		switch last := len(pl.order) - 1; {
		case taken == 0:
			pl.order[0], pl.order = pl.order[last], pl.order[:last]
			pl.order.sink(0)
			continue
		case s.Credit() < warmCredit:
			s.opens += match.Scale(s.group.Curve.Time(taken), s.caution/s.Type.SustainedShare()) + s.Link.Out
		default:
			s.opens += match.Scale(s.group.Curve.Time(taken), s.caution)
		}
		pl.order[0].at = s.opens
		pl.order.sink(0)
		if starts && pl.hasAmpleTime(p, left[index:], backlog, node.Never) {
			break
		}
	}
	return true
}

// hasAmpleTime reports whether a backlog of that many products will plainly be scored before a time, and before the deadline of
// any of the entries. It counts from when the last slot opens, and leaves out the time of two full batches.
func (pl *plan) hasAmpleTime(p *Policy, entries []entry, backlog int, by time.Duration) bool {
	if len(entries) == 0 || backlog <= len(pl.slots)*p.groups[0].full.size/2 {
		return false // playing so few is as quick
	}
	var opens, batch time.Duration
	for i := range pl.slots {
		s := &pl.slots[i]
		if min(s.longest, s.group.hold) < s.group.fullTime {
			return false // its batches are cut short, so it lacks the cell's rate
		}
		opens, batch = max(opens, s.opens), max(batch, match.Scale(s.group.fullTime, s.caution))
	}
	for i := range entries {
		by = min(by, entries[i].deadline)
	}
	return ampleFactor*float64(backlog) <= p.capacity*(by-opens-2*batch).Seconds()
}

// allowForRivals has each slot open later, by gain times the work of its machine's other versions.
func (pl *plan) allowForRivals(deadline time.Duration, gain float64) {
	var work time.Duration
	for i := range pl.slots {
		s := &pl.slots[i]
		if i == 0 || s.member != pl.slots[i-1].member {
			work = match.Scale(s.rivalWork(deadline), gain)
		}
		s.opens += work
	}
}

// overOwed returns by how many products a small cell owes too much to take an entry, and keep its queue short in an overload.
func (pl *plan) overOwed(p *Policy, now time.Duration, e *entry, running float64) float64 {
	work := p.capacity * (p.mix.usual - p.transit()).Seconds()
	if e.Query.Shortens {
		running -= cutRoom * work
	}
	switch e.Query.Standing {
	case match.Favored:
		return 0
	case match.Borrowing:
		return running + float64(p.queue.products) - borrowedShare*work
	default:
		_, waiting := p.queue.place(max(e.deadline, p.mix.patientAfter(now)))
		// Where one burst is much of a deadline's work, an overload has lulls of its own, and they must count for less.
		room := min(lullWorth, work/lullWorth/p.mix.burst) * pl.lull
		if len(p.mix.tiers) > 0 && pl.refused > standingShare {
			// Such lulls would let the long deadlines wait until they were the most urgent, and cut every batch short.
			room = min(room, max(owedShare*work, pl.lull))
		}
		return running + float64(waiting) - (owedShare*work + room)
	}
}

// scoresBy reports whether the cell's rate gets through that many products by a deadline, after the batches that run now.
func (p *Policy) scoresBy(now time.Duration, products int, deadline time.Duration) bool {
	var running time.Duration
	for _, g := range p.groups {
		running = max(running, g.fullTime)
	}
	return float64(products) <= p.capacity*(deadline-now-p.transit()-running).Seconds()
}

// fill plans a slot's batch, from the first entry that has time for one. It returns the batch's size, and the range of
// entries that it has used up.
func (p *Policy) fill(s *slot, entries []entry, backlog int) (taken, from, to int) {
	from, size := p.firstBatch(s, entries, backlog)
	for to = from; to < len(entries) && taken < size; to++ {
		e := &entries[to]
		n := min(size-taken, e.work)
		taken, e.work = taken+n, e.work-n
		if e.work > 0 {
			break
		}
	}
	return taken, from, to
}

// opening is when one of a plan's slots next opens.
type opening struct {
	at   time.Duration
	slot int
}

func (a opening) before(b opening) bool { return a.at < b.at || (a.at == b.at && a.slot < b.slot) }

// openings is a heap, earliest first.
type openings []opening

func (h openings) sink(i int) {
	for child := 2*i + 1; child < len(h); i, child = child, 2*child+1 {
		if child+1 < len(h) && h[child+1].before(h[child]) {
			child++
		}
		if !h[child].before(h[i]) {
			return
		}
		h[i], h[child] = h[child], h[i]
	}
}
