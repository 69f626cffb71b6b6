package flow

import (
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/match"
)

// Shared matches the machines that hold several model versions. Each version has a Policy, with a queue of its own, so no batch
// mixes two. They all have one pool, and a free slot takes its batch from the most urgent version that its machine holds.
//
// A machine is vacant if it is ready and none of its versions has a batch for it. It is then out of the way of the others, until
// one of its versions is stirred by new work. So a Match visits only the machines that have become ready and the versions that
// have been stirred, however many others there are. journal/sharing-machines.md compares this with other designs.
type Shared struct {
	*pool
	stirred []*Policy
}

// NewShared returns the matcher of one cell's shared machines. The workload is what it assumes until queries have come.
func NewShared(w *catalog.Workload) *Shared {
	s := &Shared{pool: newPool(w)}
	s.shared, s.mix.tiers = true, nil // holdShare keeps slots within reach instead
	return s
}

// Version returns the policy of one more version. Its Match only drops queries, and Shared.Match sends its batches.
// Each query for which isWhole holds is a batch of its own. If isWhole is nil, none is.
func (s *Shared) Version(w *catalog.Workload, isWhole func(*match.Query) bool) match.Policy {
	if isWhole == nil {
		return s.newGuest(w, &stake{})
	}
	return pair{s.newGuest(w, &stake{}), s.newGuest(w, &stake{whole: true}), isWhole}
}

func (s *Shared) newGuest(w *catalog.Workload, part *stake) guest {
	p := newPolicy(s.pool)
	p.stake = part
	g := guest{p, s}
	g.Expect(w)
	return g
}

// guest is the Policy of a version on shared machines, as the dispatcher sees it.
type guest struct {
	*Policy
	host *Shared
}

func (g guest) Expect(w *catalog.Workload) {
	g.stake.shortest, g.stake.size, g.stake.burst = w.ShortestDeadline(), w.MeanSize(), newMix(w).burst
	for _, m := range g.stake.machines {
		m.limitHold()
	}
}

func (g guest) Add(machine *match.Machine) {
	m, _ := machine.State.(*member)
	if m == nil || len(m.versions) == 0 {
		g.Policy.Add(machine)
		m, _ = machine.State.(*member)
	}
	m.occupy(-node.Never)
	m.versions, g.stake.machines = append(m.versions, g.Policy), append(g.stake.machines, m)
	m.limitHold()
	g.stake.reachUntil = -node.Never
}

func (g guest) Remove(machine *match.Machine) {
	m, _ := machine.State.(*member)
	m.occupy(-node.Never)
	m.versions = slices.DeleteFunc(m.versions, func(p *Policy) bool { return p == g.Policy })
	g.stake.machines = slices.DeleteFunc(g.stake.machines, func(other *member) bool { return other == m })
	m.limitHold()
	g.stake.reachUntil = -node.Never
	g.host.stir(g.Policy) // this machine may have been the one that waited for its batch to fill
	if len(m.versions) == 0 {
		g.Policy.Remove(machine)
	}
}

func (g guest) Freed(now time.Duration, machine *match.Machine) {
	m, _ := machine.State.(*member)
	m.setVacant(false)
	g.Policy.Freed(now, machine)
}

func (g guest) Admit(now time.Duration, q *match.Query) bool {
	g.stake.noteArrival(now, q, g.queue.products)
	admitted := g.Policy.Admit(now, q)
	if admitted {
		g.stake.fillsUntil = now
		g.host.stir(g.Policy)
	}
	return admitted
}

func (g guest) Retry(now time.Duration, part match.Part) {
	g.Policy.Retry(now, part)
	g.stake.fillsUntil = now
	g.host.stir(g.Policy)
}

func (g guest) Match(now time.Duration, out match.Sink) time.Duration {
	g.dropHopeless(now, out)
	return node.Never
}

// Hedges goes by the version's own load, so that another's flood doesn't cost it its hedges.
func (g guest) Hedges() bool { return !g.stake.yields || g.Pressure() < 0.5 }

