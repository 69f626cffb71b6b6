package dispatch

import (
	"errors"
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/memory"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/match"
	"larkspur/internal/serve/share"
)

// newCellFor is how long a cell that has just got its machines lends no burst to a tenant that is over its share.
const newCellFor = time.Second

// tenants decides whose query each one is, and whether that party has room for it. The rule is package share's.
type tenants struct {
	list     config.Tenants
	accounts []*share.Party // in the order of list
	byHash   map[string]*share.Party
	// bySender has the declared tenants. If there are none, it has the stock clients that gateways have lately sent for.
	bySender map[uint32]*share.Party

	// unknown stands for the tenants that only a gateway knows, while the default tenant can't. It gets what is spare.
	unknown share.Party

	whole division
	// charging is the account for which a pool admitted the latest query, and so must be charged if the policy takes it.
	charging *share.Account
	// calm says that some tenant with a weight is sending what the pool is planned for. If none is, the whole load has
	// changed, and the plan must see it.
	calm bool
}

// division is the machine time that parties share: a whole cell's, or while it is split among model versions, one version's.
// So a flood of one model takes nothing from the senders of another.
type division struct {
	pool    share.Pool
	prices  share.Prices
	largest int // query in the workload
	// sharing says that machine time is being shared: always among tenants, and among senders while queries are being refused.
	sharing bool
	// These are for one version: the running average of the share of its queries that were refused, and the parties' accounts.
	refusing float64
	accounts map[*share.Party]*share.Account
}

// divided returns the track whose machine time the query shares, or nil for the whole cell's.
func (q *query) divided() (*division, *track) {
	if q.d.listing.split && q.track != nil {
		return &q.track.division, q.track
	}
	return &q.d.tenants.whole, nil
}

func (t *division) account(p *share.Party) *share.Account {
	a := t.accounts[p]
	if a == nil {
		a = new(share.Account)
		t.accounts[p] = a
	}
	a.Weight, a.Share = p.Weight, p.Share
	return a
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
			c.drop(err)
		}
	}
	d.reviewTenants(d.env.Now())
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

// hasMemory reports whether the party may have another query open.
func (d *Dispatcher) hasMemory(p *share.Party) bool {
	part := p.Share
	if !d.tenants.declared() {
		part = 1 / float64(len(d.clients))
	}
	return share.Fits(p.Open, int64(d.queries.open), memory.Bound[int64](maxOpenQueries), part) &&
		share.Fits(p.Bytes, int64(d.queries.buffers.Bytes()), memory.Bound[int64](maxOpenBytes), part)
}

// withinShare reports whether the query may go to the policy.
func (q *query) withinShare(now time.Duration) bool {
	d, t := q.d, &q.d.tenants
	part, track := q.divided()
	t.charging, q.Standing = nil, match.Ordinary
	if !part.sharing {
		return true
	}
	if part.pool.Due(now) {
		part.pool.Rate = d.readiness.capacity * share.RatedPart(d.snapshot)
		part.pool.Senders = !t.declared()
		part.pool.New = t.declared() && now < d.readiness.openedAt+newCellFor
		if track != nil {
			part.pool.New = t.declared() && now < track.openedAt+newCellFor
			part.pool.Rate = d.policy.capacityOf(track) * share.RatedPart(&config.Snapshot{Tenants: t.list, RatedPart: track.RatedPart})
			part.pool.Rate += d.policy.spareFor(track, part.pool.Rate)
		}
		part.pool.Drain(now, d.policy.pressure(track))
	}
	account := &q.party.Account
	if track != nil {
		if d.policy.machinesOf(track) == 0 {
			return true // another version stands in for it, or none can
		}
		account = part.account(q.party)
	}
	if part.pool.Admits(account, q.work(), now-q.Arrived) {
		t.charging, q.surplus = account, t.declared() && account.FarOver()
		switch {
		case !t.declared():
		case part.pool.Borrows(account):
			q.Standing = match.Borrowing
		case part.pool.Favors(account):
			q.Standing = match.Favored
		}
		return true
	}
	// Senders are held back only in a flood. Otherwise these refusals would themselves keep the cell refusing.
	if !t.declared() && !part.pool.Flooded() {
		return true
	}
	// A tenant's excess says nothing about this cell, so it must not move the cell's weight or hold back its protections.
	if t.declared() {
		d.recent.products -= q.Size
	} else {
		q.noteRefused()
	}
	return false
}

// work is the machine time that the query takes.
func (q *query) work() float64 {
	part, _ := q.divided()
	return q.weight() * part.prices.Of(q.limit)
}

// charge counts a query that the policy has taken.
func (q *query) charge() {
	if account := q.d.tenants.charging; account != nil {
		part, _ := q.divided()
		work := q.work()
		part.pool.Charge(account, work)
		q.party.Usage.Work += work
	}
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
	p.Judge(unlike || q.cause == overShare || q.overdrawn || q.surplus)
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
		q.client.urgency.Note(d.shortest, q.limit)
	default:
		d.tally.Offered.Add(q.limit, q.Listed(), missed)
		q.client.urgency.Note(d.shortest, q.limit)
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
	t.whole.sharing = t.declared() || adaptive && d.readiness.refused > refusingShare
	t.whole.review(d, &d.snapshot.Workload, nil)
	for _, track := range d.listing.tracks {
		track.refusing += fastGain * (float64(track.refused)/float64(max(track.queries, 1)) - track.refusing)
		contended := adaptive && track.refusing > refusingShare
		track.sharing = d.listing.split && (t.declared() || contended)
		track.queries, track.refused = 0, 0
		track.review(d, track.model.Workload, track)
		if track.accounts == nil {
			track.accounts = map[*share.Party]*share.Account{}
		}
		maps.DeleteFunc(track.accounts, func(p *share.Party, _ *share.Account) bool { return !p.Active(now) && p.Open == 0 })
	}
}

// review takes the workload, and the machines of a track, or with nil, of the whole cell.
func (t *division) review(d *Dispatcher, workload *catalog.Workload, of *track) {
	if !t.sharing {
		return
	}
	t.pool.Deadline, t.pool.Variance, t.largest = workload.ShortestDeadline(), share.Variance(workload), 0
	for _, c := range workload.Classes {
		t.largest = max(t.largest, c.Sizes[len(c.Sizes)-1].Products)
	}
	t.prices.Reset(t.pool.Deadline, workload.MeanSize())
	for _, w := range d.workers {
		if w.serving && (of == nil || w.servesTrack(of)) {
			t.prices.Add(w.machine.Type, d.network.Usual().Transit())
		}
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
