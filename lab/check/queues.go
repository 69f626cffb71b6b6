package check

import (
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/wire"
	"larkspur/lab/record"
)

const (
	// queueStep is the width of a queue's buckets, unless that would make over maxQueueCells of them in all.
	queueStep     = 100 * time.Millisecond
	maxQueueCells = 1 << 20
)

// QueueCounts describe the queries of one queue that were due in one bucket. A queue is one tenant's queries for one model.
type QueueCounts struct {
	Offered, InTime, Answered uint32
	Products, InTimeProducts  uint32
	// Refused counts those refused as overloaded, and Needed the fewest products that would have answered them.
	Refused, Needed uint32
	// Scored counts the products of the answers in time, and Surplus those of them that the callers would have gone without.
	Scored, Surplus uint32
}

func (c *QueueCounts) add(o *QueueCounts) {
	c.Offered += o.Offered
	c.InTime += o.InTime
	c.Answered += o.Answered
	c.Products += o.Products
	c.InTimeProducts += o.InTimeProducts
	c.Refused += o.Refused
	c.Needed += o.Needed
	c.Scored += o.Scored
	c.Surplus += o.Surplus
}

// count adds a query whose caller would take an answer with least products.
func (c *QueueCounts) count(q *record.Query, least int) {
	c.Offered++
	c.Products += uint32(q.Size)
	if q.InTime() {
		c.InTime++
		c.InTimeProducts += uint32(q.Size)
	}
	if scored := uint32(q.Size - q.Unscored); q.Answered() {
		c.Answered++
		c.Scored += scored
		c.Surplus += scored - min(scored, uint32(least))
	} else if q.Outcome == wire.Overloaded {
		c.Refused++
		c.Needed += uint32(least)
	}
}

// queueLayout says where a tally counts a row among its queues. A run with one model and no short answers has none.
type queueLayout struct {
	grid
	models int
	// tenants names the queues' tenants. They are told apart only where callers take short answers.
	tenants  []string
	tenantOf []int // by client; nil if there is one tenant
	shortens bool
}

func newQueueLayout(run *record.Run) queueLayout {
	s := run.Scenario
	l := queueLayout{models: s.ModelCount(), tenants: []string{""}}
	for _, p := range run.Phases() {
		l.shortens = l.shortens || slices.ContainsFunc(p.Classes, func(c catalog.Class) bool { return c.MayDrop > 0 })
	}
	if l.models == 1 && !l.shortens {
		return l
	}
	if l.shortens && len(s.Tenants) > 0 {
		l.tenants = nil
		for _, c := range s.AllClients() {
			if !slices.Contains(l.tenants, c.Tenant) {
				l.tenants = append(l.tenants, c.Tenant)
			}
			l.tenantOf = append(l.tenantOf, slices.Index(l.tenants, c.Tenant))
		}
	}
	l.grid = newGrid(run, queueStep, maxQueueCells/l.queues())
	return l
}

func (l *queueLayout) queues() int { return l.models * len(l.tenants) }

func (l *queueLayout) cell(bucket, tenant, model int) int {
	return bucket*l.queues() + tenant*l.models + model
}

// countInQueue adds a query's first row to its queue.
func (t *Tally) countInQueue(q *record.Query, least int) {
	l, tenant := &t.queues, 0
	if l.buckets == 0 {
		return
	}
	if int(q.Client) < len(l.tenantOf) {
		tenant = l.tenantOf[q.Client]
	}
	t.Queues[l.cell(int(q.Due/l.step), tenant, int(q.Model))].count(q, least)
}

// ofModel returns the counts of one model's queries.
func (t *Tally) ofModel(model int) series {
	l := &t.queues
	if l.models == 1 {
		return t.all()
	}
	own := series{l.grid, make([]Counts, l.buckets)}
	for bucket := range own.counts {
		for tenant := range l.tenants {
			c := &t.Queues[l.cell(bucket, tenant, model)]
			own.counts[bucket].Add(&Counts{
				Offered: uint64(c.Offered), InTime: uint64(c.InTime), Answered: uint64(c.Answered),
				Products: uint64(c.Products), InTimeProducts: uint64(c.InTimeProducts),
			})
		}
	}
	return own
}
