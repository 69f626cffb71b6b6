// Package flow is the default matching policy. Queries wait in one queue, in order of deadline. Just before a slot
// frees, the policy packs a batch for it, merging small queries and splitting large ones, so that the batch is
// predicted to finish in time for all of them.
//
// Where machines hold several model versions, each version has such a policy, and they take turns at the slots: see shared.go.
//
// It keeps no estimate of the offered load. Batch length and queue length follow from how busy the machines are, and
// from whether the queue drains: see pressure.go. journal/two-policies.md compares it with a policy that has one.
package flow

import (
	"cmp"
	"math"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/match"
)

const (
	// retryEvery is how soon Match looks again at queries that no machine could take. Timers are no finer.
	retryEvery = time.Millisecond
	// A cell with up to fewSlots slots is small: it matters when each slot frees, and its batches are too few to load a host.
	fewSlots = 32
	// A larger cell admits by its mean rate, and a real wait can be half as long again. So a query may wait for at most
	// maxWaitShare of its time.
	maxWaitShare = 0.62
)

// Policy is the queue of one model version, and the machines that hold it. It implements match.Policy and match.Adaptive.
type Policy struct {
	queue    queue
	groups   []*group // the types that have machines, in the order in which they choose
	tables   tables
	pressure pressure
	mix      mix
	hosts    match.Hosts
	rivalry  rivalry
	sampling sampling
	refusals match.Refusals
	whole    bool // each query is a batch of its own: see undivided.go
	real     bool // the machines run a real model

	fitted  fitted
	mayGive map[uint32]bool // the tenants that may have an entry with products to spare

	// review keeps these current.
	reviewAt  time.Duration
	link      match.Link    // a typical machine's
	quickest  time.Duration // the shortest batch of any type
	slowest   time.Duration // the longest
	capacity  float64       // products a second, at the present batch length
	rebound   float64       // what stalls may have hidden of that, for the usual query: see match.Doubt
	utmost    float64       // the capacity at the longest, which is what an overload must exceed
	slots     int
	lone      bool    // there is one machine, so no other may free sooner
	pins      bool    // a query stays on the machine that it starts on: see pinned.go
	tie       float64 // the share of its best rate that a batch may give up to be larger
	waitShare float64 // the share of its time that a query may wait before an overload shortens that

	expressUntil time.Duration // see expressMemory
	unevenUntil  time.Duration // see unevenQueries

	hostLoad  float64 // from 0 to 1, as the hosts are short of CPU, or have a long stall's work to catch up on
	idle      int     // products that the ready machines would take at least, or -1 if not counted since the last Match
	idleIsAll bool    // they would take no more
	parts     []match.Part
	plan      plan
}

// New returns the policy for one cell.
func New(c *catalog.Catalog, w *catalog.Workload) match.Policy {
	p := newPolicy(w, tables{})
	p.real = c != nil && c.Real
	return p
}

func newPolicy(w *catalog.Workload, known tables) *Policy {
	return &Policy{
		tables: known, pressure: newPressure(), mix: newMix(w), plan: plan{lull: math.Inf(1)},
		rivalry: rivalry{blocksUntil: -node.Never, cutsUntil: -node.Never}, mayGive: map[uint32]bool{},
		idle: -1, unevenUntil: -node.Never, expressUntil: -node.Never, reviewAt: -node.Never,
	}
}

// Expect implements match.Adaptive.
func (p *Policy) Expect(w *catalog.Workload) {
	p.mix.expect(w)
	for _, g := range p.groups {
		if g.QueryTime > 0 {
			g.Curve = g.CurveFor(p.mix.size)
			g.table = newTable(g.Curve)
		}
		for m := range g.all {
			limitHold(m.Machine)
		}
	}
	p.reviewAt = -node.Never
}

// Observe implements match.Adaptive.
func (p *Policy) Observe(h match.Hosts) { p.hosts = h }

// Hedges implements match.Adaptive. In an overload a hedge would only take the place of another query.
func (p *Policy) Hedges() bool { return p.pressure.level < 1 || p.plan.refused < standingShare }

// Add implements match.Policy.
func (p *Policy) Add(m *match.Machine) { p.addAs(m.Type, m) }

