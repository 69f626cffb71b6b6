package whole

import (
	"math"
	"slices"
	"time"

	"larkspur/internal/serve/match"
)

// A batch can't be interrupted. So a query that has Slack, and would hold its slot for longer than the others can wait, is
// long: it may take only the slots that the others don't need. They need their mean load over about needSpan, two standard
// deviations more, and one slot besides, since a small pool's queries are a large part of its load.
const needSpan = 2 * time.Second

// longs is what the long queries hold, and what the others need.
type longs struct {
	ends []time.Duration // of their batches, as predicted
	load float64         // in slots
	at   time.Duration
}

// takes returns a query's time on the quickest type.
func (p *policy) takes(q *match.Query) time.Duration {
	var least time.Duration
	for i, g := range p.groups {
		if t := g.Time(q.Size, 1); i == 0 || t < least {
			least = t
		}
	}
	return least
}

func (p *policy) isLong(q *match.Query) bool {
	return q.Slack > 0 && p.takes(q) > match.Scale(q.Deadline-q.Arrived-q.Slack, maxWait)
}

// noteLoad counts the time of a query that isn't long.
func (l *longs) noteLoad(now, takes time.Duration) {
	l.load, l.at = l.loadAt(now)+takes.Seconds()/needSpan.Seconds(), now
}

func (l *longs) loadAt(now time.Duration) float64 {
	if l.load == 0 {
		return 0
	}
	return l.load * math.Exp(-(now-l.at).Seconds()/needSpan.Seconds())
}

// longSlots returns how many slots long queries may hold. They may always hold one.
func (p *policy) longSlots(now time.Duration) int {
	load := p.longs.loadAt(now)
	return max(1, p.slots()-1-int(math.Round(load+2*math.Sqrt(load))))
}

// mayStartLong reports whether one more long query may have a slot.
func (p *policy) mayStartLong(now time.Duration) bool {
	p.longs.ends = slices.DeleteFunc(p.longs.ends, func(end time.Duration) bool { return end <= now })
	return len(p.longs.ends) < p.longSlots(now)
}

// holdsLong reports whether a long query would start within a wait, on the slots that such queries may have.
func (p *policy) holdsLong(now time.Duration, q *match.Query, wait time.Duration) bool {
	var queued time.Duration
	waiting := 0
	for _, part := range p.queue.parts() {
		if p.isLong(part.Query) {
			queued, waiting = queued+p.takes(part.Query), waiting+1
		}
	}
	if p.mayStartLong(now) && waiting == 0 {
		return true
	}
	for _, end := range p.longs.ends {
		queued += end - now
	}
	return waiting < scanDepth/2 && queued/time.Duration(p.longSlots(now)) <= min(wait, (q.Deadline-now-p.takes(q))/2)
}

// unheld returns the share of the slots that long queries don't hold.
func (p *policy) unheld(now time.Duration) float64 {
	p.longs.ends = slices.DeleteFunc(p.longs.ends, func(end time.Duration) bool { return end <= now })
	return max(1, float64(p.slots()-len(p.longs.ends))) / float64(p.slots())
}

func (p *policy) slots() (all int) {
	for _, g := range p.groups {
		all += len(g.seats) * g.Slots
	}
	return all
}
