package flow

import (
	"cmp"
	"math"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/serve/match"
)

// A batch can't be interrupted, and one large query with a long deadline may take every slot at once. So where deadlines
// differ by a factor of two or more, a long batch starts only if it leaves the short deadlines enough slots within reach:
// slots that free in half of their usable time.
const (
	// Those slots must hold the largest urgent query, and a burst of burstSigmas standard deviations.
	burstSigmas = 5
	// If they don't, the batch is cut to end within reach. If that leaves under idleBelow of its rate, the slot stays
	// idle instead, since an idle slot serves the sooner. At most half of the slots do.
	idleBelow = 0.6
)

// tier is a class with a short deadline, together with those whose deadlines are no longer.
type tier struct {
	deadline time.Duration
	variance float64 // of its products, for each product that the whole workload brings
	largest  float64 // query
}

// newTiers returns the workload's tiers, shortest first.
func newTiers(w *catalog.Workload) (tiers []tier) {
	classes := slices.SortedFunc(slices.Values(w.Classes), func(a, b catalog.Class) int { return cmp.Compare(a.Deadline, b.Deadline) })
	var t tier
	for i := 0; i+1 < len(classes) && 2*classes[i].Deadline <= classes[len(classes)-1].Deadline; i++ {
		c := &classes[i]
		t.deadline = c.Deadline
		for _, s := range c.Sizes {
			size := float64(s.Products)
			t.variance, t.largest = t.variance+c.Share*s.Weight*size*size/w.MeanSize()*max(1, w.GapCV*w.GapCV), max(t.largest, size)
		}
		if classes[i+1].Deadline > c.Deadline {
			tiers = append(tiers, t)
		}
	}
	return tiers
}

// leaveRoom shortens a slot's batch, which starts with that entry, if it would leave a tier too few slots.
func (p *Policy) leaveRoom(now time.Duration, s *slot, e *entry, f fit) fit {
	for _, t := range p.mix.tiers {
		usable := t.deadline - 2*p.transit() // the client's hops are taken to be like the machines'
		reach, table := usable/2, s.group.table
		if e.deadline <= now+t.deadline || s.takes(min(f.size, p.queue.products)) <= usable ||
			table.within(match.Scale(usable, 1/s.caution), p.tie).size == 0 {
			continue // it is as short as the tier's own batches, or the machine is of no use to the tier
		}
		short := table.within(match.Scale(reach, 1/s.caution), p.tie)
		if short.rate >= (1-marginLoss)*f.rate {
			return short
		}
		need := t.largest + burstSigmas*math.Sqrt(t.variance*p.throughput()*reach.Seconds())
		switch free, enough := p.withinReach(now, s, usable, need); {
		case enough:
		case short.rate >= idleBelow*f.rate:
			return short
		case 2*free < p.slots-1:
			return fit{}
		}
	}
	return f
}

// withinReach counts the slots, other than s, that free in half of a usable time, and reports whether they can score that
// many products in the whole of it.
func (p *Policy) withinReach(now time.Duration, s *slot, usable time.Duration, products float64) (slots int, enough bool) {
	for _, g := range p.groups {
		for m := range g.all {
			frees, n := max(m.frees, m.CooldownUntil()), m.FreeBy(now+usable/2)
			if frees > now+usable/2 {
				continue
			}
			if m == s.member {
				n = max(0, n-1)
			}
			size := g.table.within(match.Scale(usable-max(0, frees-now), 1/m.Caution()), p.tie).size
			slots, products = slots+n, products-float64(n*size)
			if products <= 0 {
				return slots, true
			}
		}
	}
	return slots, false
}
