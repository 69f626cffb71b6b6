package flow

import (
	"cmp"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/serve/match"
)

// A tenant is squeezed while its queries that take short answers keep finding no room in full. The portion of each list that
// is scored then follows from the work that the cell owes, which is its queue, and in a small cell its running batches too:
//
//	portion = max(floor, 1 − (owed − start) ÷ ramp)
//
// The floor is 1 while the load is within the rating. The ramp ends well before the limit at which the cell refuses, so the
// queries that can give nothing still have room. Size plays no part, so all give up like shares. Only a query that has no room
// even so is cut further. journal/short-answers.md compares this with other rules.
const (
	// A tenant stays squeezed for squeezeMemory, or one deadline if that is longer. Meanwhile the start rises by one ramp, so
	// that the cuts fade out. Without a memory the ramp could begin only at the limit, and a small cell would refuse 7%.
	squeezeMemory = 250 * time.Millisecond
	// In a small cell, the start and the ramp are these shares of the work in a deadline. The ramp ends under owedShare.
	smallStart, smallRamp = 0.1, 0.2
	// In a large cell, they are startRooms and rampRooms times the queue's room in an overload. Both shrink if the
	// ramp would end beyond rampEnd of the room that the queue has otherwise.
	startRooms, rampRooms, rampEnd = 0.25, 3, 0.5
	// The limits of an overload are higher by leewayRamps for all of a squeezed tenant's queries. The last ramp of that is
	// kept for those that can give no more.
	leewayRamps = 2
	// A version that shares machines may have a short queue only because it goes first. So its portion also follows their crowding,
	// on a ramp of its own, and it is squeezed once they are crowded. All versions that are over their ratings then give up like shares.
	// The ramp starts owedCrowd later for one that has no lead.
	crowdStart, crowdRamp, crowded, owedCrowd = 0.08, 0.2, 0.2, 0.05
	// One whose excess is under crowdedExcess waits until it has no room, since a small cell is often crowded by chance.
	crowdedExcess = 0.15
	// Such a version gives up at most excessCuts times its excess over its rating. With no more than the excess, stale queues would
	// never drain, since their batches are short. With no limit, another's flood would cut one that is only just over.
	excessCuts = 3
)

// fitted is the query that Fit has last found room for in full, so that Admit needn't play the queue out again.
type fitted struct {
	query        *match.Query
	at           time.Duration
	size, queued int
}

// Fit implements match.Shortener.
func (p *Policy) Fit(now time.Duration, q *match.Query, rating match.Rating) int {
	if p.reviewAt == -node.Never {
		p.review(now)
	}
	e := newEntry(match.Part{Query: q, Count: q.Size}, now)
	index, ahead := p.queue.place(q.Deadline)
	memory := p.squeezeSpan()
	if rating.Exceeded {
		p.stake.mayCutUntil = now + squeezeMemory
	}
	fitsInFull := p.hasRoom(now, &e, index, ahead, 0)
	if fitsInFull && !rating.Exceeded {
		p.fitted = fitted{q, now, q.Size, p.queue.products}
		return q.Size
	}
	crowding := p.crowding(e.deadline, rating.Exceeded)
	if !fitsInFull || (crowding > crowded && rating.Excess > crowdedExcess) {
		p.squeezedUntil[q.Tenant] = now + memory
	} else if !p.squeezed(now, q) {
		return q.Size
	}
	start, ramp := p.ramp()
	faded := 1 - float64(p.squeezedUntil[q.Tenant]-now)/float64(memory)
	cut := max((p.owed(now)-start)/ramp, (crowding-crowdStart-owedCrowd*rating.Portion)/crowdRamp)
	e.Count = q.SizeAt(min(1, max(p.floor(rating), 1+faded-cut)))
	if pressed := crowding > crowded || rating.Portion < 1; pressed && rating.Exceeded && now < p.stake.refusingUntil {
		e.Count = q.Least
	}
	for !fitsInFull && e.Count > q.Least && !p.hasRoom(now, &e, index, ahead, (leewayRamps-1)*ramp) {
		e.Count = max(q.Least, e.Count*3/4)
	}
	return e.Count
}

// floor returns the least portion that the ramp may give. A small cell can owe much while some of its slots idle, so it is
// never cut below its rating. A large cell owes nothing until every slot is busy. A floor would only lengthen its queue
// whenever the rating is too high.
func (p *Policy) floor(rating match.Rating) float64 {
	switch {
	case !rating.Exceeded:
		return 1
	case p.hasRivals():
		return 1 - excessCuts*rating.Excess
	case p.slots <= fewSlots:
		return rating.Portion
	}
	return 0
}

func (p *Policy) squeezeSpan() time.Duration {
	if p.hasRivals() {
		return max(p.tightest(), squeezeMemory)
	}
	return max(p.mix.usual, squeezeMemory)
}

// squeezeFor follows a query that has no room among rivals, and may not be one that can be cut. If others can, its tenant is
// squeezed. It reports whether that is new.
func (p *Policy) squeezeFor(now time.Duration, q *match.Query) bool {
	if !q.OverRating || !p.hasRivals() || now >= cmp.Or(p.stake.mayCutUntil, -node.Never) {
		return false
	}
	was := p.squeezed(now, q)
	p.squeezedUntil[q.Tenant] = now + p.squeezeSpan()
	return !was
}

func (p *Policy) squeezed(now time.Duration, q *match.Query) bool {
	return len(p.squeezedUntil) > 0 && now < p.squeezedUntil[q.Tenant]
}

// leeway returns by how many products the limits of an overload are higher for a query.
func (p *Policy) leeway(now time.Duration, q *match.Query) float64 {
	if !p.squeezed(now, q) {
		return 0
	}
	_, ramp := p.ramp()
	return leewayRamps * ramp
}

// ramp returns the owed products at which cuts start, and over how many more they grow to the whole list.
func (p *Policy) ramp() (start, ramp float64) {
	if p.hasRivals() {
		room := max(1, p.ownRoom(p.mix.usual-p.transit())) / (startRooms + rampRooms)
		return startRooms * room, rampRooms * room
	}
	work := max(1, p.capacity*(p.mix.usual-p.transit()).Seconds())
	if p.slots <= fewSlots {
		return smallStart * work, smallRamp * work
	}
	generous := max(1, work*p.waitShare)
	room := max(minPatience*generous, minBursts*p.mix.burst)
	room = min(room, rampEnd*generous/(startRooms+rampRooms))
	return startRooms * room, rampRooms * room
}

// owed returns the products that stand between a new query and a free slot.
func (p *Policy) owed(now time.Duration) float64 {
	if p.slots <= fewSlots && !p.hasRivals() {
		return p.plan.listSlots(p, now) + float64(p.queue.products)
	}
	return float64(p.queue.products - p.idleProducts(now))
}
