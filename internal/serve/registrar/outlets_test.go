package registrar

import (
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/lifetime"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/lab/long"
)

// outwait lets every key expire that isn't anchored.
func (c *cluster) outwait() {
	c.RunFor(Keep + time.Minute)
	c.busy()
}

// proveEnded lets a reserver's keys expire, as they would if its process had been restarted.
func (c *cluster) proveEnded(who int) {
	for _, s := range c.servers {
		s.outlets.end(s.outlets.get(c.reservers[who].run))
	}
}

// answer has a gateway win a key for a stock caller.
func (c *cluster) answer(who int, key uint64) {
	c.t.Helper()
	if v := c.stockVerdict(who, key, 0); v != Won {
		c.t.Fatalf("key %d is %v", key, v)
	}
}

// joinIn starts a reserver in a slot.
func (c *cluster) joinIn(name string, slot lifetime.Slot) int {
	who := c.joinAs(name)
	c.reservers[who].slot = slot
	c.nodes[who].Post(c.reservers[who].greetAll)
	c.RunFor(time.Second)
	return who
}

// wordAs returns what the leader saves of a 'release-ids' that is given now.
func (c *cluster) wordAs(number uint64) config.Handover {
	h := config.Handover{Number: number, Released: number, ReleasedBy: map[uint64]time.Duration{}}
	for _, s := range c.running() {
		h.ReleasedBy[s.run] = s.env.Now() - s.started
	}
	return h
}

func (c *cluster) giveWord() {
	number := c.servers[0].briefing.lineup.Number + 1
	c.tell(config.Lineup{Addrs: c.addrs, Handover: c.wordAs(number)})
}

func (c *cluster) expectKept(want int) {
	c.t.Helper()
	for i, s := range c.servers {
		if got := s.outlets.kept().IDs; got != want || s.keys.countAnchors() != want {
			c.t.Fatalf("registrar %d keeps %d IDs and has %d anchors, want %d", i, got, s.keys.countAnchors(), want)
		}
	}
}

// pausedWithAnAnswer returns a cluster whose first reserver has won key 7, and has been paused for a while.
func pausedWithAnAnswer(t *testing.T) *cluster {
	long.Unraced(t)
	t.Parallel()
	c := newDiskCluster(t, 1, 3, 2)
	c.answer(0, 6)
	c.RunFor(2*settleSpan + time.Second)
	c.answer(0, 7)
	c.nodes[0].Pause()
	c.RunFor(Window + time.Second)
	return c
}

func TestASilentGatewaysIDsAreKeptUntilItIsHeard(t *testing.T) {
	c := pausedWithAnAnswer(t)
	c.outwait()
	c.outwait()
	c.expect(1, 7, Duplicate, ms)
	c.expect(1, 6, Won, ms) // whose answer can't have been on its way
	c.nodes[0].Resume()
	c.RunFor(2 * settleSpan)
	c.expect(1, 7, Duplicate, ms)
	c.outwait()
	c.expect(1, 7, Won, ms)
}

func TestASilentGatewaysIDsOutlastChangesOfEveryRegistrar(t *testing.T) {
	for name, change := range map[string]func(*cluster){
		"they restart together": (*cluster).restartAll,
		"each in turn loses its disk": func(c *cluster) {
			for i := range c.disks {
				c.disks[i] = new(fakeDisk)
			}
			c.roll()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := pausedWithAnAnswer(t)
			for range 2 {
				change(c)
				c.outwait()
			}
			c.expect(1, 7, Duplicate, ms)
		})
	}
}

func TestASilentGatewaysIDsAreKeptThoughEveryRegistrarStopsAsItIsPaused(t *testing.T) {
	long.Unraced(t)
	for name, crashes := range map[string]int{"once": 1, "again before it has anchored them": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newDiskCluster(t, 1, 3, 2)
			c.answer(0, 6)
			c.RunFor(settleSpan + time.Second)
			c.answer(0, 7)
			c.answer(1, 8)
			c.nodes[0].Pause()
			for range crashes {
				for i := range c.registrars {
					c.restart(i)
				}
				c.RunFor(2 * time.Second)
			}
			c.outwait()
			c.expect(1, 7, Duplicate, ms)
			c.expect(1, 6, Won, ms) // whose answer can't have been on its way
			c.expect(1, 8, Won, ms) // whose gateway was heard
			c.nodes[0].Resume()
			c.RunFor(3 * settleSpan)
			c.outwait()
			c.expect(1, 7, Won, ms)
		})
	}
}

