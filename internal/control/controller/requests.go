package controller

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/control/ledger"
	"larkspur/internal/control/provider"
)

// The saved version holds the requests, and the sum that package ledger keeps within the budget.

// Liability returns the most that the cloud can bill for an hour: the prices of all machines but the queued ones.
func (c *Config) Liability() catalog.Money { return c.liabilityAfter(&change{}) }

// CutPending reports whether the budget was cut, and the cloud may still bill more than the new one.
func (c *Config) CutPending() bool { return c.spare() < 0 || c.CutUnmet }

func (c *Config) spare() catalog.Money {
	return c.Settings.Budget - c.Predecessors.Bill - c.Liability()
}

// queued reports whether a machine is in the pool, but in no request yet. It waits for money or for the rate limit.
func (c *Config) queued(m Machine) bool { return m.Stage == Requested && !c.isAsked(m.Name) }

// isAsked reports whether a machine is in a request that isn't settled.
func (c *Config) isAsked(name string) bool {
	_, asked := c.asked[name]
	return asked
}

// wants reports whether any of a request's machines is still to join the pool.
func (c *Config) wants(r provider.Request) bool {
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

func (c *Config) requestsAfter(ch *change) []provider.Request {
	open := slices.DeleteFunc(slices.Clone(c.Requests), func(r provider.Request) bool { return slices.Contains(ch.Settled, r.Token) })
	return append(open, ch.Requests...)
}

func (c *Config) liabilityAfter(ch *change) (sum catalog.Money) {
	for g, t := range c.tallies {
		if g.stage != Requested {
			sum += t.price
		}
	}
	counted := func(m Machine) catalog.Money {
		return m.Price * money(count(m.Stage != "" && m.Stage != Requested && !m.Own))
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
	for _, r := range c.requestsAfter(ch) {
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

// addRequests puts queued machines into new requests, as far as the budget and the cloud's rate limit allow.
func (l *leader) addRequests(d *draft) {
	var queued []ledger.Queued
	for _, m := range slices.DeleteFunc(d.queued(), d.dropIfOutdated) {
		queued = append(queued, ledger.Queued{Machine: provider.Machine{Name: m.Name, Seat: m.Seat}, Type: m.Type, Price: m.Price})
	}
	if (!d.base.Counted() && d.change.CountedEpoch == 0) || (l.cutting() && d.change.Set == nil) {
		return
	}
	if len(queued) == 0 {
		l.ledger.Rest()
		return
	}
	if l.awaitsFirstPlan(d) {
		return
	}
	ch := d.change
	ch.Put, ch.Remove = d.machineChanges()
	picked := l.ledger.Pick(queued, d.base.requestsAfter(&ch), d.spendable()-d.base.liabilityAfter(&ch))
	for i, m := range picked {
		if i == 0 || m.Type != picked[i-1].Type {
			d.change.Requests = append(d.change.Requests, l.newRequest(d, m.Type, m.Price))
		}
		r := &d.change.Requests[len(d.change.Requests)-1]
		r.Machines = append(r.Machines, m.Machine)
	}
	if len(picked) > 0 && d.empty() {
		d.note("%d queued machines asked for", len(picked))
	}
}

// awaitsFirstPlan reports whether a cluster that has asked the cloud for nothing still has pools to plan. A cloud limits its
// launches, and the models that happened to be planned first would otherwise take them all.
func (l *leader) awaitsFirstPlan(d *draft) bool {
	askedNothing := len(d.base.Requests) == 0 && d.base.inStage(Requested) == len(d.base.machines)
	return askedNothing && (l.hurried || l.deferred) && l.env.Now() < l.gathered+firstPlanWithin
}

// dropIfOutdated removes a queued machine that was ordered from another catalog than the draft's, and reports whether it did.
// The next round orders again, at the price that goes with the type's present market and instance types.
func (d *draft) dropIfOutdated(m Machine) bool {
	t := d.settings().Catalog.Find(m.Type)
	if t != nil && t.Price == m.Price {
		return false
	}
	d.remove(m, "left the queue, since their price has changed")
	return true
}

// newRequest returns a request, as yet without machines, for those of a type at a price.
func (l *leader) newRequest(d *draft, machineType string, price catalog.Money) provider.Request {
	version, t := d.change.Base+1, d.settings().Catalog.Find(machineType)
	r := provider.Request{
		// The random part keeps a cluster that has lost versions from repeating their tokens.
		Token:   fmt.Sprintf("%s-%d-%08x", d.base.mark(version), len(d.change.Requests), l.env.Rand().Uint32()),
		Version: version, Type: plainType(machineType), Runs: d.settings().runs(machineType), Spot: t.Preemptible, MaxPrice: price, Membership: d.membership().Only(""),
	}
	if m, v := d.settings().versionOf(machineType); m != nil && !m.Open() {
		r.Membership.Layouts = underEachName(m, v.Version, layoutOf(d.membership(), m, v))
	}
	r.Membership.Version = cmp.Or(r.Membership.Version, version) // which is 0 if the draft changes it
	if l.ledger.Terms().ByInstanceType {
		r.InstanceTypes, r.Zone = t.InstanceTypes, t.Zone
		// Such a cloud passes on only the first few addresses, so those of the dispatchers that report go first.
		silent := func(x config.Dispatcher) int { return count(!l.health.reporting(x.Name, l.env.Now())) }
		r.Membership.Dispatchers = slices.SortedStableFunc(slices.Values(r.Membership.Dispatchers), func(x, y config.Dispatcher) int { return silent(x) - silent(y) })
	}
	return r
}

// mark names a version of this cluster to the cloud. Each token starts with one.
func (c *Config) mark(version uint64) string {
	return fmt.Sprintf("%s:v%d", c.Cluster, version)
}

// foreign reports whether a token is another cluster's. Those of earlier releases name none.
func (c *Config) foreign(token string) bool {
	return strings.Contains(token, ":") && ledger.ClusterOf(token) != c.Cluster
}

// queued returns the draft's queued machines, in order of name.
func (d *draft) queued() (queued []Machine) {
	if d.base.inStage(Requested)+d.rented == 0 {
		return nil // as in most rounds, which then needn't read the booting machines
	}
	for name := range d.base.passing {
		if _, moved := d.moved[name]; !moved && d.base.queued(d.base.machines[name]) {
			queued = append(queued, d.base.machines[name])
		}
	}
	for _, m := range d.moved {
		if d.base.queued(m) {
			queued = append(queued, m)
		}
	}
	slices.SortFunc(queued, func(a, b Machine) int { return cmp.Compare(a.Name, b.Name) })
	return queued
}

// settleRequests writes into a draft the outcomes that the cloud has given.
func (l *leader) settleRequests(d *draft) {
	for _, r := range d.base.Requests {
		if outcome, givenUp := l.ledger.Outcome(r); outcome != nil {
			d.settle(r, outcome, givenUp)
		} else if givenUp && d.base.wants(r) {
			d.giveUp(r)
		}
	}
}

// settle writes one request's outcome into a draft.
func (d *draft) settle(r provider.Request, outcome *provider.Outcome, givenUp bool) {
	d.change.Settled = append(d.change.Settled, r.Token)
	requeued := 0
	for i, asked := range r.Machines {
		switch m, ok := d.machine(asked.Name); {
		case !ok:
		case i < len(outcome.Instances):
			if id := outcome.Instances[i].ID; id != m.Name {
				m.ID = id
			}
			// One that was given up is paid for now, so it stays until the plan finds it spare.
			if m.Stage == Requested || (m.Stage == Draining && givenUp) {
				d.move(m, Booting, "rented")
			} else {
				d.move(m, m.Stage, "rented, and no longer wanted")
			}
		case m.Stage == Requested && ledger.WorthRequeuing(outcome.Refusal):
			requeued++
			d.requeued[m.Name] = true
		default:
			d.remove(m, "refused: "+string(outcome.Refusal))
		}
	}
	if len(outcome.Instances) < len(r.Machines) && !ledger.WorthRequeuing(outcome.Refusal) {
		d.dropQueued(r, "refused: "+string(outcome.Refusal))
	}
	if requeued > 0 {
		d.note("%d %s queued again: %s", requeued, r.Type, outcome.Refusal)
	} else if d.empty() {
		d.note("request %s settled", r.Token)
	}
}

// giveUp stops counting on the machines of a request that the cloud keeps failing, so that others stand in.
func (d *draft) giveUp(r provider.Request) {
	const cause = "given up, since the cloud gives no outcome"
	for _, asked := range r.Machines {
		if m, _ := d.machine(asked.Name); m.Stage == Requested {
			d.move(m, Draining, cause)
		}
	}
	d.dropQueued(r, cause)
}

// dropQueued removes the queued machines that would fare no better than a request's.
func (d *draft) dropQueued(r provider.Request, cause string) {
	for _, m := range d.queued() {
		if plainType(m.Type) == r.Type && m.Price <= r.MaxPrice {
			d.remove(m, cause)
		}
	}
}

// order adds machines to the pool, in the lowest free seats. They are queued until addRequests asks for them.
func (l *leader) order(d *draft, t *catalog.Type, n int) {
	// A machine that is to go gives up its seat, so that its replacement lands in the same cell.
	taken := map[int]bool{}
	for _, m := range d.findIn(tagOf(t.Name), func(m Machine) bool { return m.Type == t.Name && l.stays(m) }) {
		taken[m.Seat] = true
	}
	n = min(n, maxMachines-d.base.Version.Machines-d.rented)
	for seat := 0; n > 0; seat++ {
		if !taken[seat] {
			// A version is saved only once, so a name that holds its number is never used again. The last part keeps it
			// apart from the names of a cluster that was founded on the same cloud, whose machines may still run.
			name := fmt.Sprintf("m%d-%d-%.4s", d.change.Base+1, d.rented, d.base.Cluster)
			d.move(Machine{Name: name, Type: t.Name, Seat: seat, Price: t.Price}, Requested, "requested")
			d.rented++
			n--
		}
	}
}
