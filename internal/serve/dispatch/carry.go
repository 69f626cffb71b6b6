package dispatch

import (
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/hostgate"
)

// A dispatcher measures how many queries a second its CPU can carry:
//
//	capacity = rate / busy²
//
// Here busy is the share in use of its tightest resource, which is one of its loops or all of its cores. It is squared because a fuller
// loop does more in each turn, write and batch, so its CPU grows only about as the square root of its load. For example, a dispatcher
// that is half busy at 2,500 queries a second carries 10,000. journal/the-hosts-gate.md shows how well that holds.
const (
	// Under leastBusy, most of the CPU goes to heartbeats and wake-ups, and says nothing of the capacity.
	leastBusy = 0.4
	// The capacity begins to bound the weight at boundsFrom, and does so fully from boundsFully on.
	boundsFrom, boundsFully = 0.5, 0.75
	// A dispatcher keeps some weight however slow it is, or it would get no load to measure itself by.
	mostUnfed = 0.98
)

// carry is that measurement. The rates and busy are moving averages over about a second.
type carry struct {
	busy float64
	// work is all that the loop does in a second, with its refusals. admitted and queries are of what passes its gate.
	work, admitted, queries float64
	// The cell is offered that many queries and products in a second.
	offered, products float64
	// unfed is the share of the machines' capacity that the CPU can't feed. The cell's weights leave that out.
	unfed float64

	totals hostgate.Totals // at the last review
	cpu    time.Duration   // the process's, at the last summary
}

// review takes the gate's totals, and how busy the process has been in the span since the last review.
func (c *carry) review(span time.Duration, busy float64, totals hostgate.Totals, r *recent) {
	queries, admitted := float64(totals.Queries-c.totals.Queries), float64(totals.Admitted-c.totals.Admitted)
	// What the cell refuses after all is as cheap as what the gate does, and mustn't count as answered.
	spared := admitted * min(float64(r.refused-r.rationed)/max(queries, 1), 1) * float64(1-hostgate.Refusal(0))
	work := admitted - spared + float64(totals.Refused-c.totals.Refused)
	c.totals = totals
	c.busy += fastGain * (busy - c.busy)
	c.work += fastGain * (work/span.Seconds() - c.work)
	c.admitted += fastGain * (admitted/span.Seconds() - c.admitted)
	c.queries += fastGain * (queries/span.Seconds() - c.queries)
	c.offered += fastGain * (float64(r.queries)/span.Seconds() - c.offered)
	c.products += fastGain * (float64(r.products)/span.Seconds() - c.products)
}

// bind compares the CPU's capacity with the machines', which is in products a second.
func (c *carry) bind(machines float64) {
	c.unfed = 0
	if capacity := c.capacity(); capacity > 0 && c.offered >= 1 && machines > 0 {
		trust := min(max((c.busy-boundsFrom)/(boundsFully-boundsFrom), 0), 1)
		c.unfed = trust * min(max(1-capacity*c.products/c.offered/machines, 0), mostUnfed)
	}
}

// capacity returns the queries a second that the CPU would carry if none were refused, or 0 if that isn't known.
func (c *carry) capacity() float64 {
	if c.busy < leastBusy || c.queries < 1 {
		return 0
	}
	return c.work * c.queries / c.admitted / (c.busy * c.busy)
}

// refusedShare returns about what share of the queries the gate refuses.
func (c *carry) refusedShare() float64 { return 1 - min(c.queries/max(c.offered, 1), 1) }

// isFull reports whether the CPU bounds the cell, so that more machines would be of no use to it.
func (c *carry) isFull() bool { return c.unfed > 0 && c.busy >= boundsFully }

// summarizeCPU reports on the span since the last summary.
func (d *Dispatcher) summarizeCPU(span time.Duration) config.CPU {
	meter, ok := d.env.(node.BusyMeter)
	if !ok || span <= 0 {
		return config.CPU{}
	}
	c, before := &d.congestion.carry, d.congestion.carry.cpu
	c.cpu = meter.CPU()
	return config.CPU{Capacity: c.capacity(), Cores: float64(c.cpu-before) / float64(span)}
}
