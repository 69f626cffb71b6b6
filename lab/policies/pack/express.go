package pack

import (
	"cmp"
	"math"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/match"
)

// A batch can't be interrupted, and one large query with a long deadline may take every slot at once. So where deadlines
// differ widely, some slots are kept within reach of the short ones: they run short batches, or else stand idle.
const (
	// A class is urgent if another's deadline is at least tierRatio times its own.
	tierRatio = 2
	// clientMargin is roughly what a deadline loses outside the policy.
	clientMargin = 2 * time.Millisecond
	// A slot is within reach if it frees in reachShare of the time that an urgent query can wait.
	reachShare = 0.67
	// Such slots can take a tier's largest query, and what arrives in burstShare of its time, with burstSigmas to spare.
	burstShare, burstSigmas = 0.5, 3
	// They stand idle if a short batch has under idleBelow of the full rate, since an idle slot serves the sooner.
	idleBelow = 0.6
	// On a type with a knee, the last urgentCredit of each machine's credit is for urgent queries.
	urgentCredit = 0.1
)

// tier is an urgent class together with those whose deadlines are no longer.
type tier struct {
	deadline time.Duration
	// mean and variance are of its products, for each product that the whole workload brings.
	mean, variance float64
	largest        float64 // query
}

// newTiers returns the workload's tiers, shortest first.
func newTiers(w *catalog.Workload) (tiers []tier) {
	classes := slices.SortedFunc(slices.Values(w.Classes), func(a, b catalog.Class) int { return cmp.Compare(a.Deadline, b.Deadline) })
	var t tier
	for i := 0; i+1 < len(classes) && tierRatio*classes[i].Deadline <= classes[len(classes)-1].Deadline; i++ {
		c := &classes[i]
		t.deadline = c.Deadline
		for _, s := range c.Sizes {
			size := float64(s.Products)
			share := c.Share * s.Weight * size / w.MeanSize()
			t.mean, t.variance, t.largest = t.mean+share, t.variance+share*size*max(1, w.GapCV*w.GapCV), max(t.largest, size)
		}
		if classes[i+1].Deadline > c.Deadline {
			tiers = append(tiers, t)
		}
	}
	return tiers
}

// urgent reports whether a query belongs to a tier.
func (t *traffic) urgent(q *match.Query) bool {
	return len(t.tiers) > 0 && allowed(q) <= t.tiers[len(t.tiers)-1].deadline
}

// express keeps some of a group's slots within reach of a tier.
type express struct {
	deadline time.Duration // the tier's
	reach    time.Duration
	most     int           // slots that may be out of reach
	longest  time.Duration // of the other slots' batches, in the profile's time; 0 keeps them idle
}

// offer is what a group's slots can do for a tier.
type offer struct {
	*group
	reach time.Duration
	batch *fit // that a query has time for after a typical wait
}

func (o offer) efficiency() float64 { return o.batch.rate / max(1, o.fullRate()) }

// retuneExpress takes each tier's slots from the types that lose least on its batches.
func (p *Policy) retuneExpress() {
	t := &p.traffic
	if len(t.tiers) == 0 {
		return
	}
	for _, g := range p.groups {
		g.express, g.urgentBatch = g.express[:0], max(1, min(g.fullBatch(), (t.urgency.shortest()-p.transit())/2))
	}
	inflow := min(p.capacity, max(t.inflow, t.lasting))
	for _, tier := range t.tiers {
		usable := max(0, tier.deadline-clientMargin-p.transit())
		burst := inflow * burstShare * usable.Seconds()
		products := tier.largest + tier.mean*burst + burstSigmas*math.Sqrt(tier.variance*burst)
		for _, o := range p.offersFor(usable) {
			if o.batch.size == 0 || products <= 0 {
				break
			}
			products -= o.keep(tier.deadline, usable, products)
		}
	}
}

