package pack

import (
	"cmp"
	"math"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/serve/match"
)

const (
	retuneEvery = 10 * time.Millisecond
	// A cell is quiet up to quietLoad of its capacity, and busy from busyLoad on.
	quietLoad, busyLoad = 0.52, 0.94
	// patienceShare is the most of its time that a query waits for a batch to fill.
	// Nor does it wait longer than the fixed cost that a fuller batch would save, or minPatience, which saves wake-ups.
	patienceShare, minPatience        = 0.12, time.Millisecond
	stepSigmas                        = 2.5
	surgeDeadlines                    = 0.3
	lastingDeadlines, steadyDeadlines = 5, 30
	largeStep                         = 0.2
	// The load is judged over the usual deadline, but over no more than longHorizon if that holds horizonQueries, times the
	// traffic's spread. A slower judgement lets an overload build seconds of backlog unseen.
	longHorizon, horizonQueries = 250 * time.Millisecond, 150
	// A quiet cell looks again after quietSurge deadlines' work, if that is enough queries to tell a rate by.
	quietSurge, quietSurgeQueries = 0.03, 40
	// A batch that takes a whole deadline uses up burstTimeUsed of the time in which a cell could absorb a burst.
	// The capacity lost to bursts is about burstCost × bunching ÷ the share of that time which is left.
	burstCost, burstTimeUsed = 1.5, 0.6
)

// traffic describes recent queries.
type traffic struct {
	since        time.Duration
	products     float64       // since then
	slackSum     float64       // in product-nanoseconds
	inflow       float64       // products a second, refused ones too
	lasting      float64       // the same, over a longer time
	slow, steady float64       // the same, over a longer time still; and that, raised by a step that chance can't explain
	size         float64       // of a query
	spread       float64       // the variance of the work that arrives, as a multiple of even queries in a Poisson stream
	slack        time.Duration // the time that a typical product has on arrival
	longest      time.Duration // of the workload's deadlines
	horizon      time.Duration // over which the load is judged
	busy         float64       // from 0 in a quiet cell to 1
	watched      time.Duration // how long the traffic has come without a pause
	jittery      bool
	backlog      float64 // products. It follows the queue down at once, and up slowly.
	rushUntil    time.Duration
	patience     time.Duration
	urgency      urgency
	tiers        []tier
}

func newTraffic(w *catalog.Workload) traffic {
	t := traffic{busy: 1, rushUntil: unscheduled}
	t.expect(w)
	for i := range w.Classes {
		c := &w.Classes[i]
		t.slack += time.Duration(c.Share * c.MeanSize() / t.size * float64(c.Deadline))
	}
	t.horizon = t.slack
	return t
}

// expect takes from the workload what isn't measured here.
func (t *traffic) expect(w *catalog.Workload) {
	t.size, t.spread, t.tiers, t.longest = w.MeanSize(), w.GapCV*w.GapCV-1, newTiers(w), 0
	for i := range w.Classes {
		c := &w.Classes[i]
		t.longest = max(t.longest, c.Deadline)
		for _, s := range c.Sizes {
			t.spread += c.Share * s.Weight * float64(s.Products) * float64(s.Products) / (t.size * t.size)
		}
	}
	t.jittery = w.Delay.Jitter > match.Scale(w.ShortestDeadline(), jitteryShare)
	if shortest := w.ShortestDeadline(); shortest != t.urgency.listed {
		t.urgency = urgency{listed: shortest, latest: shortest, before: shortest}
	}
}

// note counts a query. One with far more time than the workload lists counts for less, or it alone would set the mean.
func (t *traffic) note(size int, slack time.Duration) {
	t.products += float64(size)
	t.slackSum += float64(size) * float64(min(slack, max(t.longest, 2*t.slack)))
}

// surging reports whether so much has arrived since the last fold that the next shouldn't wait for its time. A step to
// six times the capacity would otherwise fill the queue unseen, with more than can be served. A quiet cell looks
// sooner if its load has doubled, since its short batches would be three times too many for a full load. What usually arrives in the time by which
// the fold is overdue, as after a stall, is no surge.
func (t *traffic) surging(now, due time.Duration, capacity float64) bool {
	if capacity == 0 {
		return false // or it would retune for every query, just when its host is furthest behind
	}
	work := capacity * t.horizon.Seconds()
	return t.products-t.lasting*max(0, now-due).Seconds() > surgeDeadlines*work+stepSigmas*t.spread*t.size ||
		(t.busy < 1 && t.products-t.lasting*(now-t.since).Seconds() > max(quietSurge*work, quietSurgeQueries*t.spread*t.size, t.products/2))
}