func TestASilentGatewaysIDsAreKeptThoughItsConnectionsAreReset(t *testing.T) {
	long.Unraced(t)
	t.Parallel()
	c := newDiskCluster(t, 1, 3, 2)
	c.answer(0, 7)
	c.nodes[0].Pause()
	for _, s := range c.servers {
		n := s.sessions[slices.IndexFunc(s.sessions, func(n *session) bool { return n.run == c.reservers[0].run })]
		s.env.Post(func() { n.conn.Close(); n.Closed(n.conn, nil) })
	}
	c.outwait()
	c.expect(1, 7, Duplicate, ms)
}

// The third registrar never had the key, and the first copies it from the second while that still hears the gateway.
func TestASilentGatewaysIDsAreKeptByARegistrarThatCopiedThemBeforeTheSilence(t *testing.T) {
	long.Unraced(t)
	t.Parallel()
	c := newDiskCluster(t, 1, 3, 2)
	c.cut(1, c.nodes[0], c.registrars[2])
	c.answer(0, 7)
	c.disks[0] = new(fakeDisk)
	c.restart(0)
	c.RunFor(Window - time.Second)
	c.nodes[0].Pause()
	c.RunFor(time.Minute)
	c.registrars[1].Kill()
	c.outwait()
	if c.stockVerdict(1, 7, 0) == Won {
		t.Error("the key was won again")
	}
}

func TestASilentGatewaysIDsOutlastAnOutageOfEveryRegistrarThatIsLongerThanTheirMemory(t *testing.T) {
	c := pausedWithAnAnswer(t)
	for _, r := range c.registrars {
		r.Kill()
	}
	c.nodes[1].Pause()
	c.RunFor(2 * LongestMemory)
	c.nodes[1].Resume()
	c.restartAll()
	c.expect(1, 7, Duplicate, ms)
}

func TestASilentGatewaysIDsExpireOnTheOperatorsWord(t *testing.T) {
	c := pausedWithAnAnswer(t)
	c.RunFor(time.Minute)
	c.expectKept(1)
	c.giveWord()
	c.RunFor(time.Second)
	c.expectKept(0)
	c.restartAll() // whose disks must not bring the anchors back
	c.outwait()
	c.expect(1, 7, Won, ms)
}

func TestAWordThatComesLateReleasesNothingOfAGatewayThatWasHeardAfterIt(t *testing.T) {
	c := pausedWithAnAnswer(t)
	word := c.wordAs(1)
	for run := range word.ReleasedBy {
		word.ReleasedBy[run] = time.Second
	}
	c.setClocks(-time.Hour, c.registrars...) // by which it would seem new
	c.tell(config.Lineup{Addrs: c.addrs, Handover: word})
	c.RunFor(time.Minute)
	c.expectKept(1)
}

func TestAGatewaysIDsAreKeptUnlessItIsProvedToHaveEnded(t *testing.T) {
	first := lifetime.Slot{Lock: 1, Host: 10, Boot: 100, Claimed: 1}
	killAndStart := func(next lifetime.Slot) func(*cluster, int) {
		return func(c *cluster, who int) {
			c.nodes[who].Kill()
			c.RunFor(time.Minute)
			c.expectKept(1)
			c.restartAll() // which must still know whose the key is
			c.joinIn("next", next)
		}
	}
	stop := func(c *cluster, who int) { c.nodes[who].Post(c.reservers[who].Close) }
	for name, then := range map[string]struct {
		end  func(c *cluster, who int)
		kept int
	}{
		"it stops in good order": {stop, 0},
		"it stops while a registrar is down": {func(c *cluster, who int) {
			c.registrars[0].Kill()
			stop(c, who)
			c.RunFor(time.Second)
			c.start(0, false)
		}, 0},
		"it is restarted":      {killAndStart(lifetime.Slot{Lock: 1, Host: 10, Boot: 100, Claimed: 2}), 0},
		"its host is rebooted": {killAndStart(lifetime.Slot{Lock: 2, Host: 10, Boot: 101, Claimed: 2}), 0},
		"it had followed one whose clock was ahead": {func(c *cluster, who int) {
			before := c.joinIn("before", lifetime.Slot{Lock: 2, Host: 10, Boot: 99, Claimed: 2})
			c.nodes[before].Kill()
			c.answer(who, 8)
			c.nodes[who].Pause()
			c.RunFor(time.Minute)
			c.restartAll()
		}, 2},
		"another starts beside it":     {killAndStart(lifetime.Slot{Lock: 2, Host: 10, Boot: 100, Claimed: 2}), 1},
		"another starts on a new host": {killAndStart(lifetime.Slot{Lock: 2, Host: 11, Boot: 101, Claimed: 2}), 1},
	} {
		t.Run(name, func(t *testing.T) {
			c := newDiskCluster(t, 1, 3, 1)
			who := c.joinIn("first", first)
			c.answer(who, 7)
			then.end(c, who)
			c.RunFor(time.Minute)
			c.expectKept(then.kept)
		})
	}
}

