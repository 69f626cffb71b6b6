package gateway

import (
	"crypto/tls"
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
)

// Draining reports whether a stop has come to take no more queries.
func (g *Gateway) Draining() bool { return g.draining.Load() }

// HasIdleConnection reports whether a new REST connection could take another's place.
func (g *Gateway) HasIdleConnection() bool {
	g.rest.mu.Lock()
	defer g.rest.mu.Unlock()
	return g.rest.idlest() != nil
}

func TestRefusalsOfOneModelMakeNoOtherYield(t *testing.T) {
	w, n, f := beforeARefuser(t, nil, func(State) {})
	ask := func(model string, rank int) *job {
		q, _ := route.Pack(route.FreshID(), 1, []uint64{1}, nil, time.Second)
		j := newJob(q, &conn{})
		j.Query.Generated, j.modelKey, j.rank = true, model, rank
		n.Post(func() { f.start(j.Job, 0) })
		w.RunFor(5 * time.Millisecond)
		return j
	}
	for range 40 {
		if j := ask("ads", 0); j.result.Outcome != wire.Overloaded {
			t.Fatal(j.result.Outcome)
		}
	}
	if same, other := ask("ads", 1), ask("", 1); !same.yielded || other.yielded {
		t.Errorf("its own low priority yielded: %v; the other model's: %v", same.yielded, other.yielded)
	}
}

func TestAnOpenStreamFollowsTheDefaultTenant(t *testing.T) {
	web, open, revoked := config.Tenant{Name: "web", Weight: 1}, config.Tenant{Name: config.DefaultTenant, Weight: 1}, config.Tenant{Name: config.DefaultTenant, Revoked: true}
	web.Issue("w")
	lists := map[string]config.Tenants{"no tenants": nil, "default is listed": {open, web}, "default is revoked": {revoked, web}}
	for before, first := range lists {
		for after, second := range lists {
			g := new(Gateway)
			g.state.Store(new(State))
			g.tenants.adopt(first)
			c := &call{conn: &conn{front: &front{g: g}, listener: &listener{}, sender: new(sender)}}
			c.identity = g.identify(c.conn, "")
			if c.denied != nil {
				continue
			}
			c.chargeTo(c.tenant, callBytes)
			c.bytes = callBytes
			g.tenants.adopt(second)
			fresh := g.identify(c.conn, "")
			if f := c.authorizeAgain(); (f == nil) != (fresh.denied == nil) || c.tenant != fresh.tenant {
				t.Errorf("%s, and then %s: got %v, and a new stream %v", before, after, f, fresh.denied)
			}
			c.Done()
			if g.calls.Load() != 0 {
				t.Errorf("%s, and then %s: %d bytes still count", before, after, g.calls.Load())
			}
		}
	}
}

func TestSlowUploadsOfAFewSendersLeaveRoomForAnother(t *testing.T) {
	g, web, _ := withTenants()
	for _, owner := range []*tenant{&g.tenants.groups[0], web} {
		var meters []*meter
		for range 8 {
			m := &meter{gateway: g, account: account{owner, new(sender)}}
			for m.bytes < MaxBodyBytes && m.take(pieceBytes) {
			}
			meters = append(meters, m)
		}
		other := &meter{gateway: g, account: account{owner, new(sender)}}
		if !other.take(pieceBytes) {
			t.Errorf("tenant %q: %d MiB are held, and there is no room for a small query", owner.Name, g.held.Load()>>20)
		}
		for _, m := range append(meters, other) {
			m.release()
		}
	}
}

func TestStrangersTakeOneAnothersPlaces(t *testing.T) {
	l := &listener{limit: 32, tls: new(tls.Config), g: newGateway(Options{})}
	add := func() *conn {
		c := &conn{socket: noSocket{}, listener: l}
		if !l.add(c) {
			t.Fatal("no room")
		}
		c.used.Add(-int64(minIdle))
		return c
	}
	for range l.limit {
		c := add()
		l.unlistUnbound(c)
		c.tenant.Store(new(tenant))
		l.bound++
	}
	for range 100 {
		add()
	}
	if lost := l.limit - l.bound; lost > l.limit/unboundDivisor+1 {
		t.Errorf("%d connections with tokens have made way", lost)
	}
}

func TestConnectionsOfOneHostLeaveRoomForEachOtherAndForOtherHosts(t *testing.T) {
	for _, deaf := range []int{1, 32, 1000} {
		g := &Gateway{senders: senders{byID: map[uint32]*sender{}}}
		from := func(host uint32) account { return account{&g.tenants.groups[0], g.senders.join(host)} }
		var all []account
		for range deaf {
			all = append(all, from(1))
		}
		for i := range 2 * MaxOpen {
			_, _ = g.newMeter(all[i%deaf])
		}
		for host := range uint32(2) {
			if _, f := g.newMeter(from(1 + host)); f != nil || g.open.Load() > MaxOpen*7/8 {
				t.Errorf("%d connections hold %d, and host %d got %v", deaf, g.open.Load(), 1+host, f)
			}
		}
	}
}
