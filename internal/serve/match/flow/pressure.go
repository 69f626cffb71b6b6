package flow

import (
	"math"
	"time"

	"larkspur/internal/serve/match"
)

// A short batch leaves its queries a margin against stalls, but scores fewer products a second. A long queue absorbs
// bursts, but uses up that margin. So while capacity is spare, batches are short and the queue is generous, and in an
// overload batches are long and the queue is short. Two numbers follow what the cell observes. In each horizon:
//
//	level    += levelGain × (busy − target + (backlog + overload) ÷ 2)     from 0 to 1; sets the batch length
//	patience ×= exp(patienceGain × (standingShare − standing) + relief)    from minPatience to 1; scales the longest wait
//
// Here busy is the share of the machines' sustained time that was booked. The standing queue is the shortest that the
// queue has been since the last review: backlog is that as a share of the deadline, and standing as a share of the
// longest wait. A burst or a stall leaves none. Relief is the capacity that went unused while the queue drained.
// Overload is 1 − patience, or the share of queries that are refused, so a cell that refuses runs its longest batches.
//
// No miss or refusal lowers the patience, and both numbers return by themselves once the machines have time to spare.
// A small cell keeps its patience, and has a limit of its own: see plan.go.
const (
	// A horizon is the usual deadline. One that is longer than minHorizon is cut to the time in which the cell scores
	// horizonQueries, which is enough to tell an overload from chance, so that seconds of backlog can't build unseen.
	minHorizon, horizonQueries = 250 * time.Millisecond, 500
	// The target is busyTarget, less burstHeadroom times the share that one burst is of the work in a deadline. So a cell
	// that scores thousands of queries in a deadline keeps 1% of its time free, and a small one keeps more.
	busyTarget, burstHeadroom = 0.99, 3
	// With levelGain the reference pool settles in about two seconds, and chance moves its level by a tenth.
	levelGain = 0.6
	// The queue may stand at standingShare of the longest wait, which is enough to keep every slot fed. With
	// patienceGain, a full queue is cut to that within four horizons.
	standingShare, patienceGain, minPatience = 0.05, 1.0, 0.05
	// The queue always has room for minBursts (see mix.burst), up to half of its usual room. With less, chance gaps idle
	// the slots of a cell of a few dozen.
	minBursts = 6
	// A cell that scores under reliefBelow of its capacity isn't overloaded, whatever time its stalls take.
	reliefBelow = 0.95
	// Refusals may cut a backlog by quickDrain of work at once, and then by slowDrain of the capacity. Goodput counts
	// queries by when they arrive, so cutting seconds of backlog any faster would show as a gap in it.
	quickDrain, slowDrain = 40 * time.Millisecond, 0.003

	// At level 0 an idle cell's batch takes shortShare of a query's usable time. Shorter ones were measured to save no more
	// answers. To save writes, a busy cell's is savingShare of the way from there to the longest.
	shortShare, savingShare = 0.2, 0.5
	// rushShare of a deadline is the least time that a rate is taken over. Under quietLevel, a load that triples in that time
	// and takes half of the capacity is a step. The level then jumps to 1, and the hosts count as loaded for stepDeadlines.
	// A quiet cell's short batches would be too many for them, just when their caches are cold (journal/margin-and-cpu.md).
	rushShare, quietLevel, stepDeadlines = 0.1, 0.35, 3
	// Hosts that have carried carriedShare of the capacity with CPU to spare don't count so, and keep their margin against stalls.
	carriedShare = 0.7
	// A batch is longer by backlogGain times the work that waits, so that a rise in load is met before the level shows it.
	backlogGain = 2
	// The margin is jitterGain times the jitter, since a query meets stalls on more hops than were timed. It is at least
	// minMargin of the usable time, for late timers. It is at most maxMargin: past that, shorter
	// batches lose more answers than they save. On hosts that are short of CPU it is at most loadedMargin.
	jitterGain, minMargin, maxMargin, loadedMargin = 3.0, 0.03, 1.0 / 3, 0.1
	// As the cell turns wary, the margin rises to waryMargin of the usable time, whatever the jitter.
	waryMargin = 0.7
	// A type that loses under marginLoss by it also leaves stallGain times the rarer stalls, up to wideMargin of the usable
	// time, which is enough to run the batch again (journal/lasting-stalls.md).
	stallGain, wideMargin = 1.5, 0.5
	// A batch is made larger, to save writes, if that costs under minTie of its rate, or maxTie where that can be spared.
	minTie, maxTie = 0.003, 0.03
)