func TestTheGoClientsIDsAreNotKept(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 1)
	c.expect(0, 7, Won, ms)
	c.nodes[0].Pause()
	c.RunFor(time.Minute)
	c.expectKept(0)
}

// proxyLink is a proxy's connection to one dispatcher, on which it pings until it is paused.
type proxyLink struct {
	Proxy
	c        *cluster
	who      int
	tenant   *config.Tenant
	isPaused bool
}

func (c *cluster) connectProxy(who int, run uint64, tenant *config.Tenant) *proxyLink {
	p, n := &proxyLink{c: c, who: who, tenant: tenant}, c.nodes[who]
	p.say(wire.Proxy{Run: run})
	n.Post(func() {
		node.Every(n, time.Second/2, func() {
			if !p.isPaused {
				c.reservers[who].HearProxy(&p.Proxy, n.Now())
			}
		})
	})
	c.RunFor(ms)
	return p
}

func (p *proxyLink) say(said wire.Proxy) {
	p.c.nodes[p.who].Post(func() { p.Hear(p.c.reservers[p.who], said, p.tenant) })
}

func (p *proxyLink) ask(key uint64) Verdict {
	r := Request{Key: Key{Hash: key}, Stock: true, Proxy: &p.Proxy}
	if p.tenant != nil {
		r.Sender = p.tenant.Sender()
	}
	a := p.c.request(p.who, r, 0, 100*ms)
	p.c.RunFor(2 * ms)
	return a.verdicts[0]
}

func TestASilentProxysIDsAreAlwaysKept(t *testing.T) {
	long.Unraced(t)
	for name, fault := range map[string]func(*cluster){
		"its dispatcher is killed before it notices": func(c *cluster) { c.nodes[0].Kill(); c.proveEnded(0) },
		"its dispatcher stops in good order":         func(c *cluster) { c.nodes[0].Post(c.reservers[0].Close) },
		"its dispatcher loses the registrars":        func(c *cluster) { c.cut(1, c.nodes[0], c.registrars...) },
		"the registrars restart":                     (*cluster).restartAll,
		"earlier ones have taken the room": func(c *cluster) {
			for _, s := range c.servers {
				s.keys.anchors += s.keys.capacity() / 2
			}
		},
		"another tenant's client says that it has ended": func(c *cluster) {
			c.connectProxy(1, 1, &config.Tenant{Name: "other"}).say(wire.Proxy{Run: 1, Ended: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newDiskCluster(t, 1, 3, 2)
			p := c.connectProxy(0, 1, nil)
			p.ask(6)
			c.RunFor(2 * settleSpan)
			p.ask(7)
			p.isPaused = true
			fault(c)
			c.outwait()
			c.expect(1, 7, Duplicate, ms)
			c.expect(1, 6, Won, ms) // whose answer can't have been on its way
		})
	}
}

func TestAKeyStaysAnchoredUntilEveryProxyThatAskedForItIsHeardByAnyDispatcher(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 2)
	for run := range uint64(2) {
		p := c.connectProxy(0, run, nil)
		p.isPaused = true
		r := Request{Key: Key{Hash: 7}, Stock: true, Proxy: &p.Proxy, SentAfter: c.nodes[0].Now(), By: c.nodes[0].Now() + 100*ms}
		c.nodes[0].Post(func() { c.reservers[0].ReserveForClient(r, false, func(Verdict) {}) })
	}
	c.RunFor(time.Second)
	c.nodes[0].Kill()
	for run, want := range []int{1, 0} {
		c.RunFor(time.Minute)
		c.connectProxy(1, uint64(run), nil)
		c.RunFor(time.Minute)
		c.expectKept(want)
	}
}

