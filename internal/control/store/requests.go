package store

import (
	"cmp"
	"slices"
	"strings"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/ledger"
	"larkspur/internal/control/provider"
)

// The saved version holds the requests, and the sum that package ledger keeps within the budget.

// Liability returns the most that the cloud can bill for an hour: the prices of all machines but the queued ones.
func (c *Config) Liability() catalog.Money { return c.LiabilityAfter(&Change{}) }

// CutPending reports whether the budget was cut, and the cloud may still bill more than the new one.
func (c *Config) CutPending() bool { return c.Spare() < 0 || c.CutUnmet }

// noteUnmetCut follows the latest change, which has its version by now.
func (c *Config) noteUnmetCut(ch *Change) {
	c.CutFrom = max(c.CutFrom, ch.CutFrom)
	isUndone := c.CutFrom > 0 && c.Version.Budget >= c.CutFrom && slices.Contains(ch.Set, BudgetSetting) && !ch.CutUnmet
	c.CutUnmet = c.Rebuilding && (c.CutUnmet || ch.CutUnmet) && !isUndone
	if !c.CutUnmet {
		c.CutFrom = 0
	}
}

// Spare returns how far the most that can be billed is under the budget. It is negative while a cut is being met.
func (c *Config) Spare() catalog.Money {
	return c.Settings.Budget - c.Predecessors.Bill - c.Liability()
}

// Queued reports whether a machine is in the pool, but in no request yet. It waits for money or for the rate limit.
func (c *Config) Queued(m Machine) bool { return m.Stage == Requested && !c.IsAsked(m.Name) }

// IsAsked reports whether a machine is in a request that isn't settled.
func (c *Config) IsAsked(name string) bool {
	_, asked := c.asked[name]
	return asked
}

// Wants reports whether any of a request's machines is still to join the pool.
func (c *Config) Wants(r provider.Request) bool {
	return slices.ContainsFunc(r.Machines, func(m provider.Machine) bool { return c.machines[m.Name].Stage == Requested })
}

func (c *Config) setRequests(requests []provider.Request) {
	c.Requests, c.asked = append([]provider.Request(nil), requests...), map[string]struct{}{}
	for _, r := range requests {
		for _, m := range r.Machines {
			c.asked[m.Name] = struct{}{}
		}
	}
}

// RequestsAfter returns the requests that would be open after a change.
func (c *Config) RequestsAfter(ch *Change) []provider.Request {
	open := slices.DeleteFunc(slices.Clone(c.Requests), func(r provider.Request) bool { return slices.Contains(ch.Settled, r.Token) })
	return append(open, ch.Requests...)
}

// LiabilityAfter returns what Liability would be after a change. Each machine of an open request counts at the
// request's highest price, even if the pool no longer wants it, since the cloud may have launched it all the same.
func (c *Config) LiabilityAfter(ch *Change) (sum catalog.Money) {
	for g, t := range c.tallies {
		if g.Stage != Requested {
			sum += t.Price
		}
	}
	counted := func(m Machine) catalog.Money {
		return m.Price * catalog.Money(sets.OneIf(m.Stage != "" && m.Stage != Requested && !m.Own))
	}
	changed := map[string]Machine{}
	for _, m := range ch.Put {
		changed[m.Name] = m
	}
	for _, name := range ch.Remove {
		changed[name] = Machine{}
	}
	for name, m := range changed {
		sum += counted(m) - counted(c.machines[name])
	}
	for _, r := range c.RequestsAfter(ch) {
		for _, asked := range r.Machines {
			m, ok := changed[asked.Name]
			if !ok {
				m = c.machines[asked.Name]
			}
			sum += r.MaxPrice - counted(m)
		}
	}
	return sum
}

// DropIfOutdated removes a queued machine that was ordered from another catalog than the draft's, and reports whether it did.
// The next round orders again, at the price that goes with the type's present market and instance types.
func (d *Draft) DropIfOutdated(m Machine) bool {
	t := d.Settings().Catalog.Find(m.Type)
	if t != nil && t.Price == m.Price {
		return false
	}
	d.Remove(m, "left the queue, since their price has changed")
	return true
}

// Foreign reports whether a token is another cluster's. Those of earlier releases name none.
func (c *Config) Foreign(token string) bool {
	return strings.Contains(token, ":") && ledger.ClusterOf(token) != c.Cluster
}

// Queued returns the draft's queued machines, in order of name.
func (d *Draft) Queued() (queued []Machine) {
	if d.Base.InStage(Requested)+d.Ordered == 0 {
		return nil // as in most rounds, which then needn't read the booting machines
	}
	for name := range d.Base.passing {
		if _, moved := d.moved[name]; !moved && d.Base.Queued(d.Base.machines[name]) {
			queued = append(queued, d.Base.machines[name])
		}
	}
	for _, m := range d.moved {
		if d.Base.Queued(m) {
			queued = append(queued, m)
		}
	}
	slices.SortFunc(queued, func(a, b Machine) int { return cmp.Compare(a.Name, b.Name) })
	return queued
}

// Settle writes one request's outcome into a draft.
func (d *Draft) Settle(r provider.Request, outcome *provider.Outcome, givenUp bool) {
	d.Change.Settled = append(d.Change.Settled, r.Token)
	requeued := 0
	for i, asked := range r.Machines {
		switch m, ok := d.Machine(asked.Name); {
		case !ok:
		case i < len(outcome.Instances):
			if id := outcome.Instances[i].ID; id != m.Name {
				m.ID = id
			}
			// One that was given up is paid for now, so it stays until the plan finds it spare.
			if m.Stage == Requested || (m.Stage == Draining && givenUp) {
				d.Move(m, Booting, "rented")
			} else {
				d.Move(m, m.Stage, "rented, and no longer wanted")
			}
		case m.Stage == Requested && ledger.WorthRequeuing(outcome.Refusal):
			requeued++
			d.requeued[m.Name] = true
		default:
			d.Remove(m, "refused: "+string(outcome.Refusal))
		}
	}
	if len(outcome.Instances) < len(r.Machines) && !ledger.WorthRequeuing(outcome.Refusal) {
		d.dropQueued(r, "refused: "+string(outcome.Refusal))
	}
	if requeued > 0 {
		d.Note("%d %s queued again: %s", requeued, r.Type, outcome.Refusal)
	} else if d.Empty() {
		d.Note("request %s settled", r.Token)
	}
}

// GiveUp stops counting on the machines of a request that the cloud keeps failing, so that others stand in.
func (d *Draft) GiveUp(r provider.Request) {
	const cause = "given up, since the cloud gives no outcome"
	for _, asked := range r.Machines {
		if m, _ := d.Machine(asked.Name); m.Stage == Requested {
			d.Move(m, Draining, cause)
		}
	}
	d.dropQueued(r, cause)
}

// dropQueued removes the queued machines that would fare no better than a request's.
func (d *Draft) dropQueued(r provider.Request, cause string) {
	for _, m := range d.Queued() {
		if PlainType(m.Type) == r.Type && m.Price <= r.MaxPrice {
			d.Remove(m, cause)
		}
	}
}