type pressure struct {
	level, patience float64
	use, busy       float64 // lately: the share of the capacity that was scored, and of the time that was booked

	heldUntil time.Duration // when the hosts should have caught up with a step, or with the work that a long stall held up
	kept      float64       // seconds of backlog that refusals may not cut yet
	carried   float64       // the most products a second that were scored since the hosts were last short of CPU

	largest int // query that was admitted since the last Match

	since             time.Duration // the last review
	sent              int           // products since then
	rush              float64       // the share of the capacity that they were, which shows a sudden load at once
	booked            float64       // their batches' time, as the products that full batches would score in it
	standing, backlog int           // the fewest products that a Match has left waiting since then, and the latest
}

func newPressure() pressure { return pressure{level: 0.5, patience: 1, since: -1} }

// noteRush starts a Match, and looks for a sudden load while that many products are queued.
func (p *Policy) noteRush(now time.Duration, queued int) {
	s := &p.pressure
	possible := max(1, p.capacity*max(now-s.since, match.Scale(p.mix.usual, rushShare)).Seconds())
	s.rush = float64(s.sent) / possible
	if p.slots > fewSlots && s.level < quietLevel && min(1, s.rush) > max(0.5, 3*s.use) {
		s.level, p.reviewAt = 1, now
		if s.carried < carriedShare*p.capacity {
			s.heldUntil = now + stepDeadlines*p.mix.usual
		}
	}
	waiting := queued - s.largest // one query is no sign of a stall
	s.largest = 0
	if float64(waiting) > p.capacity*p.mix.usual.Seconds()/2 && waiting > 2*s.backlog {
		s.heldUntil, p.reviewAt = now+p.mix.usual, now
	}
	p.hostLoad = p.hosts.Load
	if now < s.heldUntil {
		p.hostLoad = 1
	}
}

// load is the share of the capacity that is in use, up to 1.
func (s *pressure) load() float64 { return min(1, max(s.use, s.rush)) }

func (s *pressure) noteBacklog(products int) {
	s.standing, s.backlog = min(s.standing, products), products
}

func (p *Policy) updatePressure(now time.Duration) {
	s, span := &p.pressure, (now - p.pressure.since).Seconds()
	if s.since >= 0 && span < retryEvery.Seconds() {
		return // machines come and go in crowds, and each asks for a review
	}
	if s.since >= 0 && p.capacity > 0 {
		deadline := p.mix.usual.Seconds()
		steps := span / min(deadline, max(minHorizon.Seconds(), horizonQueries*p.mix.size/p.capacity))
		use, busy := float64(s.sent)/p.capacity/span, s.booked/p.capacity/span
		target := busyTarget - min(shortShare, burstHeadroom*p.mix.burst/p.capacity/deadline)
		backlog := float64(s.standing) / p.capacity / deadline
		s.level = max(0, min(1, s.level+steps*levelGain*(busy-target+(backlog+max(1-s.patience, p.plan.refused))/2)))

		change := min(1, steps) * patienceGain * (standingShare - min(1, float64(s.standing)/max(1, p.room(p.mix.usual-p.transit()))))
		if s.standing == 0 {
			change += min(2, steps*2*max(0, reliefBelow-use))
		}
		s.patience = max(minPatience, min(1, s.patience*math.Exp(change)))
		if p.slots <= fewSlots || p.hasRivals() {
			s.patience = 1 // see plan.go and rivals.go
		}
		// No backlog is longer than the longest wait, though it looks so while most machines are out of service.
		longest := match.Scale(p.mix.usual, p.waitShare) - quickDrain
		s.kept = max(0, min(longest.Seconds(), max(s.kept-slowDrain*span, float64(s.backlog)/p.capacity-quickDrain.Seconds())))
		s.use += (min(use, 2) - s.use) * steps / (steps + 2)
		s.busy += (min(busy, 2) - s.busy) * steps / (steps + 2)
		s.carried = max(s.carried, p.throughput())
		if p.hosts.Load > 0.5 && use > 0 {
			s.carried = 0
		}
	}
	s.since, s.sent, s.booked, s.standing = now, 0, 0, s.backlog
}

