// Package feed finds how fast a machine can be sent its batches. A link is limited only by a rate that it has been seen to carry
// while it was full, and the limit lifts once it isn't.
//
// A machine may score wide rows faster than its link brings them, for want of bandwidth or of CPU at either end. Batches that are
// sent at the machine's pace then queue on the link, where admission can't see them, until every one is late. See journal/bursts.md.
package feed

import (
	"cmp"
	"time"
)

const (
	// A batch of under wideBytes is too small to fill a link, so it isn't worth the system call that reads the backlog.
	wideBytes = 64 << 10
	// A span is at least spanTime long, and holds at least spanBatches.
	spanTime, spanBatches = 10 * time.Millisecond, 2
	// A full link is limited to usedShare of what it carried, less what clears its backlog within drainTime. Each of
	// those cuts leaves at least leastShare of the rate before it, so that a stall does little harm.
	usedShare, leastShare, drainTime = 0.97, 0.5, 50 * time.Millisecond
	// After each span with room the limit rises by a step, which begins as firstStep of it and grows stepGrowth times.
	firstStep, stepGrowth = 0.003, 2
	// A limit of liftFactor times what the link carries no longer binds, and is lifted.
	liftFactor = 3
	// A link that carries under leastRate bytes a second, which is 100 Mbit, has more likely stalled. That sets no limit, or the
	// machine would stay idle long after the stall.
	leastRate = 12.5e6
)

// Gauge measures one link. The zero value has no limit.
type Gauge struct {
	span, last span
	limit      float64 // in bytes a second, once the backlog is cleared, or 0
	step       float64
	products   float64 // what Limit returns
}

// span is the batches between two readings of the backlog.
type span struct {
	began                    time.Duration
	backlog                  int // when it began
	batches, bytes, products int
	// full says that bytes waited before each of its batches. A backlog is least just then, so the link never stood idle.
	full          bool
	sent, carried float64 // in bytes a second, once it has ended
}

// Wants reports whether a batch of that many bytes should be noted.
func (g *Gauge) Wants(bytes int) bool { return bytes >= wideBytes || g.limit > 0 }

// Limit returns the products a second that the link may be sent, or 0 for any number.
func (g *Gauge) Limit() float64 { return g.products }

// Note takes a batch that is about to be sent, and the bytes that still wait to leave ahead of it.
func (g *Gauge) Note(now time.Duration, backlog, bytes, products int) {
	s := &g.span
	s.full = s.full && backlog > 0
	if s.batches >= spanBatches && now-s.began >= spanTime {
		seconds := (now - s.began).Seconds()
		s.sent, s.carried = float64(s.bytes)/seconds, float64(s.backlog+s.bytes-backlog)/seconds
		s.full = s.full && s.carried >= leastRate
		g.review(backlog)
		g.last, g.span = g.span, span{began: now, backlog: backlog, full: backlog > 0}
	}
	s.batches++
	s.bytes += bytes
	s.products += products
}

// review sets the limit when a span has ended. One span alone may have met a stall, so it goes by the better of two.
func (g *Gauge) review(backlog int) {
	carried, draining := max(g.span.carried, g.last.carried), 0.0
	switch {
	case g.span.full && (g.last.full || g.limit > 0):
		before := cmp.Or(g.limit, max(g.span.sent, g.last.sent))
		g.limit, g.step = max(usedShare*carried, leastShare*before), firstStep
		draining = float64(backlog) / drainTime.Seconds()
	case g.limit > liftFactor*carried:
		g.limit = 0
	case g.limit > 0:
		g.limit = max(g.limit*(1+g.step), usedShare*carried) // the end of a stall shows what the link can do
		g.step *= stepGrowth
	}
	bytes := max(g.limit-draining, leastShare*g.limit)
	g.products = bytes * float64(g.span.products) / float64(max(g.span.bytes, 1))
}
