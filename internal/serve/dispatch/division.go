package dispatch

import (
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/serve/fair"
	"larkspur/internal/serve/match"
	"larkspur/internal/serve/share"
)

const (
	// Debts may be paid at up to maxRate times all that the machines can score, so that a flood is soon forgotten.
	maxRate = 1.5
	// Shared machines' time is scarce once the median version is offered scarceLoad times its weight. See fair.Supply.
	scarceLoad = 0.97
	// Stalls of burstingStall of the deadline, 3 ms of 60, hold up enough queries to pass for a flood.
	burstingStall = 0.05
)

// division is the machine time that one fair.Queue divides: a whole cell's, or while that is split among model versions, one
// version's. So a flood of one model takes nothing from the senders of another.
type division struct {
	queue    fair.Queue
	prices   share.Prices
	variance float64 // as in fair.Supply
	largest  int     // query in the workload
	refusing float64 // for one version: the running average of the share of its queries that were refused
	// tenants has only the key nil where none are declared, since all senders then count as one tenant.
	tenants map[*share.Party]*fair.Tenant
	members map[*share.Party]*fair.Account
	latest  partyAccounts // since a connection's queries come together
}

type partyAccounts struct {
	party  *share.Party
	tenant *fair.Tenant
	member *fair.Account
}

// claim is a query's verdict, and the accounts to charge for it. They are nil if no fair.Queue has judged it.
type claim struct {
	fair.Verdict
	offered float64 // the work of its whole list
	queue   *fair.Queue
	tenant  *fair.Tenant
	member  *fair.Account
}

// divided returns the query's division, and its track, or nil for the whole cell's.
func (q *query) divided() (*division, *track) {
	if q.d.listing.split && q.track != nil {
		return &q.track.division, q.track
	}
	return &q.d.tenants.whole, nil
}

// accounts returns the party's own account, and its tenant's.
func (t *division) accounts(p *share.Party, declared bool) (*fair.Tenant, *fair.Account) {
	if t.tenants == nil || t.queue.Senders == declared {
		t.queue.Senders, t.tenants, t.members = !declared, map[*share.Party]*fair.Tenant{}, map[*share.Party]*fair.Account{}
		t.latest = partyAccounts{}
	}
	key, weight, part := p, p.Weight, p.Share
	if !declared {
		key, weight, part = nil, 1, 1
	}
	tenant, member := t.latest.tenant, t.latest.member
	if t.latest.party != p {
		tenant, member = t.tenants[key], t.members[p]
	}
	if tenant == nil {
		tenant = t.queue.NewTenant()
		t.tenants[key] = tenant
	}
	if member == nil {
		member = (&fair.Account{Weight: 1}).Under(&tenant.Account)
		t.members[p] = member
	}
	tenant.Weight, tenant.Share, t.latest = weight, part, partyAccounts{p, tenant, member}
	return tenant, member
}

// claim asks the fair queue what the query may have, and passes its standing on to the policy.
func (q *query) claim(now time.Duration) claim {
	d, declared := q.d, q.d.tenants.declared()
	part, track := q.divided()
	c := claim{Verdict: fair.Verdict{Portion: 1}, offered: q.work()}
	q.Standing, q.Shortens = match.Ordinary, false
	if !declared && !d.tenants.adaptive {
		return c // the baselines are left as they were published
	}
	if part.queue.Due(now) {
		part.queue.Serve(now, d.measureSupply(now, track, part.variance))
	}
	if part.queue.Idle() {
		return c // another version stands in for it, or none can
	}
	c.queue = &part.queue
	c.tenant, c.member = part.accounts(q.party, declared)
	whole := slices.ContainsFunc(d.policy.ofModel(q), func(v *version) bool { return v.takesWhole(q) })
	asked := fair.Query{Work: c.offered, Proportional: !whole, Urgent: part.prices.Urgent(q.limit), MayBeCut: q.MayBeCut()}
	c.Verdict = c.queue.Judge(now, c.tenant, c.member, asked)
	if hosts := &d.congestion; !declared {
		// The burst after a stall looks like a flood. So on hosts that stall, the queue only moves refusals that the cell is making anyway.
		mayBeBurst := hosts.hosts.Stall >= d.share(burstingStall) && max(d.readiness.excess, part.refusing) <= refusingShare
		// Where the hosts are the limit, and not the machines, the policy must see the overload, since it sizes its batches by that.
		c.Refused = c.Refused && !hosts.Engaged() && !mayBeBurst
		c.Favored = c.Favored && hosts.busy <= 0.5 && hosts.wariness.level == 0
	}

	q.Shortens, q.surplus = c.Shortens, declared && (c.Over || c.queue.FarOver(now, c.tenant))
	switch hasRivals := declared || track != nil && track.sharesMachines(); {
	case c.Over && hasRivals:
		q.Standing = match.Borrowing
	case c.Favored:
		q.Standing = match.Favored
	}
	return c
}

// settle charges the query's account for the work that this cell has admitted.
func (c *claim) settle(now time.Duration, admitted float64, refused bool) {
	if c.queue != nil {
		c.queue.Settle(now, c.tenant, c.member, c.offered, admitted, refused)
	}
}

// work is the machine time that the query takes.
func (q *query) work() float64 {
	part, _ := q.divided()
	return q.weight() * part.prices.Of(q.limit)
}

// measureSupply measures the machines of a track, or with nil, of the whole cell. Their weights are their profiles' limits, at the
// speeds and with the delays that this dispatcher has seen.
func (d *Dispatcher) measureSupply(now time.Duration, t *track, variance float64) fair.Supply {
	s, list := fair.Supply{Variance: variance}, d.policy.list
	if t != nil {
		list = t.versions
	}
	for _, v := range list {
		if len(v.machines) == 0 {
			continue
		}
		weight, load := max(v.weight, 1), 1.0
		if p, ok := v.Policy.(match.Gauge); ok {
			load = p.Load(now)
		}
		most := maxRate * weight
		if v.shared {
			most, s.Scarce = maxRate*max(weight, v.capacity), d.tenants.sharedLoad > scarceLoad
		}
		s.Capacity, s.Most, s.Load = s.Capacity+weight, s.Most+most, s.Load+weight*load
	}
	s.Load /= max(s.Capacity, 1)
	return s
}

// review forgets the parties that have left, and takes the workload and the machines of some versions.
func (t *division) review(d *Dispatcher, now time.Duration, workload *catalog.Workload, versions []*version) {
	maps.DeleteFunc(t.members, func(p *share.Party, _ *fair.Account) bool { return !p.Active(now) && p.Open == 0 })
	maps.DeleteFunc(t.tenants, func(p *share.Party, _ *fair.Tenant) bool { return p != nil && t.members[p] == nil })
	t.variance, t.largest, t.latest = share.Variance(workload), 0, partyAccounts{}
	for _, c := range workload.Classes {
		t.largest = max(t.largest, c.Sizes[len(c.Sizes)-1].Products)
	}
	t.prices.Reset(workload.ShortestDeadline(), workload.MeanSize())
	transit := d.network.Usual().Transit()
	for _, v := range versions {
		for _, w := range v.machines {
			t.prices.Add(w.machine.Type, transit)
		}
	}
}
