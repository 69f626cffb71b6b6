package pack

import (
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/serve/match"
)

const (
	fullShare = 0.9 // of the wanted size, at which a batch stops waiting to fill
	// rescueLoss is what a batch may lose, beyond what admission allows for, to save an urgent query from a backlog.
	rescueLoss = 0.15
)

// choice is what to do with a slot: run size products from an index of the queue, or else look again at retry.
type choice struct {
	index, size int
	retry       time.Duration
	gathering   bool // it waits for more products, which others should leave it
}

// pick settles a slot's batch.
func (p *Policy) pick(now time.Duration, s *slot, reserved int) choice {
	return p.trim(s, s.inPhase(now, p.choose(now, s, reserved)))
}

// choose picks a slot's batch. reserved products are wanted by types that come before this one.
func (p *Policy) choose(now time.Duration, s *slot, reserved int) choice {
	entries := p.queue.entries
	if s.longest == 0 && s.exempt != 0 {
		entries = entries[:p.queue.first(s.exempt+1)]
	}
	// The best rate on offer is that of the youngest entries, down to where they fill the batch that their time allows.
	index, products, rate := len(entries), 0, 0.0
	var best *fit
	for index > 0 {
		f := s.fitBy(entries[index-1].deadline)
		if f.size == 0 || (f.size <= products && f.rate < rate) {
			break
		}
		index--
		products, best = products+entries[index].Count, f
		if f.size <= products {
			break
		}
		rate = s.Type.Curve.Rate(products)
	}
	if best == nil {
		return choice{retry: s.lifts}
	}
	// Of the entries that allow nearly that rate, the oldest go first.
	if best.size <= products {
		index = min(index, p.queue.first(s.needs(best.snug)))
	}
	if urgent := p.uncovered(now, s, index, best); urgent < index {
		return choice{index: urgent, size: s.fitBy(entries[urgent].deadline).size}
	}
	size := s.fitBy(entries[index].deadline).size
	if p.options.NoSplit && entries[index].Count > size {
		return p.whole(s, index)
	}
	if until := entries[index].queued + p.patience(&entries[index]); now < until && !p.options.NoMerge {
		full := int(fullShare * float64(min(s.group.want, s.fitBy(entries[len(entries)-1].deadline).size)))
		if spare := p.queue.products - reserved - (s.batches-1)*s.group.want; spare < full {
			return choice{retry: until, gathering: true}
		}
	}
	return choice{index: index, size: size}
}

// trim shrinks a batch that the queue can't fill, if on a curve that dips the smaller batch would take too long.
func (p *Policy) trim(s *slot, c choice) choice {
	if (!s.group.sizes.dips && !s.PrefersSizes()) || c.size == 0 {
		return c
	}
	entries, products := p.queue.entries[c.index:], 0
	for i := 0; i < len(entries) && products < c.size; i++ {
		if i > 0 && p.options.NoMerge {
			break
		}
		if !entries[i].Query.Ended {
			products += entries[i].Count
		}
	}
	c.size = s.Fit(min(c.size, max(products, 1)))
	for c.size > 0 && s.needs(s.Type.Curve.Time(c.size)) > entries[0].deadline+1 {
		c.size -= c.size/16 + 1
	}
	c.retry = node.Never
	return c
}

func (g *group) fullRate() float64 { return g.machineType.Curve.Rate(g.want) }

func (g *group) fullBatch() time.Duration { return g.machineType.Curve.Time(g.want) }

func (p *Policy) patience(e *entry) time.Duration {
	return min(p.traffic.patience, match.Scale(e.deadline-e.queued, patienceShare))
}

// uncovered looks at the entries before index, which are too urgent for this slot's best batch. It returns the first
// that the types which lose less on a short batch won't get to in time, or index if they will take them all.
func (p *Policy) uncovered(now time.Duration, s *slot, index int, best *fit) int {
	if index == 0 {
		return 0
	}
	p.helpers = p.helpers[:0]
	for _, g := range p.groups {
		if next := g.peek(now); g.overhead < s.group.overhead && next.ready != node.Never && !p.options.OldestFirst {
			p.helpers = append(p.helpers, next.slot(max(now, next.ready)))
		}
	}
	// A short batch takes time from the queries behind it. With a backlog, saving one that way would lose several.
	// That doesn't go for an urgent class, whose batches are short however fresh it is.
	worth := best.rate * min(1, 2*p.Pressure()) * (1 - rescueLoss - 1.5*p.admission.tolerance)
	ahead := 0
	for i := range index {
		e := &p.queue.entries[i]
		ahead += e.Count
		if p.covers(e.deadline, ahead) {
			continue
		}
		f := s.fitBy(e.deadline)
		worthSending := f.size > 0 && (f.rate >= worth || p.traffic.urgent(e.Query))
		if worthSending && (f.size >= e.Count || !p.options.NoSplit) {
			return i
		}
		ahead -= e.Count
	}
	return index
}

// covers reports whether the helpers can score that many products by a deadline.
func (p *Policy) covers(deadline time.Duration, products int) bool {
	left := float64(products)
	for i := range p.helpers {
		h := &p.helpers[i]
		if f := h.fitBy(deadline); f.size > 0 {
			wait := deadline - h.needs(h.group.sizes.loosen(f, p.admission.tolerance))
			left -= float64(f.size) + h.group.slotsWithin(deadline-h.opens)*f.rate*wait.Seconds()
			if left <= 0 {
				return true
			}
		}
	}
	return false
}

// whole is choose for a policy that may not split: the first entry from index on that fits in the slot in one piece.
func (p *Policy) whole(s *slot, index int) choice {
	curve := s.Type.Curve
	for i := index; i < len(p.queue.entries); i++ {
		if e := &p.queue.entries[i]; e.Count <= curve.Max() && s.needs(curve.Time(e.Count)) <= e.deadline {
			return choice{index: i, size: max(e.Count, s.fitBy(e.deadline).size)}
		}
	}
	return choice{retry: node.Never}
}
