package plan

import (
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/plan/ilp"
)

// maxBoot is what two minutes' notice leaves for replacements, after the time to see the notice and to drain.
const maxBoot = 105 * time.Second

// From manyMachines of every type, a pool is so large that fractions of replacements don't matter. Finding whole ones
// there takes two seconds for 16 types.
const manyMachines = 10

// loss is a reclaim that a plan provides for.
type loss struct {
	shares []float64 // by type: the share of its machines that go
	// dry is the type of which one capacity pool goes whole, with quota for so many machines. Any other capacity pool may
	// replace it. With -1, no preemptible machine can be rented.
	dry, quota int
}

// losses returns the loss of ReclaimShare of the preemptible machines, and then that of each group's largest capacity pool.
func (r *Request) losses(n counts) []loss {
	losses, dealt := []loss{{shares: make([]float64, len(n)), dry: -1}}, r.deal(n)
	for t, count := range n {
		if r.Catalog.Types[t].Preemptible {
			losses[0].shares[t] = ReclaimShare
		}
		if count > 0 && r.canRunDry(t) {
			largest := slices.MaxFunc(r.grouping.members[t], func(a, b int) int { return dealt[a] - dealt[b] })
			l := loss{make([]float64, len(n)), t, r.original().offer(largest).most()}
			l.shares[t] = float64(dealt[largest]) / float64(count)
			losses = append(losses, l)
		}
	}
	if r.dryOnly && len(losses) > 1 {
		return losses[1:]
	}
	return losses
}

// insure provides for each of the losses: from unspent budget if there is enough, and else with a dearer pool if there is one.
func (r *Request) insure(plain candidate) (candidate, Insurance) {
	// What is left after a reclaim is about as large as the plain pool, so the model is taken to be as far off there.
	target := plain.estimate * r.DemandQPS / plain.rated
	estimate := plain.model
	if plain.method.replacing != nil {
		estimate = plain.method.replacing
	}
	if reserve, uncovered := r.reserve(estimate, plain.counts, target); uncovered == nil {
		return plain, Insurance{Reserve: reserve, Covered: true}
	}
	// Each round rehearses one mix, so there are few. nudge is a factor that makes the next round's target a little
	// higher.
	const rounds, nudge = 4, 1.001
	m, losses := r.mixing(plain.method), r.losses(plain.counts)[:1]
	for range rounds {
		found, ok := m.cheapest(r, target, losses)
		// The first loss is the worst as a rule, so the market is told of another only once a pool has failed it.
		for ok && len(losses) <= 2*len(plain.counts) {
			_, uncovered := r.reserve(found.model, found.counts, target)
			if uncovered == nil || uncovered.dry < 0 {
				break
			}
			losses = append(losses, *uncovered)
			found, ok = m.cheapest(r, target, losses)
		}
		if !ok {
			break
		}
		rated := r.rating(found.counts)
		reserve, uncovered := r.reserve(found.model, found.counts, target)
		worst := rated
		if uncovered == nil && reserve == 0 { // nothing is to be rented, so the pool that a reclaim leaves is known, and can be rehearsed
			left := r.afterWorstLoss(found)
			worst = min(rated, r.rating(left)*r.DemandQPS/r.ownDemand())
			target = max(target, found.model.estimate(left)*(1+1/float64(max(1, left.machines())))/nudge) // or the next may leave the same
		}
		if uncovered == nil && worst >= r.DemandQPS {
			cost := max(0, r.cost(found.counts)-r.cost(plain.counts))
			return candidate{found, m, rated}, Insurance{Reserve: reserve, Cost: cost, Covered: true}
		}
		target *= nudge * min(2, max(1, r.DemandQPS/worst)) // another mix may rehearse a little worse
	}
	return plain, Insurance{}
}

// afterWorstLoss returns the least that one of the losses leaves of a pool.
func (r *Request) afterWorstLoss(pool mix) (worst counts) {
	for _, l := range r.losses(pool.counts) {
		left := slices.Clone(pool.counts)
		for t, share := range l.shares {
			left[t] = int(float64(left[t]) * (1 - share))
		}
		if worst == nil || pool.model.estimate(left) < pool.model.estimate(worst) {
			worst = left
		}
	}
	return worst
}

// reserve returns the unspent budget that a pool needs to stay at the target through any one of its losses, or else a loss
// for which the budget has no such room.
func (r *Request) reserve(estimate model, n counts, target float64) (most catalog.Money, uncovered *loss) {
	for _, l := range r.losses(n) {
		m := r.market()
		for t, count := range n {
			m.AtLeast(m.machines[t], float64(count))
			m.AtMost(m.machines[t], float64(count))
		}
		reserve := m.insure(estimate, target, l)
		best := m.Best(ilp.Sum{}.Plus(-1, reserve), 1, ilp.Up)
		if len(best) == 0 {
			return 0, &l
		}
		most = max(most, catalog.FromUSD(best[0].Of(reserve)))
	}
	return most, nil
}

// insure requires that the target is still reached after a loss. It returns the most that this adds to the hourly spend
// at any time.
//
// Replacements are paid for while the warned machines still are. Those that boot in half the notice can come in two
// waves, the second paid for in part by releasing warned machines that the first has replaced. Without that, a budget
// a dollar short of one wave would buy a far dearer pool to insure against nothing.
func (m *market) insure(estimate model, target float64, l loss) (reserve ilp.Sum) {
	target *= m.request.ownDemand() / m.request.DemandQPS // the machines that insure a zone also stand in for reclaimed ones
	between, after := slices.Clone(m.favoured), slices.Clone(m.favoured)
	count := func(most int) ilp.Sum { return m.Whole(0, most).Times(1) }
	if target > manyMachines*estimate.at(len(after), func(int) float64 { return 1 }) {
		count = func(most int) ilp.Sum { return m.Real(0, float64(most)).Times(1) }
	}
	var firstSpend, secondSpend ilp.Sum
	for i := range after {
		t, o := &m.request.Catalog.Types[i], m.request.offer(i)
		share := l.shares[i]
		if share > 0 {
			// The search rounds up, which suits the machines that are left after the first wave but not those released.
			lost, released := count(o.quota), m.machines[i].Plus(-1, count(o.quota))
			m.AtLeast(released, 0)
			m.AtLeast(lost.Plus(-share, m.machines[i]), 0)
			m.AtMost(released.Plus(-share, m.machines[i]), 0)
			between[i], after[i] = between[i].Plus(-1, released), after[i].Plus(-1, lost)
			secondSpend = secondSpend.Plus(-min(o.price, o.heldPrice).USD(), released)
		}
		if i == l.dry {
			o.quota -= l.quota
		}
		if t.Boot > maxBoot || (t.Preemptible && l.dry < 0) {
			continue
		}
		first := count(o.later)
		both := first
		if t.Boot <= maxBoot/2 {
			between[i], both = between[i].Plus(1, first), first.Plus(1, count(o.later))
		}
		m.AtMost(both.Plus(1-share, m.machines[i]), float64(o.quota))
		after[i] = after[i].Plus(1, both)
		firstSpend, secondSpend = firstSpend.Plus(o.price.USD(), first), secondSpend.Plus(o.price.USD(), both)
	}
	reserve = m.Real(0, unlimited).Times(1)
	m.AtMost(firstSpend.Plus(-1, reserve), 0)
	m.AtMost(secondSpend.Plus(-1, reserve), 0)
	m.AtMost(m.price.Plus(1, reserve), m.request.Budget.USD())
	m.AtLeast(estimate(&m.Problem, between).Times(1), target)
	m.AtLeast(estimate(&m.Problem, after).Times(1), target)
	return reserve
}