// efficiency is the share of a full batch's rate that batches have had lately. It is taken as 1 for the time left free.
func (s *pressure) efficiency() float64 { return min(1, max(shortShare, 1-s.busy+s.use)) }

// throughput is the products a second that the cell has scored lately.
func (p *Policy) throughput() float64 { return p.pressure.use * p.capacity }

// margin is the time that a batch should leave its queries, where the hosts stall. Hosts that are short of CPU get little:
// their stalls are of the cell's own making, and shorter batches would add to them.
func (p *Policy) margin(usable time.Duration) time.Duration {
	usual := max(match.Scale(usable, minMargin), min(match.Scale(p.hosts.Jitter, jitterGain), match.Scale(usable, maxMargin+(loadedMargin-maxMargin)*p.hostLoad)))
	return usual + match.Scale(match.Scale(usable, waryMargin)-usual, p.hosts.Wariness*(1-p.hostLoad))
}

// length returns a group's batch length for queries with that much usable time, while that many products wait.
func (p *Policy) length(g *group, usable time.Duration, backlog int) time.Duration {
	return p.lengthAt(p.pressure.level, g, usable, backlog)
}

func (p *Policy) lengthAt(level float64, g *group, usable time.Duration, backlog int) time.Duration {
	wide := min(match.Scale(p.hosts.Stall, stallGain), match.Scale(usable, wideMargin*(1-p.hostLoad)), usable-match.Scale(g.efficient, g.slowness))
	long, short := usable-max(p.margin(usable), wide), match.Scale(usable, shortShare)
	if p.slots > fewSlots {
		// Saving writes matters as far as the cell is busy, and at any load once the hosts are short of CPU.
		short += match.Scale(long-short, max(p.hostLoad, savingShare*p.pressure.load()))
	} else if p.hasRivals() { // many versions with few slots each can fill a dispatcher together
		short += match.Scale(long-short, p.hosts.Fullness)
	}
	// It leaves time for the standing queue.
	length := short + match.Scale(long-match.Scale(usable, standingShare)-short, level)
	return min(long, length+match.Scale(time.Second, min(usable.Seconds(), backlogGain*float64(backlog)/max(1, p.capacity))))
}

// tieShare is maxTie on loaded hosts, and on quiet ones with capacity to spare. Otherwise it falls to minTie.
func (p *Policy) tieShare() float64 {
	return minTie + (maxTie-minTie)*max(p.hostLoad, min(1, 2*(1-p.pressure.level)))
}

// maxWait returns how long a query with that much usable time may wait for its batch.
func (p *Policy) maxWait(usable time.Duration) time.Duration {
	generous := match.Scale(usable, p.waitShare)
	least := max(p.pressure.kept, min(generous.Seconds()/2, minBursts*p.mix.burst/max(1, p.capacity)))
	return min(generous, max(match.Scale(generous, p.pressure.patience), match.Scale(time.Second, min(least, generous.Seconds()))))
}

// room is the products that the cell scores in that wait.
func (p *Policy) room(usable time.Duration) float64 { return p.capacity * p.maxWait(usable).Seconds() }

// Pressure implements match.Adaptive.
func (p *Policy) Pressure() float64 {
	return min(1, float64(p.queue.products)/max(1, p.room(p.mix.usual-p.transit())))
}
