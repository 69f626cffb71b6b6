package gateway

import (
	"math"
	"testing"
	"time"

	"google.golang.org/grpc/health"

	"larkspur/internal/base/config"
	"larkspur/internal/serve/hostgate"
)

func withTenants() (g *Gateway, web, partner *tenant) {
	list := config.Tenants{{Name: config.DefaultTenant}, {Name: "web", Weight: 3}, {Name: "partner", Weight: 1}}
	list[1].Issue("w")
	list[2].Issue("p")
	g = newGateway(Options{})
	g.forwarder = new(forwarder)
	g.tenants.adopt(list)
	return g, g.tenants.all[1], g.tenants.all[2]
}

// A turn has time for 200 small queries, and web sends 100. Partner's flood of three times as much must get just the rest.
func TestTheTenantOverItsShareOfCPUIsShed(t *testing.T) {
	const turns, readToRefuse = 2000, 4 << 10
	for name, flood := range map[string]struct{ queries, bytes int64 }{"many small": {300, 0}, "a few large": {10, 475_000}} {
		g, web, partner := withTenants()
		g.state.Store(&State{Deadline: usualDeadline})
		c := &conn{front: &front{g: g, gate: hostgate.New()}, listener: new(listener), http1: true}
		each, now := c.front.gate.TurnLength()/200, time.Duration(0)
		offer := func(owner *tenant, queries, bytes int64) (work hostgate.Work) {
			for range queries {
				if read := min(bytes, readToRefuse); c.sheds(owner, read, 0) {
					work += hostgate.Refusal(read)
				} else {
					c.charge(owner, bytes, 0, usualDeadline)
					work += hostgate.Query(bytes, 0)
				}
			}
			now += time.Duration(work * hostgate.Work(each))
			return work
		}
		var partners hostgate.Work
		for turn := range 2 * turns {
			if turn == turns { // the gate has measured the loop by now
				partners = 0
			}
			partners += offer(partner, flood.queries, flood.bytes)
			offer(web, 100, 0)
			c.front.gate.Review(now, now)
			g.gate.Review(now, 0)
		}
		if inATurn := float64(partners) / turns; web.refused.Load() != 0 || math.Abs(inATurn-100) > 3 {
			t.Errorf("with %s queries, web has %d shed, and partner takes the time of %.1f in a turn", name, web.refused.Load(), inATurn)
		}
	}
}

func TestOneTenantCannotTakeAllTheMemoryOrConnections(t *testing.T) {
	g, web, partner := withTenants()
	l := &listener{limit: 100, g: newGateway(Options{})}
	var meters []meter
	for name, take := range map[string]func(*tenant) bool{
		"queries": func(owner *tenant) bool {
			m, f := g.newMeter(account{owner, new(sender)})
			meters = append(meters, m)
			return f == nil
		},
		"bytes": func(owner *tenant) bool {
			return (&meter{gateway: g, account: account{owner, new(sender)}}).take(1 << 20)
		},
		"connections": func(owner *tenant) bool {
			c := &conn{socket: noSocket{}, listener: l}
			c.open.Add(1) // an idle one would make way
			return l.add(c) && c.bind(owner) == nil
		},
	} {
		taken := 0
		for take(partner) {
			taken++
		}
		if taken < 75 || !take(web) {
			t.Errorf("after partner took %d %s, web got none", taken, name)
		}
		for i := range meters {
			meters[i].release()
		}
	}
}

// The first configuration may revoke any token, the default one too, and the cell can have it a moment before the gateway does.
func TestNobodyIsAdmittedBeforeTheFirstConfiguration(t *testing.T) {
	g, c := &Gateway{health: health.NewServer()}, &conn{listener: new(listener), sender: new(sender)}
	g.publish(State{})
	if who := g.identify(c, ""); who.denied == nil || who.denied.kind != unavailable {
		t.Errorf("before it, a caller with no tenant's token is denied with %v", who.denied)
	}
	g.publish(State{Deadline: time.Second, Tenants: new(config.Tenants)})
	if who := g.identify(c, ""); who.denied != nil {
		t.Errorf("after it, the caller is denied with %v", who.denied)
	}
}
