package dispatch

import (
	"math/bits"
	"time"

	"larkspur/internal/serve/share"
)

// A bill (bill.go) slows a tenant's queries down only once some have failed, and those that were let in by then can fill every
// slot. So a tenant is doubted while its queries are likely to fail, or none has been scored since it came or last had one fail.
// Its queries then have batches of their own, aren't hedged, and hold no more than its share of the slots.

// soundEnough queries that are scored in a row end the doubt, though the bill takes longer to fade.
// failingEnough batches in a row begin it, since finding which queries to bill can take longer than their deadline.
const soundEnough, failingEnough = 6, 2

// doubted reports whether the query's tenant is doubted.
func (q *query) doubted(now time.Duration) bool {
	v, p := q.version, q.party
	if !v.model.Real || !q.d.tenants.declared() || p.Share >= 1 || (p.Sound >= soundEnough && p.Failing < failingEnough) || len(v.machines) == 0 {
		return false
	}
	risk := q.d.batches.wastes.of(now, p)
	if p.Sound == 0 || p.Failing >= failingEnough {
		risk = max(risk, v.machines[0].machine.Predict(1)+1)
	}
	return v.isRisky(q, risk)
}

// lane is a tenant's queries with about one deadline. Each has slots of its own, or an urgent query would wait out a long one.
type lane struct {
	party  *share.Party
	octave int
}

func (q *query) lane() lane { return lane{q.party, bits.Len64(uint64(q.limit))} }

// freeSlots returns how many more batches the query's tenant may start while it is doubted. Any number may if no other has a query.
func (q *query) freeSlots() int {
	if int64(q.d.queries.open) <= q.party.Open {
		return q.version.slots
	}
	return max(1, int(q.party.Share*float64(q.version.slots))) - q.d.batches.apart[q.lane()]
}

// countApart notes a batch that has been sent, if it is a doubted tenant's.
func (p *batchPool) countApart(b *batch) {
	if q := owner(b.parts[0]); q.apart {
		if p.apart == nil {
			p.apart = map[lane]int{}
		}
		b.apart = q.lane()
		p.apart[b.apart]++
	}
}

func (p *batchPool) uncountApart(b *batch) {
	p.apart[b.apart]--
	if p.apart[b.apart] == 0 {
		delete(p.apart, b.apart)
	}
	b.apart = lane{}
}