func (s *Shared) stir(p *Policy) {
	if !p.stake.stirred && p.stake.vacant > 0 && len(p.queue.entries) > 0 {
		p.stake.stirred, s.stirred = true, append(s.stirred, p)
	}
}

// Match is as in match.Policy, for all the versions.
func (s *Shared) Match(now time.Duration, out match.Sink) time.Duration {
	s.noteRush(now, 0)
	if now >= s.reviewAt {
		s.review(now)
	}
	for {
		m, next := s.nextReady(now)
		if m == nil {
			return next
		}
		s.offer(now, m, out)
	}
}

// nextReady returns a machine that may take a batch now, or else when the next one will be ready.
func (s *Shared) nextReady(now time.Duration) (_ *member, next time.Duration) {
	next = node.Never
	for _, g := range s.groups {
		m := g.next(now)
		if m.ready <= now {
			return m, now
		}
		next = min(next, m.ready)
	}
	for len(s.stirred) > 0 {
		p := s.stirred[len(s.stirred)-1]
		p.stake.stirred, s.stirred = false, s.stirred[:len(s.stirred)-1]
		if p.stake.vacant > 0 && len(p.queue.entries) > 0 {
			return p.stake.idlest(), now
		}
	}
	return nil, next
}

// offer gives a ready machine a batch of the most urgent version that has one for it. Otherwise the machine becomes vacant.
func (s *Shared) offer(now time.Duration, m *member, out match.Sink) {
	if m.overdue(now) {
		m.occupy(node.Never) // until its result comes
		s.stirAll(m)
		return
	}
	var best *Policy
	var bestIndex, bestSize int
	slot, again := m.slot(now), node.Never
	for _, p := range m.versions {
		if len(p.queue.entries) > 0 {
			p.dropHopeless(now, out)
		}
		if len(p.queue.entries) == 0 || (best != nil && !p.precedes(now, best)) {
			continue
		}
		if now < p.stake.fillsUntil {
			again = min(again, p.stake.fillsUntil)
			continue
		}
		index, size := p.bid(now, &slot, out)
		switch until := p.fillUntil(m.group, index, size, 0); {
		case size == 0:
			again = min(again, now+retryEvery)
			if !m.vacant || m.vacantSince < now {
				m.vacantSince = now // so that the version's other machines are asked before this one
				s.stir(p)
			}
		case p.stake.yields && now < p.stake.blocksUntil && m.blocks(size):
			again = min(again, p.stake.blocksUntil)
		case now < until:
			again, p.stake.fillsUntil = min(again, until), until
		default:
			best, bestIndex, bestSize = p, index, size
		}
	}
	if best == nil {
		m.vacate(now, again)
		return
	}
	waiting := best.queue.products
	if m.blocks(bestSize) {
		best.stake.blocksUntil = m.FreeAt(now) + m.Predict(bestSize)
	}
	m.setVacant(false)
	best.send(now, m, bestIndex, bestSize, out)
	best.stake.noteSent(now, waiting-best.queue.products)
	s.stirAll(m)
}

// bid returns the batch that a version would give a slot, as choose does.
func (p *Policy) bid(now time.Duration, s *slot, out match.Sink) (index, size int) {
	if p.stake.whole {
		return p.chooseWhole(now, s, out)
	}
	return p.choose(now, s)
}

// stirAll passes the work that waited for a machine on to the vacant ones.
func (s *Shared) stirAll(m *member) {
	for _, p := range m.versions {
		s.stir(p)
	}
}

// vacate sets a ready machine aside until then, or until one of its versions is stirred.
func (m *member) vacate(now, until time.Duration) {
	if !m.vacant {
		m.vacantSince = now
	}
	m.setVacant(true)
	m.place(&m.group.cold, until)
}

// occupy ends a machine's vacancy, and has it looked at again at that time.
func (m *member) occupy(ready time.Duration) {
	m.setVacant(false)
	m.place(&m.group.cold, ready)
}

func (m *member) setVacant(vacant bool) {
	if m.vacant == vacant {
		return
	}
	m.vacant = vacant
	for _, p := range m.versions {
		if vacant {
			p.stake.vacant++
		} else {
			p.stake.vacant--
		}
	}
}