// offersFor returns the groups' offers to queries with that much time for waiting and running, the best first.
func (p *Policy) offersFor(usable time.Duration) []offer {
	p.offers = p.offers[:0]
	for _, g := range p.groups {
		// A slot that may be later than transit isn't given a batch until its result is back.
		lag := min(p.transit(), match.Scale(g.fullBatch(), 3*g.machineType.NoiseCV))
		reach := max(0, match.Scale(usable-lag-match.Scale(g.sizes.quickest(), g.caution), reachShare))
		p.offers = append(p.offers, offer{g, reach, g.sizes.within(min(g.longest, match.Scale(usable-reach/2, 1/g.caution)))})
	}
	slices.SortStableFunc(p.offers, func(a, b offer) int { return cmp.Compare(b.efficiency(), a.efficiency()) })
	return p.offers
}

// keep sets slots aside for up to that many products, and returns how many they hold.
func (o offer) keep(deadline, usable time.Duration, products float64) float64 {
	all := o.size() * o.machineType.Slots
	slots, longest := min(all, int(math.Ceil(products/float64(o.batch.size)))), match.Scale(o.reach, 1/o.caution)
	if o.sizes.within(longest).rate < idleBelow*o.fullRate() {
		slots, longest = min(slots, all/2), 0
	}
	// Batches that are no longer than the tier's own free their slots often enough as it is.
	if o.fullBatch() > usable {
		o.express = append(o.express, express{deadline, o.reach, all - slots, longest})
	}
	return float64(slots * o.batch.size)
}

// limit shortens the slot's batch if a long one would leave a tier too few slots.
func (s *slot) limit(now time.Duration) {
	g := s.group
	for _, e := range g.express {
		lifts := node.Never
		if e.most > len(g.ends) {
			continue
		} else if e.most > 0 {
			lifts = g.ends[len(g.ends)-e.most] - e.reach
		}
		if lifts > s.FreeAt(now) {
			s.longest, s.exempt, s.lifts = e.longest, now+e.deadline, lifts
			return
		}
	}
}

// noteBatch counts a batch against the slots that may be out of reach.
func (g *group) noteBatch(now, end time.Duration) {
	if len(g.ends) > 0 && g.ends[len(g.ends)/2] < now {
		g.ends = slices.Delete(g.ends, 0, len(g.ends)/2)
	}
	at, _ := slices.BinarySearch(g.ends, end)
	g.ends = slices.Insert(g.ends, at, end)
}

// keptCredit is the share of its credit that a machine cools down to keep.
func (g *group) keptCredit() float64 {
	if len(g.express) == 0 {
		return 0
	}
	return urgentCredit
}

// spendKept gives urgent queries to a machine that cools down only for the credit that it keeps for them. If it sends no
// batch, it returns when to look again.
func (p *Policy) spendKept(now time.Duration, g *group, reserved int, out match.Sink) (sent bool, retry time.Duration) {
	if len(g.express) == 0 || len(g.cold) == 0 {
		return false, node.Never
	}
	s, exempt := g.cold[0].seat, now+g.express[len(g.express)-1].deadline
	if p.queue.entries[0].deadline > exempt {
		return false, node.Never
	}
	busy := s.ready == node.Never || s.InFlight() >= s.Type.Slots || s.CooldownUntil() > now
	if busy {
		return false, node.Never
	}
	slot := s.slot(now)
	slot.longest, slot.exempt, slot.lifts = 0, exempt, node.Never
	c := p.pick(now, &slot, reserved)
	if c.size > 0 {
		p.send(now, s, c, out)
	}
	return c.size > 0, c.retry
}

// slotsWithin returns how many of the group's slots can be counted on to start a batch in that time.
func (g *group) slotsWithin(d time.Duration) float64 {
	if g.urgentBatch == 0 {
		return g.slots()
	}
	return g.slots() * min(1, float64(d)/float64(max(1, g.fullBatch())))
}
