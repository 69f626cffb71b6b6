package gateway

import (
	"math"
	"net"
	"net/http"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/share"
)

const (
	// Without tenants, senders are hashed into senderGroups that share the CPU equally. So a light sender is shed with a
	// heavy one once in that many cases.
	senderGroups = 64
	// demandGain makes a tenant's demand a mean over about four reviews of the shedder.
	demandGain = 0.25
	// Reading and decoding bytesPerQuery of a body takes about as much CPU as the rest of a query.
	bytesPerQuery = 8 << 10
	// minShedShare stands in for a share of 0, so that it is known whom to shed before the shedding starts.
	minShedShare = 0.01
)

// tenant is what a gateway keeps for one tenant's token, or for one group of senders. The cell that scores a query shares
// out the machines. The gateway shares out what is its own: memory, connections and CPU.
type tenant struct {
	config.Tenant               // Weight is the loop's alone
	part          atomic.Uint64 // its share of the limits, as the bits of a float64
	priorities    rankings

	holdings
	conns atomic.Int64

	arrived     atomic.Int64  // queries since the shedder's last review
	read, bytes atomic.Int64  // those of them whose bodies were read, and the bodies
	size        float64       // the mean body
	demand      float64       // the mean CPU that it asks for in a review, in small queries
	shedBias    atomic.Uint64 // how many times more it is shed than the mean query, less 1, as the bits of a float64
	refused     atomic.Uint64 // since the last report
}

// fits reports whether the tenant, which holds that much, may have more of a limit. Without tenants anyone may.
func (t *tenant) fits(held *atomic.Int64, total, limit int64) bool {
	return t.Name == "" || share.Fits(held.Load(), total, limit, math.Float64frombits(t.part.Load()))
}

// tenants is the table that the fronts read. Only the loop changes it.
type tenants struct {
	list   config.Tenants
	all    []*tenant
	byHash atomic.Pointer[map[string]*tenant] // nil in front of a backend that knows no tenants
	groups [senderGroups]tenant

	demands, weights []float64 // scratch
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
		t := &tenant{Tenant: c}
		if k := slices.IndexFunc(before, func(t *tenant) bool { return t.Name == c.Name && t.TokenHash == c.TokenHash && t.Salt == c.Salt }); k >= 0 {
			t = before[k]
		}
		t.Weight = c.Weight
		t.part.Store(math.Float64bits(list.Share(&list[i])))
		ts.all, byHash[c.TokenHash] = append(ts.all, t), t
	}
	for i := 0; len(list) == 0 && i < senderGroups; i++ {
		ts.groups[i].Weight = 1
		ts.all = append(ts.all, &ts.groups[i])
	}
	if len(list) > 0 && byHash[""] == nil {
		byHash[""] = nil // present, to say that tenants are declared
	}
	ts.byHash.Store(&byHash)
}

// identity is whose a request is.
type identity struct {
	header string              // Authorization
	table  *map[string]*tenant // that it was looked up in
	tenant *tenant             // nil if it is denied
	token  string              // if it is a tenant's
	denied *failure
}

// identify goes by an Authorization header. A tenant's token counts on loopback too. Nobody is admitted before the first
// configuration, which may have revoked any token.
func (g *Gateway) identify(c *conn, header string) identity {
	s := g.state.Load() // first, so that the table is no older
	l, who := c.listener, identity{header: header, table: g.tenants.byHash.Load()}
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
	case s.Deadline == 0:
		who.denied = unavailable.because("this server has no configuration yet")
	case who.token != "" && who.table != nil:
		t = byHash[auth.Hash(who.token)]
		if t == nil {
			who.denied = unauthenticated.because(auth.ErrUnknownTenant.Error())
		}
	case !declared:
		t, who.denied = &g.tenants.groups[c.sender.id%senderGroups], l.authorize(header)
	case t == nil && l.creds.CheckBearer(node.Operator, header) == nil: // to ask about queries: the cells take none of its own
		t = &g.tenants.groups[0]
	case t == nil:
		who.denied = unauthenticated.because(auth.ErrNoTenant.Error())
	default:
		who.denied = l.authorize(header)
	}
	if who.denied == nil {
		who.tenant = t
	}
	return who
}

