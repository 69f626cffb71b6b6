// Package pack is the policy pack-by-load, which is kept for comparison with the default one in match/flow. Just before a slot
// frees, it packs the batch that the slot runs best from the queries that have time for it, merging small ones and splitting
// large ones. It cools a machine down before its knee.
//
// So a type with a large fixed cost gets long batches of young queries, and urgent queries are left to the types that
// lose little on a short batch.
package pack

import (
	"cmp"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/match"
)

// Options give variants of the policy, to measure it against.
type Options struct {
	// These each turn one technique off.
	NoMerge, NoSplit, NoCooldown, NoLearn bool
	// NoMargin runs the longest batches that deadlines allow, however much capacity is spare.
	NoMargin bool
	// NoHedge leaves an overdue batch to its machine.
	NoHedge bool
	// NoCoalescing lets the slots of a machine drift apart.
	NoCoalescing bool
	// NoSmallBatchBudget saves stale queries however many batches that takes.
	NoSmallBatchBudget bool
	// OldestFirst gives every slot the most urgent query, however short that makes its batch.
	OldestFirst bool
	// MinCost assigns packed batches to slots at the least total cost.
	MinCost bool
}

// Policy implements match.Policy.
type Policy struct {
	options   Options
	groups    []*group // the types that have machines, in the order in which they choose
	tables    map[table]sizes
	aim       aim
	link      match.Link    // a typical machine's
	shortest  time.Duration // the quickest batch of any type
	queue     queue
	traffic   traffic
	admission admission
	overload  overload
	rescues   rescues
	capacity  float64 // products a second
	retuneAt  time.Duration

	parts   []match.Part    // scratch
	helpers []slot          // scratch
	offers  []offer         // scratch
	frees   []time.Duration // scratch
	minCost minCost
}

// Factory returns the policy's factory.
func Factory(o Options) match.Factory {
	return func(_ *catalog.Catalog, w *catalog.Workload) match.Policy {
		return &Policy{
			options: o, tables: map[table]sizes{}, shortest: node.Never / 2,
			traffic: newTraffic(w), retuneAt: -node.Never, overload: overload{size: w.MeanSize()},
		}
	}
}

// Expect implements match.Adaptive.
func (p *Policy) Expect(w *catalog.Workload) {
	p.traffic.expect(w)
	for _, g := range p.groups {
		g.express, g.urgentBatch = nil, 0
	}
	p.retuneAt = -node.Never
}

// Observe implements match.Adaptive.
func (p *Policy) Observe(h match.Hosts) {
	p.aim = fewerBatches
	if h.Jitter > match.Scale(p.traffic.urgency.shortest(), jitteryShare) {
		p.aim = wideMargin
	}
	p.aim += aim(h.Load) * (fewestBatches - p.aim)
}

// Hedges implements match.Adaptive.
func (p *Policy) Hedges() bool { return !p.options.NoHedge }

// Add implements match.Policy.
func (p *Policy) Add(m *match.Machine) {
	if p.options.NoLearn {
		m.TrustProfile()
	}
	i := slices.IndexFunc(p.groups, func(g *group) bool { return g.machineType == m.Type })
	if i < 0 {
		i, p.groups = len(p.groups), append(p.groups, &group{machineType: m.Type, sizes: p.sizesOf(m.Type, tieShare)})
		p.shortest = min(p.shortest, m.Type.Curve.Quickest().Time)
	}
	// Add isn't told the time, so the machine is due at once, and Match schedules it.
	s := &seat{Machine: m, group: p.groups[i], strength: m.Strength()}
	m.State, p.retuneAt = s, -node.Never
	s.group.strength += s.strength
	s.place(&s.group.cold, unscheduled)
}

const unscheduled = -node.Never

// Remove implements match.Policy.
func (p *Policy) Remove(m *match.Machine) {
	s, _ := m.State.(*seat)
	s.leave()
	s.group.strength -= s.strength
	s.group.busy -= s.busy
	p.groups = slices.DeleteFunc(p.groups, func(g *group) bool { return g.size() == 0 })
	p.retuneAt = -node.Never
}

// Freed implements match.Policy.
func (p *Policy) Freed(now time.Duration, m *match.Machine) {
	s, _ := m.State.(*seat)
	strength := m.Strength()
	s.group.strength += strength - s.strength
	s.strength = strength
	s.schedule(now, &p.options)
}

