package ration

import (
	"maps"
	"time"

	"larkspur/internal/base/wire"
)

// A client may run ahead of its rate by burstQueries, which is what it sends to one dispatcher in a row, or by burstSpan if that is more.
const burstQueries, burstSpan = 16, 5 * time.Millisecond

// Card holds the rations that a client has been given on one connection. Its zero value has none.
type Card struct {
	cpu      allowance
	machines map[uint64]*allowance // by target
	until    time.Duration         // the latest of theirs
}

// allowance is a token bucket, in the form of the generic cell rate algorithm.
type allowance struct {
	gap   time.Duration // as in wire.Ration
	until time.Duration
	next  time.Duration // when the next query is due, if they come evenly
}

// Hear takes a wire.KindRation.
func (c *Card) Hear(now time.Duration, body []byte) error {
	var r wire.Ration
	if err := r.Parse(body); err != nil {
		return err
	}
	a := &c.cpu
	if r.Of == wire.ShortOfMachines {
		a = c.allowanceFor(now, r.Target)
	}
	if a != nil {
		if a.gap > 0 && a.next > now { // the queries that it is ahead by are paid off at the new rate
			a.next = now + time.Duration(float64(a.next-now)*float64(r.Gap)/float64(a.gap))
		}
		c.until = now + wire.RationLasts
		a.gap, a.until = r.Gap, c.until
	}
	return nil
}

// allowanceFor returns nil if the card is full.
func (c *Card) allowanceFor(now time.Duration, target uint64) *allowance {
	if a := c.machines[target]; a != nil {
		return a
	}
	maps.DeleteFunc(c.machines, func(_ uint64, a *allowance) bool { return now >= a.until })
	if len(c.machines) >= maxTargets {
		return nil
	}
	if c.machines == nil {
		c.machines = map[uint64]*allowance{}
	}
	c.machines[target] = new(allowance)
	return c.machines[target]
}

// Apply keeps the query's rows back if it is beyond a ration.
func (c *Card) Apply(now time.Duration, q *wire.Query) {
	switch {
	case now >= c.until:
	case !c.cpu.take(now):
		q.KeepBack(wire.ShortOfCPU)
	case !c.machines[q.ModelVersion].take(now):
		q.KeepBack(wire.ShortOfMachines)
	}
}

// take reports whether one more query fits. A nil allowance has no limit.
func (a *allowance) take(now time.Duration) bool {
	if a == nil || now >= a.until {
		return true
	}
	if a.next-now >= max(burstQueries*a.gap, burstSpan) {
		return false
	}
	a.next = max(a.next, now) + a.gap
	return true
}
