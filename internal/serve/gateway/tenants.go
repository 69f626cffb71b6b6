package gateway

import (
	"crypto/subtle"
	"math"
	"net/http"
	"net/netip"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/hostgate"
	"larkspur/internal/serve/share"
)

const (
	// Without tenants, senders are dealt into senderGroups that share the CPU equally. So a light sender can be shed with a
	// heavy one only if there are more senders than that.
	senderGroups = 64
)

// tenant is what a gateway keeps for one tenant's token, or for one group of senders. The cell that scores a query shares
// out the machines. The gateway shares out what is its own: memory, connections and CPU.
type tenant struct {
	config.Tenant               // Weight is the loop's alone
	id            uint64        // as a hostgate.Party
	part          atomic.Uint64 // its share of the limits, as the bits of a float64
	priorities    rankings

	holdings

	refused     atomic.Uint64 // since the last report
	undecoded   atomic.Int64  // bodies; see front.decodeElsewhere
	decodedLate atomic.Bool
}

// fits reports whether the tenant, which holds that much, may have more of a limit. Without tenants anyone may.
func (t *tenant) fits(held *atomic.Int64, total, limit int64) bool {
	return t.Name == "" || share.Fits(held.Load(), total, limit, math.Float64frombits(t.part.Load()))
}

// share is its weight among the others.
func (t *tenant) share() float64 {
	if t.Name == "" {
		return hostgate.SenderShare
	}
	return math.Float64frombits(t.part.Load())
}

// tenants is the table that the fronts read. Only the loop changes it.
type tenants struct {
	list   config.Tenants
	all    []*tenant
	byHash atomic.Pointer[map[string]*tenant] // nil in front of a backend that knows no tenants
	groups [senderGroups]tenant
	// withheld is config.Tenants.AnyWithheld.
	withheld atomic.Bool
}

// refusal is for a token that the table lacks.
func (ts *tenants) refusal(cause error) *failure {
	if ts.withheld.Load() {
		return unavailable.because(config.CauseWithheld)
	}
	return unauthenticated.because(cause.Error())
}

// adopt follows the backend's list. A tenant keeps its counts for as long as it keeps its token.
func (ts *tenants) adopt(list config.Tenants) {
	old := ts.byHash.Load()
	if old != nil && slices.Equal(ts.list, list) {
		return
	}
	byHash, before := map[string]*tenant{}, ts.all
	ts.list, ts.all = list, nil
	for i, c := range list {
		if c.Revoked || (c.TokenHash == "" && c.Name != config.DefaultTenant) {
			continue
		}
		t := &tenant{Tenant: c, id: uint64(c.Sender())}
		if k := slices.IndexFunc(before, func(t *tenant) bool { return t.Name == c.Name && t.TokenHash == c.TokenHash && t.Salt == c.Salt }); k >= 0 {
			t = before[k]
		}
		t.Weight = c.Weight
		t.part.Store(math.Float64bits(list.Share(&list[i])))
		ts.all, byHash[c.TokenHash] = append(ts.all, t), t
	}
	for i := 0; len(list) == 0 && i < senderGroups; i++ {
		ts.all = append(ts.all, &ts.groups[i])
	}
	if len(list) > 0 && byHash[""] == nil {
		byHash[""] = nil // present, to say that tenants are declared
	}
	ts.withheld.Store(ts.withheld.Load() || list.AnyWithheld()) // set while either table withholds, so that no good token is called wrong
	ts.byHash.Store(&byHash)
	ts.withheld.Store(list.AnyWithheld())
}

// identity is whose a request is.
type identity struct {
	header string              // Authorization
	table  *map[string]*tenant // that it was looked up in
	state  *State              // likewise
	tenant *tenant             // nil if it is denied
	token  string              // if it is a tenant's
	denied *failure
	// onlyAsks is for the operator's token once the default tenant is revoked. It may ask about queries, and send none.
	onlyAsks bool
	// informs is for a token that may bring a proxy its first configuration. Its queries wait for that.
	informs bool
}

// queryDenied returns why no query is taken from this caller, or nil.
func (who *identity) queryDenied() *failure {
	if who.onlyAsks {
		return unauthenticated.because(auth.ErrNoTenant.Error())
	}
	return who.denied
}

