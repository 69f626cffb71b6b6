package views

import (
	"slices"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/match"
	"larkspur/lab/policies/pack"
)

// pressureRelief is as in the product's dispatcher.
const pressureRelief = 0.15

// cell is a dispatcher that runs the product's policy on the machines that it alone holds at the moment.
type cell struct {
	*trial
	policy   match.Policy
	capacity float64 // of what it holds, in products a second
	wakeAt   time.Duration
	sent     []*holding // in this round of matching
	// passOn, if set, is called for each holding that has just been given a batch.
	passOn func(*holding)
}

// holding is what a dispatcher holds: a machine, or under credits one slot of it.
type holding struct {
	*match.Machine
	box    *machine
	holder *cell // nil on the way from one to another
	limit  float64
	weight float64 // as counted in the holder's capacity
}

// newCells deals the machines as the product does.
func newCells(t *trial, n int) []dispatcher {
	cells, dispatchers := emptyCells(t, n)
	for _, m := range t.machines {
		first := t.membership.Preference(m.profile.Name, m.seat)[0]
		i := slices.IndexFunc(t.membership.Dispatchers, func(d config.Dispatcher) bool { return d.Name == first.Name })
		cells[i].add(newHolding(t, m, match.NewMachine(m.profile, &match.Link{Hop: hop}, 0)))
	}
	return dispatchers
}

func emptyCells(t *trial, n int) (cells []*cell, dispatchers []dispatcher) {
	for range n {
		c := &cell{trial: t, policy: pack.Factory(pack.Options{})(&t.Scenario.Catalog, &t.Scenario.Workload), wakeAt: node.Never}
		cells, dispatchers = append(cells, c), append(dispatchers, c)
	}
	return cells, dispatchers
}

func newHolding(t *trial, box *machine, m *match.Machine) *holding {
	h := &holding{Machine: m, box: box, limit: m.Type.Limit(t.deadline, t.querySize)}
	m.Owner = h
	return h
}

func (c *cell) add(h *holding) {
	h.holder, h.weight = c, 0
	c.weigh(h)
	c.policy.Add(h.Machine)
	c.wakeBy(c.now())
}

func (c *cell) remove(h *holding) {
	h.holder, c.capacity = nil, c.capacity-h.weight
	c.policy.Remove(h.Machine)
}

func (c *cell) weigh(h *holding) {
	weight := h.limit * h.Strength()
	c.capacity, h.weight = c.capacity+weight-h.weight, weight
}

func (c *cell) pressure() float64 { return c.policy.(match.Adaptive).Pressure() }

func (c *cell) weight() float64 { return max(0, c.capacity) * (1 - pressureRelief*c.pressure()) }

func (c *cell) admit(q *query) {
	if !c.policy.Admit(c.now(), &q.Query) {
		c.end(&q.Query, false)
	}
	c.wakeBy(c.now())
}

func (c *cell) wakeBy(at time.Duration) {
	if at < c.wakeAt {
		c.wakeAt = at
		c.world.At(at, c.match)
	}
}

func (c *cell) match() {
	now := c.now()
	if now != c.wakeAt {
		return // it was woken sooner
	}
	c.wakeAt, c.sent = node.Never, c.sent[:0]
	c.wakeBy(max(c.policy.Match(now, c), now+10*time.Microsecond))
	for _, h := range c.sent {
		if c.passOn != nil && h.holder == c {
			c.passOn(h)
		}
	}
}

// Send implements match.Sink.
func (c *cell) Send(m *match.Machine, parts []match.Part) {
	h, products := m.Owner.(*holding), 0
	for _, p := range parts {
		products += p.Count
	}
	ticket, kept := m.Book(c.now(), products, len(parts)), slices.Clone(parts)
	start, finish := c.runBatch(h.box, c.now()+hop, products, len(parts))
	c.sent = append(c.sent, h)
	c.count(2)
	c.world.At(finish+hop, func() {
		c.deliver(kept)
		m.Finish(ticket, start, finish)
		if holder := h.holder; holder != nil {
			if holder != c {
				c.count(1) // the worker tells the new holder too
			}
			holder.weigh(h)
			holder.policy.Freed(c.now(), m)
			holder.wakeBy(c.now())
		}
	})
}

// Drop implements match.Sink.
func (c *cell) Drop(p match.Part) { c.end(p.Query, false) }