func TestATenantWhoseSilentProxiesTakeTheRoomIsRefusedAndNothingIsForgotten(t *testing.T) {
	c := newDiskCluster(t, 1, 1, 1)
	c.maxKeys = 8 * smallShard
	s := c.restart(0)
	c.RunFor(2 * LookBack)
	greedy, other := &config.Tenant{Name: "greedy", Salt: 1 << 33}, &config.Tenant{Name: "other", Salt: 2 << 33}
	s.quota.divide(shares{Version: 1, Of: map[uint32]float64{greedy.Sender(): 0.5, other.Sender(): 0.5}})
	p, kept := c.connectProxy(0, 1, greedy), c.maxKeys/anchorDivisor+1
	p.isPaused = true
	for key := range uint64(kept) {
		p.ask(key)
	}
	c.RunFor(time.Minute)
	c.expectKept(kept)
	next := c.connectProxy(0, 2, greedy)
	if own, others := next.ask(1<<20), c.connectProxy(0, 3, other).ask(1<<21); own != NoRoom || others != Won || !s.outlets.kept().Crowded {
		t.Errorf("its own next proxy gets %v, another tenant's gets %v, and the registrar says %+v", own, others, s.outlets.kept())
	}
	c.giveWord()
	c.RunFor(3 * time.Second)
	if v := next.ask(1 << 20); v != Won {
		t.Errorf("after the word, it gets %v", v)
	}
}

func (t *table) countAnchors() (anchors int) {
	for i := range t.shards {
		for _, e := range t.shards[i].slots {
			anchors += int(flag(e.holder().isAnchored()))
		}
	}
	return anchors
}

// The third registrar is cut off, so the gateway is silent only there. It is paused after the word has been given.
func TestAWordThatReachesACutOffRegistrarLateReleasesNothingAtTheOthers(t *testing.T) {
	for _, disksAreFull := range []bool{false, true} {
		c := newDiskCluster(t, 1, 3, 2)
		c.answer(0, 6)
		c.cut(1, c.registrars[2], slices.Concat(c.nodes, c.registrars[:2])...)
		c.RunFor(time.Minute)
		word := config.Lineup{Addrs: c.addrs, Handover: c.wordAs(1)}
		c.RunFor(time.Second)
		c.disks[0].isFull, c.disks[1].isFull = disksAreFull, disksAreFull
		c.answer(0, 7)
		c.nodes[0].Pause()
		c.disks[0].isFull, c.disks[1].isFull = false, false
		c.restart(0)
		c.restart(1)
		c.RunFor(2 * LookBack)
		c.tell(word)
		c.RunFor(time.Second)
		c.registrars[2].Heal(1)
		c.RunFor(time.Minute)
		if c.stockVerdict(1, 7, 0) == Won {
			t.Error("the key was won again")
		}
		for i, s := range c.servers[:2] {
			if kept := s.outlets.kept(); kept.IDs+kept.Awaited == 0 {
				t.Errorf("full: %v; registrar %d has released the gateway", disksAreFull, i)
			}
		}
	}
}

func TestARevokedTenantsSilentProxyCountsAgainstNoOtherTenant(t *testing.T) {
	c := newDiskCluster(t, 1, 1, 1)
	c.maxKeys = 8 * smallShard
	c.restartAll()
	revoked, usual := &config.Tenant{Name: "revoked", Salt: 1 << 33}, &config.Tenant{Name: config.DefaultTenant}
	p := c.connectProxy(0, 1, revoked)
	p.isPaused = true
	for key := range uint64(c.maxKeys/anchorDivisor + 1) {
		p.ask(key)
	}
	c.servers[0].quota.divide(shares{Version: 1, Of: map[uint32]float64{usual.Sender(): 1}})
	c.RunFor(time.Minute)
	if v := c.connectProxy(0, 2, usual).ask(1 << 20); v != Won {
		t.Errorf("the default tenant's proxy gets %v", v)
	}
}
