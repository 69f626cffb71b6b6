package registrar

import (
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/lab/long"
)

// renew asks for some renewals of a key, as the proxy does itself, and returns how many were granted.
func (p *proxyLink) renew(key uint64, times int) (won int) {
	n := p.c.nodes[p.who]
	n.Post(func() {
		r := Request{Key: Key{Hash: key}, Stock: true, Proxy: &p.Proxy, Sender: p.tenant.Sender(), SentAfter: n.Now(), By: n.Now() + Patience}
		for range times {
			p.c.reservers[p.who].ReserveForClient(r, true, func(v Verdict) { won += int(flag(v == Won)) })
		}
	})
	p.c.RunFor(2 * heartbeatEvery)
	return won
}

func (s *Server) keysInTrails() (keys int) {
	for _, o := range s.outlets.all {
		for _, st := range o.trail {
			keys += len(st.keys)
		}
	}
	return keys
}

// withTwoTenants returns a cluster of one small registrar.
func withTwoTenants(t *testing.T) (c *cluster, greedy, other *config.Tenant) {
	c = newDiskCluster(t, 1, 1, 1)
	c.maxKeys = 8 * smallShard
	s := c.restart(0)
	c.RunFor(2 * LookBack)
	greedy, other = &config.Tenant{Name: "greedy", Salt: 1 << 33}, &config.Tenant{Name: "other", Salt: 2 << 33}
	for _, q := range []*quota{s.quota, s.asks} {
		q.divide(shares{Version: 1, Of: map[uint32]float64{greedy.Sender(): 0.5, other.Sender(): 0.5}})
	}
	return c, greedy, other
}

func TestAFloodOfRenewalsTakesBoundedMemoryAndDiskAndCostsOthersNothing(t *testing.T) {
	for _, pings := range []bool{false, true} {
		c, greedy, other := withTwoTenants(t)
		flooder, modest, s, began := c.connectProxy(0, 1, greedy), c.connectProxy(0, 2, other), c.servers[0], c.Now()
		flooder.isPaused = !pings
		won := 0
		for range 100 {
			won += flooder.renew(7, c.maxKeys/10)
			if modest.renew(8, 1) != 1 {
				t.Fatalf("at %v another tenant's renewal is refused", c.Now())
			}
		}
		allowed := int(s.asks.burst + s.asks.rate*(c.Now()-began).Seconds())
		files := c.disks[0].files
		if won > allowed || s.keysInTrails() > allowed || len(files[len(files)-1]) > 4*allowed*changeBytes {
			t.Errorf("%d were granted, trails have %d and the disk %d bytes, where %d are allowed", won, s.keysInTrails(), len(files[len(files)-1]), allowed)
		}
	}
}

func TestTheTrailsOfProxiesThatComeAndGoAreBounded(t *testing.T) {
	long.Unraced(t)
	c, greedy, other := withTwoTenants(t)
	for run := range uint64(200) {
		p := c.connectProxy(0, run, greedy)
		p.isPaused = true
		p.renew(7, 100)
		c.RunFor(lagsAfter / 2)
	}
	if s := c.servers[0]; s.keysInTrails() > c.maxKeys/3 || !s.outlets.kept().Crowded {
		t.Errorf("the trails have %d keys, and the registrar says %+v", s.keysInTrails(), s.outlets.kept())
	}
	if v := c.connectProxy(0, 1000, other).ask(8); v != Won {
		t.Errorf("another tenant's proxy gets %v", v)
	}
}

func TestALaggingProxysTrailDoesNotGrowWithItsDispatchersRenewals(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 1)
	p := c.connectProxy(0, 1, nil)
	p.isPaused = true
	a := c.request(0, Request{Key: Key{Hash: 7}, Stock: true, Proxy: &p.Proxy}, 0, 100*ms)
	a.keeps = true
	c.RunFor(lagsAfter + Window)
	had := c.servers[0].keysInTrails()
	c.RunFor(time.Minute)
	o := c.servers[0].outlets.get(p.id)
	if has := c.servers[0].keysInTrails(); has != had || c.Now()-o.trail[len(o.trail)-1].last > Window {
		t.Errorf("it has grown from %d keys to %d, and its last grant was at %v", had, has, o.trail[len(o.trail)-1].last)
	}
	c.nodes[0].Post(a.hold.Release)
	p.isPaused = false
	c.RunFor(3 * settleSpan)
	c.expectKept(0)
	if len(o.trail)+len(o.repeated) > 0 {
		t.Errorf("%d stretches and %d repeats are left", len(o.trail), len(o.repeated))
	}
}

func TestAKeyWhoseRenewalsAreRefusedStaysInTheTrail(t *testing.T) {
	c, greedy, _ := withTwoTenants(t)
	p, s := c.connectProxy(0, 1, greedy), c.servers[0]
	p.renew(7, 1)
	s.asks = newQuota(0, 0)
	for end := c.Now() + time.Minute; c.Now() < end; {
		p.renew(7, 1)
	}
	c.expectKept(1)
	c.RunFor(3 * settleSpan)
	c.expectKept(0)
}

// An earlier release may have left such a folder.
func TestATrailThatRepeatsOneKeyIsReadInLittleMemory(t *testing.T) {
	a := &archive{outlets: map[uint64]*storedOutlet{}}
	var changes []byte
	for range maxBatch {
		changes = appendChange(changes, Key{Hash: 7}, 2, 0)
	}
	for range 100 {
		a.restoreMark(Key{1, maxBatch}, markGrants, changes, &block{stamp: time.Second})
	}
	if room := cap(a.outlets[1].keys); room == 0 || room > 2*maxBatch {
		t.Errorf("it takes room for %d keys", room)
	}
}

func TestRefusedRenewalsHoldBackNoOtherKeysOfTheirProxy(t *testing.T) {
	c, greedy, _ := withTwoTenants(t)
	p, s := c.connectProxy(0, 1, greedy), c.servers[0]
	s.asks = newQuota(0, 0)
	for key := range uint64(600) {
		if v := p.ask(10 + key); v != Won {
			t.Fatalf("at %v a new key gets %v", c.Now(), v)
		}
		p.renew(key, 1) // one of 2 s ago
	}
	if kept := s.outlets.kept(); kept != (Kept{}) || s.keysInTrails() > 100 {
		t.Errorf("the trail has %d keys, and the registrar says %+v", s.keysInTrails(), kept)
	}
}