func (p *Policy) addAs(profile *catalog.Type, m *match.Machine) {
	i := slices.IndexFunc(p.groups, func(g *group) bool { return g.Type == profile })
	if i < 0 {
		g := &group{Type: profile, Curve: profile.CurveFor(p.mix.size), sampledAt: -node.Never}
		g.table = p.tables.of(g, m.Type)
		i, p.groups = len(p.groups), append(p.groups, g)
	}
	p.groups[i].add(p, m)
	p.reviewAt = -node.Never
}

// Remove implements match.Policy.
func (p *Policy) Remove(machine *match.Machine) {
	p.memberOf(machine).remove()
	p.groups = slices.DeleteFunc(p.groups, func(g *group) bool { return g.machines() == 0 })
	p.reviewAt = -node.Never
}

// Freed implements match.Policy.
func (p *Policy) Freed(now time.Duration, machine *match.Machine) {
	for m := firstMember(machine); m != nil; m = m.sibling {
		m.reweigh()
		m.reschedule(now)
	}
}

// Retry implements match.Policy. The part has waited already, so it won't wait for a batch to fill.
func (p *Policy) Retry(now time.Duration, part match.Part) {
	p.queue.insert(p.queue.first(part.Query.Deadline), newEntry(part, now-p.mix.usual))
}

// Match implements match.Policy.
func (p *Policy) Match(now time.Duration, out match.Sink) time.Duration {
	p.noteRush(now, p.queue.products)
	if now >= p.reviewAt {
		p.review(now)
	}
	p.idle = -1
	p.dropHopeless(now, out)
	p.sendExpress(now, out)
	p.sampleIdle(now, out)
	next, reserved := node.Never, 0
	for _, g := range p.groups {
		retry, wanted := p.serve(now, g, reserved, out)
		next, reserved = min(next, retry), reserved+wanted
	}
	p.pressure.noteBacklog(p.queue.products)
	if len(p.queue.entries) == 0 {
		return node.Never
	}
	return min(next, max(now+retryEvery, p.queue.entries[0].deadline-p.lastChance()))
}

// lastChance is the time that a query needs even on a machine at twice its profile's speed.
func (p *Policy) lastChance() time.Duration { return 2*p.link.Hop + p.quickest/2 }

// dropHopeless gives up on the queries at the front of the queue that have ended, or have less time left than that.
func (p *Policy) dropHopeless(now time.Duration, out match.Sink) {
	p.queue.dropBefore(now+p.lastChance(), out)
	if p.whole {
		p.dropHopelessWhole(now, out)
	}
}

// serve gives batches to a group's ready machines. It returns when to look again, and how many of the products that
// wait now should be left for the group's next batch.
func (p *Policy) serve(now time.Duration, g *group, reserved int, out match.Sink) (retry time.Duration, wanted int) {
	for passed := false; len(p.queue.entries) > 0; {
		m := g.next(now)
		if m.ready == node.Never {
			break
		}
		if m.ready > now {
			return m.ready, max(0, g.appetite()-int(p.throughput()*(m.ready-now).Seconds()))
		}
		if passed { // the next in turn may be as slow, or as far from free
			m = g.soonest(now, p.queue.entries[len(p.queue.entries)-1].deadline, m)
		}
		s := m.slot(now)
		index, size := p.choose(now, &s)
		switch until := max(p.fillUntil(g, index, size, reserved), p.yieldUntil(m, size)); {
		case now < until:
			return until, g.appetite()
		case size > 0:
			p.send(now, m, index, size, out)
		case passed:
			p.idle, p.idleIsAll = 0, true // the machines that are ready have no use for what waits
			return now + retryEvery, 0
		default:
			// Nothing fits on this machine. It may be a slow one, which mustn't stand in the way of the rest.
			m.place(&g.cold, now)
			passed = true
		}
	}
	return node.Never, 0
}

