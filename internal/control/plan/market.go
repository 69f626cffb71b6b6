package plan

import (
	"math"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/plan/ilp"
)

// heldBonus is the share by which a machine that is rented already looks stronger than a new one, so that a near tie swaps
// no machines.
const heldBonus = 0.02

// offer is what can be had of one type.
type offer struct {
	held, fresh      int           // the most that can be kept, and newly rented
	later            int           // the most that can be rented after a reclaim
	quota            int           // for all together
	heldPrice, price catalog.Money // each
}

// offer lets a type keep the machines that it holds, even beyond its quota. Those that are leaving still use up the
// quota.
func (r *Request) offer(typeIndex int) offer {
	t := &r.Catalog.Types[typeIndex]
	s := r.Supply[t.Name]
	o := offer{held: s.Held, quota: catalog.MaxMachines, heldPrice: t.Price, price: t.Price}
	if t.MaxCount > 0 {
		o.quota = max(s.Held, t.MaxCount-s.Leaving)
	}
	if s.Held > 0 && s.HeldPrice > 0 {
		o.heldPrice = (s.HeldPrice + catalog.Money(s.Held) - 1) / catalog.Money(s.Held)
	}
	if !s.SoldOut {
		o.later = min(o.quota, int(r.Budget/max(t.Price, 1)))
	}
	if !s.Late {
		o.fresh = o.later
	}
	return o
}

// most is how many machines the type can have, now or after a reclaim.
func (o offer) most() int {
	if o.later == 0 {
		return o.held
	}
	return o.quota
}

// price is what a pool costs, if it keeps the machines that are held before it rents any.
func (r *Request) price(n counts) catalog.Money {
	var sum catalog.Money
	for t, count := range n {
		o := r.offer(t)
		kept := min(count, o.held)
		sum += catalog.Money(kept)*o.heldPrice + catalog.Money(count-kept)*o.price
	}
	return sum
}

// market is an integer programme over the pools that the budget and the quotas allow.
type market struct {
	ilp.Problem
	request  *Request
	machines []ilp.Sum // by type
	favoured []ilp.Sum // the same, with heldBonus
	launches ilp.Sum   // the machines that are new
	price    ilp.Sum
	cost     ilp.Sum // the price, and the traffic between zones
}

func (r *Request) market() *market {
	m := &market{request: r}
	for t := range r.Catalog.Types {
		o := r.offer(t)
		fresh := m.Whole(0, o.fresh).Times(1)
		all, favoured := fresh, fresh
		m.launches = m.launches.Plus(1, fresh)
		m.price = m.price.Plus(o.price.USD(), fresh)
		if o.held > 0 {
			held := m.Whole(0, o.held).Times(1)
			all, favoured = fresh.Plus(1, held), fresh.Plus(1+heldBonus, held)
			m.price = m.price.Plus(o.heldPrice.USD(), held)
			m.AtMost(all, float64(o.quota))
			if o.price < o.heldPrice {
				// A pool can't say "swap these for the same type at today's price", so it rents only once it keeps all.
				rents := m.Whole(0, 1).Times(1)
				m.AtMost(fresh.Plus(-float64(o.fresh), rents), 0)
				m.AtLeast(held.Plus(-float64(o.held), rents), 0)
			}
		}
		if n := r.AtLeast[r.Catalog.Types[t].Name]; n > 0 {
			m.AtLeast(all, float64(n))
		}
		if r.caps != nil {
			m.AtMost(all, float64(r.caps[t]))
		}
		m.machines, m.favoured = append(m.machines, all), append(m.favoured, favoured)
	}
	m.AtMost(m.price, r.Budget.USD())
	if r.Launches != nil {
		m.AtMost(m.launches, float64(*r.Launches))
	}
	m.cost = m.price
	for _, row := range r.crossings() {
		traffic := m.Real(0, unlimited).Times(1)
		m.cost = m.cost.Plus(1, traffic)
		for t, each := range row {
			traffic = traffic.Plus(-each, m.machines[t])
		}
		m.AtLeast(traffic, 0)
	}
	return m
}

// enoughLaunches returns the request's bound on new machines, raised to what the demand needs. It returns nil if there is no
// bound, or if none would reach the demand.
func (r *Request) enoughLaunches() *int {
	// The pool may rehearse worse than is likely, and larger machines may cost more than the budget has left.
	const slack = 1.15
	if r.Launches == nil || r.DemandQPS == 0 || r.isBaseline() {
		return nil
	}
	free := *r
	free.Launches = nil
	m, estimate, share, held := free.market(), r.firstMethod().models[0], likelyShare, make(counts, len(r.Catalog.Types))
	for t := range held {
		held[t] = r.offer(t).held
	}
	if rated := r.rating(held); rated > r.DemandQPS/2 { // so the pool is much like the one to come
		share = rated / estimate.estimate(held)
	}
	m.AtLeast(estimate(&m.Problem, m.machines).Times(1), r.DemandQPS/share)
	x := m.Relaxed(ilp.Sum{}.Plus(-1, m.launches))
	if x == nil {
		return nil
	}
	return new(max(*r.Launches, int(math.Ceil(slack*x.Of(m.launches)-rounding))))
}

// mix is a pool that a model proposes, with the model's estimate of it.
type mix struct {
	counts
	model    model
	estimate float64
}

// most returns up to n pools with the highest estimates, best first.
func (r *Request) most(estimate model, n int) []mix {
	m := r.market()
	m.needMemory(0)
	found := m.most(estimate, n)
	if found == nil && r.Sharing.Models > 0 { // the budget can't pay for the models' memory, which is no reason to serve none
		found = r.mostWithLessMemory(estimate, n)
	}
	return found
}

func (m *market) most(estimate model, n int) []mix {
	r := m.request
	qps := estimate(&m.Problem, m.favoured)
	x := m.Relaxed(qps.Times(1))
	if x == nil || x[qps] == 0 {
		return nil
	}
	// Without a slight cost for money, what a quota leaves unspent would go on machines that add nothing.
	const costTieBreak = 1e-5
	return m.mixes(m.Best(qps.Times(1).Plus(-costTieBreak*x[qps]/r.Budget.USD(), m.cost), n, ilp.Down), estimate)
}

// cheapest returns the cheapest pool whose estimate reaches the target, if there is one. It still reaches it after
// any one of the losses.
func (r *Request) cheapest(estimate model, target float64, losses []loss) []mix {
	m := r.market()
	qps := estimate(&m.Problem, m.favoured)
	m.AtLeast(qps.Times(1), target)
	m.needMemory(r.DemandQPS)
	m.priceShortfalls(estimate, target)
	for _, l := range losses {
		m.insure(estimate, target, l)
	}
	return m.mixes(m.Best(ilp.Sum{}.Plus(-1, m.cost), 1, ilp.Up), estimate)
}

func (m *market) mixes(solutions []ilp.Solution, estimate model) []mix {
	var mixes []mix
	for _, x := range solutions {
		n := make(counts, len(m.machines))
		for t, sum := range m.machines {
			n[t] = int(math.Round(x.Of(sum)))
		}
		// The solver works in floating point, and the budget is exact.
		if e := m.request.favouredEstimate(estimate, n); e > 0 && m.request.price(n) <= m.request.Budget {
			mixes = append(mixes, mix{n, estimate, e})
		}
	}
	return mixes
}

// favouredEstimate is the model's estimate as the market sees it.
func (r *Request) favouredEstimate(estimate model, n counts) float64 {
	return estimate.at(len(n), func(t int) float64 { return float64(n[t]) + heldBonus*float64(min(n[t], r.offer(t).held)) })
}