// Retry implements match.Policy.
func (p *Policy) Retry(now time.Duration, part match.Part) {
	p.queue.insert(p.queue.first(part.Query.Deadline), now-p.traffic.slack, part)
}

// surveyLinks takes the median of some machines' links as the typical one. It keeps no memory of its own, since a bad
// figure here would stop every batch, and so the results that could correct it.
func (p *Policy) surveyLinks() {
	const perHeap = 3
	links := make([]*match.Link, 0, 32)
	for _, g := range p.groups {
		for _, heap := range [...]seats{g.warm, g.cold} {
			for i := 0; i < len(heap); i += len(heap)/perHeap + 1 {
				links = append(links, heap[i].Link)
			}
		}
	}
	slices.SortFunc(links, func(a, b *match.Link) int { return cmp.Compare(a.Transit(), b.Transit()) })
	if len(links) > 0 {
		p.link = *links[(len(links)-1)/2]
	}
}

// transit is the part of a query's time that goes on the way to a machine and back.
func (p *Policy) transit() time.Duration {
	return p.link.Transit() + turnSlack(&p.link)
}

// Match implements match.Policy.
func (p *Policy) Match(now time.Duration, out match.Sink) time.Duration {
	if now >= p.retuneAt && len(p.queue.entries) > 0 {
		p.retune(now)
	}
	tooLate := now + 2*p.link.Hop + p.shortest/2
	if len(p.groups) == 0 {
		tooLate = now // machines may yet come
	}
	p.rescues.refill(now)
	tooLate = max(tooLate, p.rescues.cutoff(now))
	p.queue.dropBefore(tooLate, out)
	if len(p.queue.entries) == 0 {
		return node.Never
	}
	next, reserved := node.Never, 0
	if p.options.MinCost {
		next = p.minCost.match(p, now, out)
	} else {
		for _, g := range p.groups {
			retry, wanted := p.serve(now, g, reserved, out)
			next, reserved = min(next, retry), reserved+wanted
		}
	}
	if len(p.queue.entries) == 0 {
		return node.Never
	}
	return min(next, max(now+time.Millisecond, p.queue.entries[0].deadline-(tooLate-now)))
}

// serve gives batches to the group's ready machines. It returns when to look again, and how many of the products that
// wait now its next batch will want.
func (p *Policy) serve(now time.Duration, g *group, reserved int, out match.Sink) (retry time.Duration, wanted int) {
	for passed := false; len(p.queue.entries) > 0; {
		if p.queue.entries[0].deadline < p.rescues.cutoff(now) {
			return now, 0 // the next Match drops it
		}
		s := g.first(now, &p.options)
		if s.ready == node.Never {
			return node.Never, 0
		}
		ready := s.ready
		if !passed {
			s, ready = p.spareWakeUp(now, s)
		}
		if ready > now {
			sent, again := p.spendKept(now, g, reserved, out)
			if sent {
				continue
			}
			ready = min(ready, again)
			return ready, max(0, g.appetite()-int(p.traffic.inflow*(ready-now).Seconds()))
		}
		slot := s.slot(now)
		slot.batches = s.coalesce(now)
		c := p.pick(now, &slot, reserved)
		switch {
		case c.size > 0:
			p.send(now, s, c, out)
			p.follow(now, s, slot.batches-1, reserved, out)
		case c.gathering:
			return c.retry, slot.batches * g.want
		case passed:
			return c.retry, 0
		default:
			// Nothing fits on this machine. It may be a slow one, which mustn't stand in the way of the rest.
			s.place(&g.cold, now)
			passed = true
		}
	}
	return node.Never, 0
}

func (p *Policy) send(now time.Duration, s *seat, c choice, out match.Sink) {
	p.parts = p.queue.take(p.parts[:0], c.index, c.size, &p.options, out)
	if len(p.parts) > 0 {
		s.group.warm.prefetch()
		p.rescues.note(now, p.parts[0].Query)
		out.Send(s.Machine, p.parts)
		if s.group.urgentBatch > 0 {
			s.group.noteBatch(now, s.LastEnd())
		}
		s.schedule(now, &p.options)
	}
}
