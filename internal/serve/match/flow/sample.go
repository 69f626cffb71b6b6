package flow

import (
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/serve/match"
)

// A machine's speed is known only from its batches, and a light load leaves some machines, and whole types, without any. The rating
// counts those too, so one that has been idle for sampleAfter goes first. That shows a slowdown in time for the rating to follow it.
const sampleAfter = time.Second

// A slow machine may lose the query that finds it out, which must happen within the 10 s that a slowdown excuses. So none is sampled
// unless the load brings a query for each machine within sampleAllWithin.
const sampleAllWithin = 2 * time.Second

// sampling tells whether the load does.
type sampling struct {
	on      bool
	queries int // since then
	since   time.Duration
}

func (p *Policy) reviewSampling(now time.Duration) {
	s, machines := &p.sampling, 0
	if s.since == 0 { // the load can't be measured from before the policy began
		*s = sampling{on: true, since: now}
	}
	if now-s.since < sampleAfter {
		return
	}
	for _, g := range p.groups {
		machines += g.machines()
	}
	*s = sampling{on: float64(s.queries)*sampleAllWithin.Seconds() >= float64(machines)*(now-s.since).Seconds(), since: now}
}

// sampleIdle gives a batch to the machine of each type that has been idle longest, if it is due one. They take their turns one by
// one, so a load that returns after a pause isn't cut into a small batch for each.
func (p *Policy) sampleIdle(now time.Duration, out match.Sink) {
	p.reviewSampling(now)
	if !p.sampling.on {
		return
	}
	for _, g := range p.groups {
		if len(p.queue.entries) == 0 || len(g.cold) == 0 || p.hasRivals() {
			continue
		}
		m := g.cold[0].member
		if m.ready == -node.Never {
			m.schedule(now)
		}
		if m.ready > now-sampleAfter || g.sampledAt > now-sampleAfter/time.Duration(g.machines()) || m.overdue(now) {
			continue
		}
		g.sampledAt = now
		s := m.slot(now)
		if index, size := p.choose(now, &s); size > 0 {
			p.send(now, m, index, size, out)
		} else {
			m.place(&g.cold, now)
		}
	}
}
