package dispatch

import (
	"math/bits"
	"slices"
	"time"

	"larkspur/internal/serve/share"
)

// Senders share machine time, which is counted in products (tenants.go). A query that the model fails on takes more than its
// products say, and holds up the queries that share its batch. So its sender's next queries pay for that (retry.Sender).
//
// Paying slows a tenant down only once some of its queries have failed, and those that were let in by then can fill every
// slot. So a tenant is confined while its queries are likely to fail, or none has been scored since it came or last had one
// fail. Its queries then have batches of their own, aren't hedged, and hold no more than its share of the slots.

// confined reports whether the query's tenant is confined.
func (q *query) confined(now time.Duration) bool {
	v, p := q.version, q.party
	harmsNoOther := !v.model.Real || !q.d.tenants.declared() || p.Share >= 1
	if harmsNoOther || p.Failures.Proven() || len(v.machines) == 0 {
		return false
	}
	waste := p.Failures.Waste(now)
	if p.Failures.Unproven() {
		waste = max(waste, v.machines[0].machine.Predict(1)+1)
	}
	return v.isRisky(q, waste)
}

// keepsApart reports whether a query is so likely to fail that a batch of its own costs less than sharing one.
func (v *version) keepsApart(q *query) bool {
	return q.apart || v.isRisky(q, q.party.Failures.Waste(q.Arrived))
}

func (v *version) isRisky(q *query, waste time.Duration) bool {
	if waste == 0 || len(v.machines) == 0 {
		return false
	}
	m := v.machines[0].machine
	return waste > m.Predict(1) && q.Size <= m.Within(q.limit/2)
}

// slotShare is a tenant's queries with about one deadline. Each has slots of its own, or an urgent query would wait out a long one.
type slotShare struct {
	party  *share.Party
	octave int
}

func (q *query) slotShare() slotShare { return slotShare{q.party, bits.Len64(uint64(q.limit))} }

// freeSlots returns how many more batches the query's tenant may start while it is confined. Any number may if no other has a query,
// unless they would outlast the next one that is to be expected.
func (q *query) freeSlots() int {
	now := q.d.env.Now()
	isAnother := func(p *share.Party) bool { return p != q.party && p.Active(now) }
	outlasts := q.party.Failures.Waste(now) > q.d.shortest/2 && slices.ContainsFunc(q.d.tenants.accounts, isAnother)
	if int64(q.d.queries.open) <= q.party.Open && !outlasts {
		return q.version.slots
	}
	return max(1, int(q.party.Share*float64(q.version.slots))) - q.d.policy.lane.confined[q.slotShare()]
}

// hold counts a confined tenant's batch that has been sent.
func (l *lane) hold(b *batch, share slotShare) {
	if l.confined == nil {
		l.confined = map[slotShare]int{}
	}
	b.share = share
	l.confined[share]++
}

// letGo undoes hold, for any batch that has ended.
func (l *lane) letGo(b *batch) {
	if b.share.party == nil {
		return
	}
	l.confined[b.share]--
	if l.confined[b.share] == 0 {
		delete(l.confined, b.share)
	}
	b.share = slotShare{}
}

// noteWaste counts the time of a real model's failed batch against each of its queries, any of which may be the cause.
func (w *worker) noteWaste(b *batch, took time.Duration) {
	if !w.config.Model.Real {
		return
	}
	if b.alone { // its worker has kept the other slots empty
		took *= time.Duration(w.machine.Type.Slots)
	}
	// The others then run again in smaller batches, each with a fixed time of its own.
	again := time.Duration(min(len(b.parts), splitWays)-1) * w.machine.Predict(1)
	for _, p := range b.parts {
		owner(p).troubled().wasted += max(0, took) + again
	}
}

// billSender charges what a query's failed batches have wasted, once the query is known to be their cause. An accused query has
// paid in advance for its third call.
func (q *query) billSender(now time.Duration) {
	if s := q.setback; s != nil && s.wasted > 0 && !s.accused {
		q.party.Failures.Charge(now, s.wasted)
		s.wasted = 0
	}
}

// weight returns the products that a query counts for. One that goes whole pays for a batch's fixed time, as the mean query does.
func (q *query) weight() float64 {
	for _, v := range q.d.policy.ofModel(q) {
		if v.track != q.track || len(v.machines) == 0 {
			continue
		}
		w, products := v.machines[0], v.work(q.Size)
		if !v.model.Real {
			return products
		}
		if t := w.machine.Type; v.takesWhole(q) {
			mean := v.workload.MeanSize()
			products = mean * float64(t.Time(q.Size, 1)) / float64(t.Time(int(mean), 1))
		}
		slotRate := w.weight / float64(w.machine.Type.Slots)
		return products + q.party.Failures.Waste(q.Arrived).Seconds()*slotRate
	}
	return float64(q.Size)
}