// authorizeAgain is authorize for a call that may have outlasted the tenants that it began with.
func (c *call) authorizeAgain() *failure {
	g := c.conn.front.g
	if c.table == g.tenants.byHash.Load() {
		return c.denied
	}
	c.identity = g.identify(c.conn, c.header)
	if c.denied == nil && c.payer != nil {
		c.count(-c.bytes)
		c.payer = c.tenant
		c.count(c.bytes)
	}
	return c.denied
}

// bind counts the connection as a tenant's, from its first request. While connections are short, one that the tenant has
// no share for gets no query in, and is the first to make way for a new one.
func (c *conn) bind(t *tenant) *failure {
	l := c.listener
	if c.tenant.Load() != nil {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if !t.fits(&t.conns, int64(len(l.conns)-1), int64(l.limit)) {
		if c.used.Swap(0) != 0 {
			l.idle = nil
		}
		t.refused.Add(1)
		return unavailable.because("connections are short, and this tenant has its share of them")
	}
	if _, open := l.conns[c]; open && c.tenant.CompareAndSwap(nil, t) {
		t.conns.Add(1)
	}
	return nil
}

// unbind follows the connection's leaving the listener's list.
func (c *conn) unbind() {
	if t := c.tenant.Swap(nil); t != nil {
		t.conns.Add(-1)
	}
}

// senderOf returns the wire.Query.Sender of a connection, for a cluster without tenants. A sender is a host, since one
// client may open any number of connections. On loopback all would be one, so there it is a connection.
func senderOf(socket net.Conn) uint32 {
	addr := socket.RemoteAddr()
	name := addr.String()
	if tcp, ok := addr.(*net.TCPAddr); ok && !auth.IsLoopback(addr) {
		name = tcp.IP.String()
	}
	return max(1, uint32(xxhash.Sum64String(name)>>33))
}

// sign marks a job's query as its tenant's.
func (j *Job) sign() {
	if t := j.tenant; t != nil && t.Name != "" {
		j.Query.Key, j.Query.Sender = t.Key(j.Query.Key), t.Sender()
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

// sheds reports whether the tenant's query, with a body of that size, should be refused for want of CPU.
func (g *Gateway) sheds(t *tenant, bytes int) bool {
	t.read.Add(1)
	t.bytes.Add(int64(bytes))
	t.arrived.Add(1)
	shedder := &g.forwarder.shedder
	shed := shedder.sheds(1+math.Float64frombits(t.shedBias.Load())) || shedder.backlog.refuses(t)
	if shed {
		t.refused.Add(1)
	}
	return shed
}

// overShare reports whether the tenant is among those that bear any shedding.
func (t *tenant) overShare() bool { return t != nil && math.Float64frombits(t.shedBias.Load()) > -1 }

// turnsAway reports whether the tenant's next query should be refused before its body is read. If not, sheds follows.
func (g *Gateway) turnsAway(t *tenant) bool {
	away := g.forwarder.shedder.turnsAway(1 + math.Float64frombits(t.shedBias.Load()))
	if away {
		t.arrived.Add(1)
		t.refused.Add(1)
	}
	return away
}

// spread decides who bears the shedding of that share of all the work: those that send most for their weight.
func (ts *tenants) spread(shed float64) {
	shed, ts.demands, ts.weights = max(shed, minShedShare), ts.demands[:0], ts.weights[:0]
	total := 0.0
	for _, t := range ts.all {
		if read := t.read.Swap(0); read > 0 {
			t.size += demandGain * (float64(t.bytes.Swap(0))/float64(read) - t.size)
		}
		t.demand += demandGain * (float64(t.arrived.Swap(0))*(1+t.size/bytesPerQuery) - t.demand)
		total, ts.demands, ts.weights = total+t.demand, append(ts.demands, t.demand), append(ts.weights, t.Weight)
	}
	level := share.Level((1-shed)*total, ts.demands, ts.weights)
	for _, t := range ts.all {
		own := 0.0
		if allowed := share.Allowance(t.Weight, level); t.demand > allowed {
			own = 1 - allowed/t.demand
		}
		t.shedBias.Store(math.Float64bits(own/shed - 1))
	}
}

// reportTenants adds each tenant's refusals to the dispatcher's own counts. It runs on the loop.
func (g *Gateway) reportTenants() {
	for _, t := range g.tenants.all {
		if n := t.refused.Swap(0); n > 0 && t.Name != "" && g.hooks.TenantRefused != nil {
			g.hooks.TenantRefused(t.Sender(), n)
		}
	}
}
