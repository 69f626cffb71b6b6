package fair

import (
	"time"

	"larkspur/internal/base/node"
)

const (
	// memory is the time over which a tenant's offered load is averaged, and for which it counts as taking short answers.
	memory = time.Second
	// A tenant that is offered farShares times its share lives on what the others leave, much as one of weight 0 does.
	farShares = 10
	// A few machines refuse by chance well below their capacity, where nobody is in debt. So the Queue counts the harm to the tenants
	// that are within their shares: the work that they lose, less tolerableLoss of the work that they offer, up to maxHarm times
	// the Variance. While any is left, the leader counts as over its share if it is offered more than that.
	tolerableLoss, maxHarm = 0.0015, 3
	// A flood leaves its tenant at the limit of its debt, where any chance burst would be refused for a while after the flood. So a
	// tenant is judged by its debt less its lull: the work by which its latest queries fall short of lullPart of its recent load, less its
	// share. That is a CUSUM test, and is kept to maxLull bursts. The debt stands, so a flood in pulses gains nothing.
	lullPart, maxLull = 0.7, 4
	// Huge queries have long gaps by chance. So one of which a burst holds under burstQueries counts against the lull for that much more.
	burstQueries = 7
)

// Tenant is a tenant's account with one Queue. Its members are accounts Under it.
type Tenant struct {
	Account
	// Share is the part of the capacity that it can count on, from 0 to 1.
	Share float64

	offered       float64 // work a second, as of offeredAt
	offeredAt     time.Duration
	lull          float64       // see maxLull
	refusedAt     time.Duration // see overFor
	shortensUntil time.Duration
	heaviest      *Account // the member that owes the most
}

// NewTenant returns a tenant of weight 0 that owes nothing.
func (q *Queue) NewTenant() *Tenant {
	t := &Tenant{refusedAt: -node.Never, shortensUntil: -node.Never}
	t.Under(&q.root)
	return t
}

// FarOver reports whether the tenant is offered many times its share, whether or not there is room for that.
func (q *Queue) FarOver(now time.Duration, t *Tenant) bool {
	return t.demand(now) > farShares*q.supply.Capacity
}

// demand returns the capacity of which the tenant's offered load would be exactly its share.
func (t *Tenant) demand(now time.Duration) float64 {
	return t.offeredNow(now) / max(t.Share, leastWeight)
}

func (t *Tenant) offeredNow(now time.Duration) float64 {
	if t.offered == 0 {
		return 0
	}
	return t.offered / (1 + float64(now-t.offeredAt)/float64(memory))
}

func (q *Queue) noteArrival(now time.Duration, t *Tenant, query Query) {
	if q.leader == nil || t.demand(now) >= q.leader.demand(now) {
		q.leader = t
	}
	shortfall := max(0, lullPart*t.offeredNow(now)-t.Share*q.supply.Capacity) * (now - t.offeredAt).Seconds()
	burst := q.burst(t)
	t.lull = max(0, min(maxLull*burst, t.lull+shortfall)-query.Work*max(1, burstQueries*query.Work/burst))
	if query.MayBeCut {
		t.shortensUntil = now + memory
	}
}

func (q *Queue) noteOffered(now time.Duration, t *Tenant, offered, lost float64) {
	burst := q.burst(t)
	t.offered, t.offeredAt = t.offeredNow(now)+offered/memory.Seconds(), now
	q.surplus = min(q.surplus+offered, max(q.surplus, floodBursts*burst+floodQueries*offered+q.supply.Capacity*floodGap.Seconds()))
	if t != q.leader && t.debt <= burst {
		q.harm = max(0, min(maxHarm*q.supply.Variance, q.harm+lost-tolerableLoss*offered))
	}
}

// harmsOthers reports whether the tenant is offered more than its share, and takes room that the others need without running up a debt.
func (q *Queue) harmsOthers(now time.Duration, t *Tenant, query Query) bool {
	return (q.harm > 0 || query.Urgent && !q.Senders) && t == q.leader && t.lull < q.burst(t) && t.demand(now) > q.supply.Capacity
}