// identify goes by an Authorization header. A tenant's token counts on loopback too. Nobody is admitted before the first
// configuration, which may have revoked any token.
func (g *Gateway) identify(c *conn, header string) identity {
	s := g.state.Load() // first, so that the table is no older
	l, who := c.listener, identity{header: header, state: s, table: g.tenants.byHash.Load()}
	var byHash map[string]*tenant
	if who.table != nil {
		byHash = *who.table
	}
	t, declared := byHash[""]
	if token := auth.Bearer(header); auth.IsTenantToken(token) {
		who.token = token
	}
	if token := who.token; token != "" && s.Uninformed {
		g.env.Post(func() { g.forwarder.backend.(learner).Learn(token) })
	}
	switch {
	case who.token == "" && s.Refused:
		who.denied = unauthenticated.because("this proxy's own token is wrong, or has been revoked")
	case s.Deadline == 0 && s.Uninformed:
		t, who.informs, who.denied = &g.tenants.groups[c.sender.group], true, l.authorize(header)
	case s.Deadline == 0:
		who.denied = unavailable.because(causeNoConfiguration)
	case who.token != "" && who.table != nil:
		t = byHash[auth.Hash(who.token)]
		if t == nil {
			who.denied = g.tenants.refusal(auth.ErrUnknownTenant)
		}
	case !declared:
		t, who.denied = &g.tenants.groups[c.sender.group], l.authorize(header)
	case t == nil && l.creds.CheckBearer(node.Operator, header) == nil:
		t, who.onlyAsks = &g.tenants.groups[0], true
	case t == nil:
		who.denied = g.tenants.refusal(auth.ErrNoTenant)
	default:
		who.denied = l.authorize(header)
	}
	if who.denied == nil {
		who.tenant = t
	}
	return who
}

// identify is Gateway.identify, which hashes a token, unless the connection's last request was let in with the same header and
// nothing has changed since. The result is valid until the next call.
func (c *conn) identify(header string) *identity {
	g, last := c.front.g, &c.identity
	unchanged := last.state == g.state.Load() && last.table == g.tenants.byHash.Load()
	if !unchanged || last.denied != nil || subtle.ConstantTimeCompare([]byte(last.header), []byte(header)) == 0 {
		c.identity = g.identify(c, header)
	}
	return last
}

// authorizeAgain is authorize for a call that may have outlasted the tenants that it began with.
func (c *call) authorizeAgain() *failure {
	g := c.conn.front.g
	if c.table == g.tenants.byHash.Load() {
		return c.queryDenied()
	}
	c.identity = g.identify(c.conn, c.header)
	if c.denied == nil && c.payer != nil {
		c.passTo(c.tenant)
	}
	return c.queryDenied()
}

// senderOf returns the wire.Query.Sender of a connection, for a cluster without tenants. A sender is a host, since one
// client may open any number of connections. On loopback all would be one, so there it is a connection.
func senderOf(remote netip.AddrPort) uint32 {
	name := remote.Addr().String()
	if remote.Addr().IsLoopback() {
		name = remote.String()
	}
	return max(1, uint32(xxhash.Sum64String(name)>>33))
}

// sign marks a job's query as its tenant's.
func (j *Job) sign() {
	if t := j.tenant; t != nil && t.Name != "" {
		j.Query.Sender = t.Sender()
	} else {
		j.Query.Sender = j.conn.sender.id
	}
}

// askedAbout returns the tenant whose query a request asks about: its own, or for an operator, the one that it names.
func (g *Gateway) askedAbout(own *tenant, r *http.Request) (*tenant, *failure) {
	name := r.URL.Query().Get("tenant")
	if name == "" {
		return own, nil
	}
	if err := g.rest.creds.CheckBearer(node.Operator, r.Header.Get("Authorization")); err != nil {
		return nil, unauthenticated.because(err.Error())
	}
	if table := g.tenants.byHash.Load(); table != nil {
		for _, t := range *table {
			if t != nil && t.Name == name {
				return t, nil
			}
		}
	}
	return nil, notFound.because("there is no such tenant")
}

// reportTenants adds each tenant's refusals to the dispatcher's own counts. It runs on the loop.
func (g *Gateway) reportTenants() {
	for _, t := range g.tenants.all {
		if n := t.refused.Swap(0); n > 0 && t.Name != "" && g.hooks.TenantRefused != nil {
			g.hooks.TenantRefused(t.Sender(), n)
		}
	}
}