func (t *traffic) fold(now time.Duration) {
	span := now - t.since
	gain := float64(span) / float64(span+2*t.horizon)
	if t.products > 0 {
		weight := gain * t.products / span.Seconds()
		t.slack += time.Duration(weight / (weight + (1-gain)*t.inflow) * (t.slackSum/t.products - float64(t.slack)))
		t.inflow += weight - gain*t.inflow
	} else {
		t.inflow -= gain * t.inflow
	}
	t.lasting += (t.products/span.Seconds() - t.lasting) * float64(span) / float64(span+lastingDeadlines*t.horizon)
	// A step in the load shouldn't take several deadlines to show. Whatever chance can't explain is believed at once.
	chance := stepSigmas * math.Sqrt(t.spread*t.size*max(t.products, t.size))
	t.lasting = max((t.products-chance)/span.Seconds(), min(t.lasting, (t.products+chance)/span.Seconds()))
	// The slow average follows a smaller step only for as long as that lasts, as when another cell is frozen for a moment.
	// At first it is the mean of all that it has seen, or it would be too low for seconds, and buy margin that isn't spare.
	t.slow += (t.products/span.Seconds() - t.slow) * float64(span) / float64(span+min(t.watched, steadyDeadlines*t.horizon))
	t.watched += span
	if span > lastingDeadlines*t.horizon {
		t.watched = 0 // a pause says nothing of the load that follows it
	}
	t.slow = max(t.inflow*(1-largeStep), min(t.slow, t.inflow*(1+largeStep)))
	chance = stepSigmas * math.Sqrt(t.spread*t.size*t.inflow/(2*t.horizon.Seconds()))
	t.steady = max(t.slow, t.inflow-chance)
	t.since, t.products, t.slackSum = now, 0, 0
}

// retune sizes each type's batches for the present load, and orders the types.
func (p *Policy) retune(now time.Duration) {
	t := &p.traffic
	// Queries are read in lumps, so a short span gives a rate only if it holds a surge.
	since := max(0, now-t.since)
	if since >= retuneEvery/2 || (since > 0 && t.surging(now, now, p.capacity)) {
		t.fold(now)
	} else {
		since = 0
	}
	p.surveyLinks()
	usable := t.slack - p.transit()
	p.capacity = 0
	for _, g := range p.groups {
		g.sizes = p.sizesOf(g.machineType, tieShare)
		g.caution = float64(g.size()) / g.strength * (1 + 3*g.machineType.NoiseCV)
		g.rate = g.slots() * g.sizes.within(match.Scale(usable, 1/g.caution)).rate
		p.capacity += g.rate
	}
	t.horizon = min(t.slack, max(longHorizon, match.Scale(time.Second, horizonQueries*t.spread*t.size/max(p.capacity, 1))))
	p.retuneAt = now + max(retuneEvery, t.horizon/4)
	// A backlog counts as load, so that a sudden rise is met before the average shows it.
	load := (max(t.inflow, t.lasting) + float64(p.queue.products)/t.horizon.Seconds()) / max(p.capacity, 1)
	// Only a rise that is well beyond chance counts at once, or one batch in fifty would be as long as at the peak.
	t.busy = max(0, min(1, (max(t.steady/max(p.capacity, 1), load*(1-largeStep))-quietLoad)/(busyLoad-quietLoad)))
	// The share of capacity that chance bunching costs falls with the number of queries that fit in a deadline.
	bunching := t.spread * t.size / max(p.capacity*usable.Seconds(), t.size)
	needed := p.needed(since, bunching)
	for _, g := range p.groups {
		if p.aim > fewerBatches || (p.aim == fewerBatches && needed < (1-savingTie)*p.capacity) {
			g.sizes = p.sizesOf(g.machineType, savingTie)
		}
		g.retune(match.Scale(usable, 1/g.caution), bunching)
	}
	p.retuneRescues(usable)
	if !p.options.NoMargin {
		p.retuneMargin(now, needed)
	}
	fixedCost := time.Duration(0)
	for _, g := range p.groups {
		g.measureFullBatch()
		if p.options.coalesces() {
			g.reviewCoalescing(usable, t)
		}
		fixedCost = max(fixedCost, match.Scale(time.Second, g.overhead/max(1, g.fullRate())))
	}
	t.patience = min(match.Scale(t.slack, patienceShare*min(1, load)), max(minPatience, fixedCost))
	// Credit that isn't spent now can be spent later, so types with credit choose last. Among the others, the type
	// that loses most on a small batch chooses first.
	slices.SortStableFunc(p.groups, func(a, b *group) int {
		return cmp.Or(cmp.Compare(b.machineType.SustainedShare(), a.machineType.SustainedShare()), cmp.Compare(b.overhead, a.overhead))
	})
	p.rebound(usable, bunching)
	p.retuneExpress()
}

func (g *group) slots() float64 {
	return g.strength * float64(g.machineType.Slots) * g.machineType.SustainedShare()
}

func (g *group) retune(usable time.Duration, bunching float64) {
	g.usable, g.longest = max(0, usable), g.sizes.step*sizeSteps
	// A long batch keeps work on one machine while others may idle, which leaves less time to absorb a burst.
	const steps = 16
	worth := func(step int) float64 {
		return g.sizes.within(usable*time.Duration(step)/steps).rate * (1 - min(0.9, burstCost*bunching/(1-burstTimeUsed*float64(step)/steps)))
	}
	chosen := steps
	for step := steps - 1; step > 0; step-- {
		if worth(step) > (1+2*g.sizes.tie)*worth(chosen) {
			chosen = step
		}
	}
	if chosen < steps {
		g.longest = min(g.longest, usable*time.Duration(chosen)/steps)
	}
}

func (g *group) measureFullBatch() {
	full := g.sizes.within(min(g.usable, g.longest))
	g.want = full.size
	half := full.size/2 + 1
	g.overhead = max(0, g.machineType.Curve.Time(half).Seconds()*full.rate-float64(half))
}