// send gives a machine one batch. If its slots are coalesced it gets one for each, sized to end together.
func (p *Policy) send(now time.Duration, m *member, index, size int, out match.Sink) {
	batches := 1
	if m.FlushDelay > 0 {
		batches = max(1, m.FreeBy(m.FreeAt(now)+m.FlushDelay))
		size = max(1, (p.queue.count(index, batches*size)+batches-1)/batches)
	}
	start := m.FreeAt(now)
	for i := range batches {
		n := size
		if i > 0 {
			left := match.Scale(start+m.takes(size)-m.FreeAt(now), 1/m.Slowness())
			cut := max(1, min(size, m.group.Curve.Largest(left)+1))
			if m.group.Curve.Rate(cut) >= (1-freeLoss)*m.group.Curve.Rate(size) {
				n = cut
			}
		}
		p.parts, n = p.queue.take(p.parts[:0], index, p.productsFor(now, m, index, n), out)
		if n == 0 {
			break
		}
		m.noteBatch(now, p.workOf(p.parts, n))
		out.Send(m.Machine, p.parts)
	}
	for other := firstMember(m.Machine); other != nil; other = other.sibling {
		other.reschedule(now)
	}
}

// review moves the pressure, sizes each type's batches for it, and orders the types.
func (p *Policy) review(now time.Duration) {
	p.link = p.typicalLink()
	p.updatePressure(now)
	p.mix.update(p.throughput())
	p.reviewAt = now + min(p.mix.usual, minHorizon)/2
	usable := p.mix.usual - p.transit()
	p.tie, p.slots = p.tieShare(), 0
	machines := 0
	for _, g := range p.groups {
		machines, p.slots = machines+g.machines(), p.slots+g.machines()*g.Slots
	}
	loss := waitLoss
	if p.slots <= fewSlots {
		loss = rescueLoss // chance empties a small cell's queue as often as it fills it
	}
	p.capacity, p.utmost, p.quickest, p.slowest, p.waitShare = 0, 0, 0, 0, 0
	for i, g := range p.groups {
		g.resize(p.lengthAt(1, g, usable, 0), usable, p.tie)
		p.utmost += g.rate
		g.resize(p.length(g, usable, 0), usable, p.tie)
		p.capacity, p.slowest = p.capacity+g.rate, max(p.slowest, g.table.step*tableSteps)
		p.waitShare += g.rate * g.waitShare(usable, loss)
		if quickest := g.table.quickest; i == 0 || quickest < p.quickest {
			p.quickest = quickest
		}
	}
	p.waitShare /= max(1, p.capacity)
	p.rebound = p.reboundWithin(now, match.Doubt(p.mix.usual))
	p.reviewWork()
	p.reviewRivalry()
	p.lone, p.pins = machines == 1 && !p.hasRivals(), machines == 2 && p.real && !p.hasRivals()
	if p.slots > fewSlots {
		p.waitShare = min(p.waitShare, maxWaitShare)
	}
	for _, g := range p.groups {
		g.coalesce(p.mix.usual, p.mix.shortest(), p.throughput())
		if p.hasRivals() || p.pins { // a version with two machines needs their slots to free one by one
			g.flushDelay = 0
		}
		g.spare = p.mix.shortest() - p.transit() - match.Scale(g.fullTime, g.slowness)
		g.lead = 0
		if p.slots > fewSlots && !p.hasRivals() {
			g.lead = match.Scale(p.mix.shortest(), leadShare*p.pressure.patience)
		}
	}
	// Credit that isn't spent now can be spent later, so types with credit choose last. Among the others, the type
	// that loses most on a small batch chooses first.
	slices.SortStableFunc(p.groups, func(a, b *group) int {
		return cmp.Or(cmp.Compare(b.SustainedShare(), a.SustainedShare()), cmp.Compare(b.fixedCost, a.fixedCost))
	})
}

// typicalLink returns the median of a few machines' links. It keeps no memory, since a bad figure here would stop every
// batch, and so the results that could correct it.
func (p *Policy) typicalLink() match.Link {
	links := make([]*match.Link, 0, fewSlots)
	for _, g := range p.groups {
		for _, h := range [...]members{g.warm, g.cold} {
			if len(h) > 0 {
				links = append(links, h[0].Link, h[len(h)/2].Link, h[len(h)-1].Link)
			}
		}
	}
	if len(links) == 0 {
		return match.Link{}
	}
	slices.SortFunc(links, func(a, b *match.Link) int { return cmp.Compare(a.Transit(), b.Transit()) })
	return *links[(len(links)-1)/2]
}

// transit is the part of a query's time that goes on the way to a machine and back. The rest is its usable time.
func (p *Policy) transit() time.Duration { return p.link.Transit() + turnSlack(&p.link) }
