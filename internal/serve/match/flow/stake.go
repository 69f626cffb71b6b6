package flow

import (
	"math"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/serve/match"
)

// These rules keep the versions on shared machines apart. journal/sharing-machines.md has what each gains.
const (
	// A batch can't be interrupted, so it takes at most holdShare of the shortest deadline among its machine's versions.
	holdShare = 0.5
	// A version with few slots waits long for its next chance. So it counts as more urgent by gapShare of the mean time between the
	// ends of their batches.
	gapShare = 0.5
	// In a busy pool, a batch that isn't full waits for more products for up to deferShare of its first query's time.
	deferShare = 0.2
	// A version takes no more queries while the first that waits has used staleShare of its time. Its batches would otherwise all be
	// short, to meet their deadlines, just when its machines have no time to spare.
	staleShare = 0.55
	// A queue of up to smallBursts may wait for staleSmall longer. Refusing it frees little time, and costs its version a large share.
	staleSmall, smallBursts = 0.2, 6
	// A version that is over its rating yields: it goes after any other whose first query has used yieldAfter of its time.
	yieldAfter = 0.3
	// Its queue holds what it is served in yieldWait of a query's time, at the rate of about the last sentMemory.
	yieldWait  = 0.7
	sentMemory = 100 * time.Millisecond
	// One large query can take a tiny version over its rating. So a version yields only once it has had, or waits for, yieldBursts.
	yieldBursts = 3
)

// stake is a version's part in the shared machines.
type stake struct {
	machines    []*member // that hold it
	vacant      int       // of those
	stirred     bool
	shortest    time.Duration // of its workload's deadlines
	whole       bool          // each of its queries is a batch of its own
	size, burst float64       // as in mix
	yields      bool          // see yieldAfter
	// fillsUntil is when its batch stops waiting for more products, unless more come first.
	fillsUntil time.Duration

	reach       float64       // the products a second that its machines would score if they served it alone
	gap         time.Duration // the mean time between the ends of their batches
	reachUntil  time.Duration
	sent        float64       // the products in its batches, each faded over sentMemory
	blocksUntil time.Duration // when its latest batch that blocks a slot ends: see blocks
	sentAt      time.Duration
}

// idlest returns the machine that has been vacant for longest.
func (s *stake) idlest() (best *member) {
	for _, m := range s.machines {
		if m.vacant && (best == nil || m.vacantSince < best.vacantSince) {
			best = m
		}
	}
	return best
}

// noteArrival decides whether the version yields, as a query arrives with that many products waiting.
func (s *stake) noteArrival(now time.Duration, q *match.Query, waiting int) {
	s.noteSent(now, 0)
	s.yields = q.OverRating && s.sent+float64(waiting) > yieldBursts*s.burst
}

func (s *stake) noteSent(now time.Duration, products int) {
	s.sent = s.sent*math.Exp(-float64(max(0, now-s.sentAt))/float64(sentMemory)) + float64(products)
	s.sentAt = now
}

// limitHold sets how long a batch may hold one of the machine's slots.
func (m *member) limitHold() {
	m.hold = node.Never
	if len(m.versions) < 2 {
		return
	}
	for _, p := range m.versions {
		m.hold = min(m.hold, match.Scale(p.stake.shortest, holdShare))
	}
}

// blocks reports whether a batch would hold a slot for longer than some version's whole deadline, as only a whole query can. A
// version that yields runs one such batch at a time, or it would take every slot that was free for an instant.
func (m *member) blocks(products int) bool {
	return match.Scale(m.Predict(products), holdShare) > m.hold
}

// precedes reports whether the version's work goes before another's. Both have some.
func (p *Policy) precedes(now time.Duration, other *Policy) bool {
	if p.yieldsTo(now, other) {
		return false
	}
	return other.yieldsTo(now, p) || p.due() < other.due()
}

func (p *Policy) yieldsTo(now time.Duration, other *Policy) bool {
	return p.stake.yields && !other.stake.yields && other.queue.entries[0].hasUsed(now, yieldAfter)
}

// hasUsed reports whether that share of the entry's time has gone.
func (e *entry) hasUsed(now time.Duration, share float64) bool {
	return e.deadline-now < match.Scale(e.allowed, 1-share)
}

// due returns the deadline that the version competes with. A whole query can't be cut to fit the time that is left, so it must
// start that much sooner.
func (p *Policy) due() time.Duration {
	p.measureStake()
	e := &p.queue.entries[0]
	due := e.deadline - match.Scale(p.stake.gap, gapShare)
	if p.stake.whole {
		due -= p.quickestFor(e.Count)
	}
	return due
}

// measureStake works out the stake's reach and gap, once for each review.
func (p *Policy) measureStake() {
	s := p.stake
	if s.reachUntil != p.reviewAt || p.reviewAt == -node.Never {
		s.reach, s.reachUntil = 0, p.reviewAt
		batches := 0.0 // a second
		for _, m := range s.machines {
			batch := m.group.full
			if s.whole {
				batch.size = max(1, int(s.size))
				batch.rate = m.Type.Curve.Rate(batch.size)
			}
			rate := batch.rate * m.strength * float64(m.Type.Slots) * m.Type.SustainedShare()
			s.reach += rate
			batches += rate / float64(max(1, batch.size))
		}
		s.gap = match.Scale(time.Second, 1/max(1, batches))
	}
}

// stakeRoom returns how many of the version's products may wait ahead of a query with that much usable time.
func (p *Policy) stakeRoom(usable time.Duration) float64 {
	s := p.stake
	p.measureStake()
	room := s.reach * usable.Seconds() * p.waitShare
	if s.yields {
		served := s.sent / sentMemory.Seconds() * usable.Seconds() * yieldWait
		room = min(room, max(served, minBursts*s.burst))
	}
	return room
}

// stakeHasRoom is hasRoom on shared machines.
func (p *Policy) stakeHasRoom(now time.Duration, e *entry, ahead int, leeway float64) bool {
	usable := e.deadline - now - p.transit()
	p.measureStake()
	tooLarge := !p.stake.whole && float64(ahead+e.Count) > p.stake.reach*usable.Seconds()
	if tooLarge || p.isStale(now, ahead) {
		return false
	}
	room := p.stakeRoom(usable) + leeway
	if e.Query.Standing == match.Borrowing {
		room *= borrowedShare
	}
	if p.stake.yields && e.Query.Standing != match.Favored {
		ahead = p.queue.products // all its classes have one limit, or each could shut the others out
	}
	return float64(ahead) <= room || float64(ahead-p.stake.vacantProducts(now)) <= room
}

// isStale reports whether over one burst of products waits ahead of a query, and has waited too long.
func (p *Policy) isStale(now time.Duration, ahead int) bool {
	bursts := float64(ahead) / max(1, p.stake.burst)
	return bursts > 1 && p.queue.entries[0].hasUsed(now, staleShare+staleSmall*min(1, smallBursts/bursts))
}

// vacantProducts returns how many products the version's vacant machines will take at the next Match.
func (s *stake) vacantProducts(now time.Duration) (products int) {
	if s.vacant == 0 {
		return 0
	}
	for _, m := range s.machines {
		batch := m.group.full.size
		if s.whole {
			batch = int(s.size)
		}
		if m.vacant {
			products += batch * max(1, m.FreeBy(m.FreeAt(now)))
		}
	}
	return products
}
