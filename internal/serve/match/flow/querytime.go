package flow

import (
	"math"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/serve/match"
)

// Some models spend time on each query as well as on each product (catalog.Type.QueryTime). The policy still plans in one unit,
// which is a product of a query of the mean size:
//
//   - A queue entry counts for its work in that unit, so a query of one product may count for dozens.
//   - A group's curve includes the time of as many mean queries as a batch holds.
//   - Only as a batch is sent are its products counted out, by the exact time of the parts that it would hold.
//
// Without a QueryTime, work is products and none of this runs. See journal/a-cost-for-each-query.md.

// workScale turns one query's products into work. The zero value leaves them as they are.
type workScale struct {
	profile   *catalog.Type
	querySize float64
}

func (s workScale) of(products int) int {
	if s.profile == nil {
		return products
	}
	return max(1, int(math.Round(s.profile.Work(products, s.querySize))))
}

// work returns what a query of that many products counts for in the queue.
func (p *Policy) work(products int) int { return p.queue.scale.of(products) }

// workOf returns the work of a batch's parts, which have that many products in all.
func (p *Policy) workOf(parts []match.Part, products int) (work int) {
	if p.queue.scale.profile == nil {
		return products
	}
	for _, part := range parts {
		work += p.work(part.Count)
	}
	return work
}

// reviewWork counts work as the type that does most of it would.
func (p *Policy) reviewWork() {
	p.queue.scale = workScale{}
	most := 0.0
	for _, g := range p.groups {
		if g.QueryTime > 0 && g.rate > most {
			p.queue.scale, most = workScale{g.Type, p.mix.size}, g.rate
		}
	}
}

// productsFor returns how many products to take from an index of the queue on, for a batch that was planned to hold that much work.
func (p *Policy) productsFor(now time.Duration, m *member, index, work int) int {
	if p.queue.scale.profile == nil || p.whole {
		return work
	}
	g, s, entries := m.group, m.slot(now), p.queue.entries
	if index >= len(entries) {
		return 0
	}
	planned, products, parts := g.Curve.Time(work), 0, 0
	longest := max(planned, min(s.left(entries[index].deadline), s.longest, g.hold))
	for i := index; i < len(entries); i++ {
		e := &entries[i]
		if e.Query.Ended {
			continue
		}
		parts++
		n := g.productsOf(e.Count, products, parts, planned, longest)
		products += n
		if n < e.Count {
			break
		}
	}
	return m.Fit(max(1, products))
}

// productsOf returns how many of a query's products go into a batch, as the last of so many parts, after the products that it holds.
// The batch should take the planned time, and must end within longest.
//
// A split makes another batch pay the query's time again, so it must save more than that:
//
//   - If the products that don't fit would take less, the batch runs over its planned time and takes them too.
//   - If the query can wait for the next batch, splitting it only fills this one, which saves a share of one batch's fixed time.
func (g *group) productsOf(count, held, parts int, planned, longest time.Duration) int {
	withAll, fitsCurve := g.Time(held+count, parts), held+count <= g.Curve.Max()
	if fitsCurve && withAll <= planned {
		return count
	}
	fitting := min(count, g.Type.Curve.Largest(planned-g.QueryTime*time.Duration(parts))-held)
	if fitting <= 0 && held > 0 {
		return 0
	}
	fitting = max(1, fitting)
	if fitsCurve && withAll <= longest && withAll-g.Time(held+fitting, parts) <= g.QueryTime {
		return count
	}
	if held > 0 {
		unused := 1 - float64(g.Time(held, parts-1))/float64(planned)
		if saved := unused * float64(g.fixedCost); saved < float64(g.QueryTime) {
			return 0
		}
	}
	return fitting
}
