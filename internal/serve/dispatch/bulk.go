package dispatch

import (
	"time"

	"larkspur/internal/serve/match"
	"larkspur/internal/serve/match/whole"
)

// Machine time is planned and shared in products. But a query may bring much else, such as a long history, which goes with each of its
// parts, and may take the model far longer than its products do.
const (
	// bulkyBytes is what a link carries in about a batch's fixed time. A query that repeats more is split only if it must be.
	bulkyBytes = 256 << 10
	// mostRepeatedBytes bounds what all the parts of one query may repeat.
	mostRepeatedBytes = 64 << 20
	// A batch is unusual if it has unusualFactor times the usual bytes for each product, and unusualBytes more in all.
	unusualFactor, unusualBytes = 4, 4 << 10
	// The usual bytes are the mean of about usualMemory batches that took under overrunFactor times what was predicted.
	usualMemory, overrunFactor = 64, 2
)

// isTooBulkyToSplit reports whether a query's parts would repeat so much that it must be a batch of its own.
func (v *version) isTooBulkyToSplit(q *query) bool {
	if q.repeatedBytes < bulkyBytes || len(v.machines) == 0 {
		return false
	}
	m := v.machines[0].machine
	parts := q.Size / max(1, min(m.Within(min(q.limit, q.d.shortest)/2), m.Type.Curve.Max()))
	return m.Type.Time(q.Size, 1) <= q.limit/2 || parts*int(q.repeatedBytes) > mostRepeatedBytes
}

// expectBulk lets a simulated version's policy take queries whole, from the first that needs it. Until then no query pays for that.
func (v *version) expectBulk(q *query) {
	if q.repeatedBytes < bulkyBytes || v.model.Real || v.takesBulk {
		return
	}
	v.takesBulk = true
	isWhole := func(q *match.Query) bool { return v.isTooBulkyToSplit(q.Owner.(*query)) }
	if v.shared {
		both, queue := q.d.policy.shared.AlsoWhole(v.Policy, v.workload, isWhole)
		for _, w := range v.machines {
			queue.AddAs(w.profileOf(w.servingAs(v)), w.machine)
		}
		v.Policy = both
		return
	}
	var machines []*match.Machine
	for _, w := range v.machines {
		machines = append(machines, w.machine)
	}
	v.Policy = whole.Beside(v.Policy, v.workload, isWhole, machines...)
}

// linkProducts returns the products that a batch counts for on its link. What a slice repeats counts as more products, and not as wider
// ones. Otherwise the link would seem to carry fewer, so the next slices would be smaller, and repeat still more.
func linkProducts(b *batch, bytes int) int {
	own := bytes
	for _, p := range b.parts {
		if q := owner(p); q.repeatedBytes > 0 {
			own -= int(q.repeatedBytes) * (q.Listed() - p.Count) / q.Listed()
		}
	}
	return b.products * bytes / max(own, 1)
}

// billOverrun charges a tenant for a scored batch of its unusual queries that has run long, and reports whether it has. That time says
// nothing of the machine, and the tenant is confined as for a failure (confine.go).
func (w *worker) billOverrun(now time.Duration, b *batch, took time.Duration) bool {
	if !w.config.Model.Real || !w.d.tenants.declared() {
		return false
	}
	v, bytes, largest := b.holding.version, 0.0, owner(b.parts[0])
	for _, p := range b.parts {
		q := owner(p)
		bytes += float64(q.repeatedBytes) + float64(q.bytes-q.repeatedBytes)*float64(p.Count)/float64(q.Listed())
		if q.bytes/int32(q.Listed()) > largest.bytes/int32(largest.Listed()) {
			largest = q
		}
	}
	products := float64(b.products)
	if took < overrunFactor*b.takes {
		v.usualBatches = min(v.usualBatches+1, usualMemory)
		v.usualBytes += (bytes/products - v.usualBytes) / float64(v.usualBatches)
		return false
	}
	if v.usualBatches == 0 || bytes < unusualFactor*v.usualBytes*products+unusualBytes || largest.party.Share >= 1 {
		return false
	}
	largest.party.Failures.Charge(now, took-b.takes)
	return true
}
