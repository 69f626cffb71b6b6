package dispatch

import (
	"errors"
	"slices"
	"time"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/config"
	"larkspur/internal/base/memory"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/match"
	"larkspur/internal/serve/share"
)

// tenants decides whose query each one is, and holds the accounts of a cell that isn't split. See division.go.
type tenants struct {
	list     config.Tenants
	accounts []*share.Party // in the order of list
	byHash   map[string]*share.Party
	// bySender has the declared tenants. If there are none, it has the stock clients that gateways have lately sent for.
	bySender map[uint32]*share.Party

	// unknown stands for the tenants that only a gateway knows, while the default tenant can't. It gets what is spare.
	unknown share.Party

	whole division
	// adaptive says that the policy is not a baseline.
	adaptive bool
	// sharedLoad is the median demand over weight of the versions on shared machines.
	sharedLoad float64
	// calm says that some tenant with a weight is sending what the pool is planned for. If none is, the whole load has
	// changed, and the plan must see it.
	calm bool
}

// noteRefused counts a query that was refused for want of machine time.
func (q *query) noteRefused() {
	q.d.recent.refused++
	if q.track != nil {
		q.track.refused++
	}
}

func (t *tenants) declared() bool { return len(t.list) > 0 }

// adoptTenants follows a new version. It hangs up on the clients whose tokens are no longer good.
func (d *Dispatcher) adoptTenants(list config.Tenants) {
	t := &d.tenants
	if t.bySender != nil && slices.Equal(t.list, list) {
		return
	}
	old, byHash := t.bySender, map[string]*share.Party{}
	t.list, t.accounts, t.byHash, t.bySender = list, nil, byHash, map[uint32]*share.Party{}
	for i := range list {
		tenant := &list[i]
		if tenant.Name != config.DefaultTenant && tenant.TokenHash == "" {
			continue // nobody can send for it yet
		}
		p := old[tenant.Sender()]
		if p == nil {
			p = new(share.Party)
		}
		p.Tenant, p.Weight, p.Share = tenant, tenant.Weight, list.Share(tenant)
		t.accounts, t.bySender[tenant.Sender()], byHash[tenant.TokenHash] = append(t.accounts, p), p, p
	}
	if env, ok := d.env.(interface{ Credentials() *auth.Credentials }); ok {
		env.Credentials().SetTenants(tokenCheck(list, byHash))
	}
	for _, c := range slices.Clone(d.clients) {
		if err := c.identify(c.tokenHash); err != nil {
			c.dismiss(err)
		}
	}
	d.reviewTenants(d.env.Now())
}

// dismissedFor is how long a proxy whose token has gone keeps its connection. Its last answers leave or are dropped within 5 s.
const dismissedFor = 8 * time.Second

// dismiss hangs up on a client whose token is no longer good. A proxy must first tell the registrars that it is done, or they would keep its
// last IDs for good, and it may have no other way to them. So it is only refused, for a while. A token that is withheld may yet come back.
func (c *client) dismiss(why error) {
	switch {
	case c.party.Tenant == nil || c.d.tenants.list.AnyWithheld() || !c.link.DismissProxy():
		c.drop(why)
	default:
		tenant := *c.party.Tenant
		tenant.Revoked = true
		c.party.Conns--
		c.party = &share.Party{Tenant: &tenant, Conns: 1}
		c.d.env.NewTimer(func() {
			if !c.link.IsClosed() {
				c.drop(why)
			}
		}).Set(c.d.env.Now() + dismissedFor)
	}
}

// tokenCheck judges the token in a client's handshake. A proxy answers `unauthenticated` for one that is refused as unknown, and
// `unavailable` after any other error.
func tokenCheck(list config.Tenants, byHash map[string]*share.Party) func(hash string) error {
	return func(hash string) error {
		switch {
		case byHash[hash] != nil:
			return nil
		case list.AnyWithheld():
			return errors.New(config.CauseWithheld)
		}
		return auth.ErrUnknownTenant
	}
}

// identify finds the client's account, from the hash of its tenant's token or "".
func (c *client) identify(tokenHash string) error {
	t := &c.d.tenants
	p := t.byHash[tokenHash]
	c.tokenHash = tokenHash
	switch {
	case p == nil && tokenHash != "" && c.d.snapshot != nil:
		return auth.ErrUnknownTenant
	case p == nil:
		p = share.NewSender()
	}
	if c.party != nil {
		c.party.Conns--
	}
	c.party = p
	p.Conns++
	return nil
}

// takeToken takes the one that a client shows after its handshake.
func (c *client) takeToken(token []byte) error {
	if c.tokenHash != "" || c.link.KnowsClock() {
		return errors.New("a connection has one token, which comes before its first ping")
	}
	return c.identify(auth.Hash(string(token)))
}

// checkConns refuses a tenant's connection at its first ping, while connections are short, if it has its share of them.
func (c *client) checkConns() error {
	limited, ok := c.d.env.(interface{ Conns() (open, limit int64) })
	exempt := !ok || c.link.KnowsClock() || c.gateway
	if exempt || !c.d.tenants.declared() {
		return nil
	}
	if open, limit := limited.Conns(); !share.Fits(c.party.Conns-1, open-1, limit, c.party.Share) {
		return errors.New("connections are short, and its tenant has its share of them")
	}
	return nil
}

// partyOf returns whose query it is. A gateway has checked its caller's token, and names the sender.
func (c *client) partyOf(q *wire.Query) *share.Party {
	t := &c.d.tenants
	if !q.Reserved || q.Sender == 0 {
		return c.party
	}
	p := t.bySender[q.Sender]
	switch {
	case p != nil:
		return p
	case c.party.Revoked(): // the gateway is a version ahead or behind, and has taken the token
		return &t.unknown
	case t.declared() || t.bySender == nil: // the same, or no config snapshot has come yet
		return c.party
	}
	p = share.NewSender()
	t.bySender[q.Sender] = p
	return p
}

// memoryShare returns the party's part of the dispatcher's memory.
func (d *Dispatcher) memoryShare(p *share.Party) float64 {
	if !d.tenants.declared() {
		return 1 / float64(len(d.clients))
	}
	return p.Share
}

// hasMemory reports whether the party may have another query open.
func (d *Dispatcher) hasMemory(p *share.Party) bool {
	part := d.memoryShare(p)
	return share.Fits(p.Open, int64(d.queries.open), memory.Bound[int64](maxOpenQueries), part) &&
		share.Fits(p.Bytes, int64(d.queries.buffers.Bytes()), memory.Bound[int64](maxOpenBytes), part)
}

// countOffered counts a query that has ended, for its tenant and for the plan.
func (q *query) countOffered(now time.Duration, missed bool) {
	d, p := q.d, q.party
	if q.inTime {
		d.recent.served += q.Size
	}
	p.Count(now, q.cause == scored && !missed, causes[q.cause].outcome == wire.Overloaded)
	// A measured workload has only the mean size of each octave, so the largest query may be twice its largest size.
	part, _ := q.divided()
	unlike := q.Listed() > 2*part.largest || part.prices.Urgent(q.limit)
	p.Judge(unlike || q.cause == overShare || q.surplus)
	switch {
	case p.Weight == 0:
		d.tally.Lent.Queries++
	case d.tenants.calm && (unlike || !p.Calm(now)):
		d.tally.Lent.Queries++
		if q.cause == scored || q.cause == overShare { // more machines may do nothing for the others
			d.tally.Lent.Products += uint64(q.Listed())
			if q.track != nil {
				q.track.usage.Lent += uint64(q.Listed())
			}
		}
	case q.track != nil:
		q.track.model.offered.Add(q.limit, q.Listed(), missed)
		q.client.urgency.Note(d.shortest, q.limit, q.back.Margin)
	default:
		d.tally.Offered.Add(q.limit, q.Listed(), missed)
		q.client.urgency.Note(d.shortest, q.limit, q.back.Margin)
	}
}

// reviewTenants brings what is shared up to date with the cell.
func (d *Dispatcher) reviewTenants(now time.Duration) {
	t, adaptive := &d.tenants, false
	d.policy.adapt(func(match.Adaptive) { adaptive = true }) // the baselines are left as they were published
	t.calm = slices.ContainsFunc(t.accounts, func(p *share.Party) bool { return p.Calm(now) })
	for sender, p := range t.bySender {
		if !t.declared() && !p.Active(now) && p.Open == 0 {
			delete(t.bySender, sender)
		}
	}
	t.adaptive = adaptive
	unsplit := d.policy.list
	if d.listing.split {
		unsplit = nil
	}
	t.whole.review(d, now, &d.snapshot.Workload, unsplit)
	for _, track := range d.listing.tracks {
		track.refusing += fastGain * (float64(track.refused)/float64(max(track.queries, 1)) - track.refusing)
		track.queries, track.refused = 0, 0
		track.review(d, now, track.model.Workload, track.versions)
	}
}

// usage returns what each tenant has sent since the last call.
func (t *tenants) usage() (all []config.TenantUsage) {
	for _, p := range t.accounts {
		if p.Usage != (config.TenantUsage{}) {
			p.Usage.Name = p.Tenant.Name
			all, p.Usage = append(all, p.Usage), config.TenantUsage{}
		}
	}
	return all
}

// CountTenantRefused adds to a tenant's usage some queries that the gateway beside this dispatcher had no room for.
func (d *Dispatcher) CountTenantRefused(sender uint32, queries uint64) {
	if p := d.tenants.bySender[sender]; p != nil {
		p.Usage.Queries, p.Usage.Refused = p.Usage.Queries+queries, p.Usage.Refused+queries
	}
}
