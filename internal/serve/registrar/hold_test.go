package registrar

import (
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/cut"
	"larkspur/lab/virtual"
)

// held wins key 7 at the first reserver, and holds it.
func (c *cluster) held() *Hold {
	a := c.reserve(0, 7, 100*ms)
	a.keeps = true
	c.RunFor(150 * ms)
	if !a.hold.Stands(c.nodes[0].Now()) {
		c.t.Fatalf("got %v, and no hold", a.verdicts)
	}
	return &a.hold
}

func TestAHeldKeyHasNoOtherWinnerUntilItIsReleased(t *testing.T) {
	c := newCluster(t, 1, 3, 2)
	h := c.held()
	for range 30 { // longer than Recent
		c.RunFor(4 * time.Second)
		c.expect(1, 7, Duplicate, ms)
		if !h.Stands(c.nodes[0].Now()) {
			t.Fatalf("the hold has lapsed at %v", c.Now())
		}
	}
	h.Release()
	c.RunFor(LongestMemory - Window)
	c.expect(1, 7, Duplicate, ms)
	c.RunFor(Window + tickLength)
	c.expect(1, 7, Won, ms)
}

func TestAHoldOutlastsARestartOfEachRegistrarInTurn(t *testing.T) {
	c := newCluster(t, 1, 3, 2)
	h := c.held()
	for i, r := range c.registrars {
		r.Kill()
		c.start(i, false)
		c.RunFor(Window)
	}
	c.RunFor(Recent - Window + time.Second) // over Recent after the last restart, and still within longestHold
	c.expect(1, 7, Duplicate, ms)
	if !h.Stands(c.nodes[0].Now()) {
		t.Error("the hold has lapsed")
	}
}

// No clock shows the sleep: the first registrar shares the host, and the others restart once the repeat has been answered.
func TestAHoldIsNotRenewedByRegistrarsThatRestartedInItsSleep(t *testing.T) {
	const length = 2 * LongestMemory
	c := newCluster(t, 1, 3, 2)
	c.RunFor(3 * LongestMemory) // or their new clocks would be ahead of the old
	h := c.held()
	c.nodes[0].Pause()
	c.registrars[0].Pause()
	c.RunFor(LongestMemory + time.Second)
	c.expect(1, 7, Won, ms)
	for i := 1; i < 3; i++ {
		c.registrars[i].Kill()
		c.start(i, false)
	}
	c.RunFor(length - LongestMemory - time.Second - 150*ms)
	c.nodes[0].Wake(length)
	c.registrars[0].Wake(length)
	until := h.Until()
	c.RunFor(Recent)
	if h.Until() > until {
		t.Error("the hold has been renewed")
	}
}

func TestALapsedHoldNeverStandsAgain(t *testing.T) {
	for name, lose := range map[string]func(c *cluster) (back func()){
		"cut": func(c *cluster) func() {
			c.nodes[0].Cut(cut.Rule{ID: 1, Roles: []node.Role{node.Registrar}})
			return func() { c.nodes[0].Heal(1) }
		},
		"paused": func(c *cluster) func() { c.nodes[0].Pause(); return c.nodes[0].Resume },
		"suspended": func(c *cluster) func() {
			c.nodes[0].Pause()
			return func() { c.nodes[0].Wake(2*LongestMemory + Window) }
		},
	} {
		c := newCluster(t, 1, 3, 2)
		h := c.held()
		back, from := lose(c), c.Now()
		c.RunFor(LongestMemory + time.Second)
		c.expect(1, 7, Won, ms)
		c.Run(from + 2*LongestMemory + Window) // so the other winner is forgotten too
		back()
		for range 100 {
			c.RunFor(2 * heartbeatEvery)
			if h.Stands(c.nodes[0].Now()) {
				t.Fatalf("%s: it stands %v later", name, c.Now()-from)
			}
		}
	}
}

func TestARegistrarSkipsItsWaitOnlyIfItIsOlderThanTheClustersFirstGrant(t *testing.T) {
	c := newCluster(t, 1, 3, 0)
	restart := func() (servers []*Server) {
		for i, r := range c.registrars {
			r.Kill()
			c.registrars[i] = c.Start(r.Self())
			s, err := New(c.registrars[i], Options{Listen: c.addrs[i], MayBeFresh: true})
			if err != nil {
				t.Fatal(err)
			}
			servers = append(servers, s)
		}
		return servers
	}
	servers := restart()
	c.RunFor(10 * ms)
	c.join(node.Peer{Role: node.Dispatcher, Name: "first"})
	c.reservers[0].UnusedAt(c.nodes[0].Now())
	c.RunFor(400 * ms)
	c.expect(0, 7, Won, ms)
	if !servers[0].Voting() {
		t.Error("a new cluster's registrar doesn't say that it votes")
	}
	servers = restart()
	c.join(node.Peer{Role: node.Dispatcher, Name: "second"})
	c.RunFor(time.Second)
	c.expect(0, 7, Unknown, ms)
	c.expect(1, 7, Unknown, ms)
	if servers[0].Voting() {
		t.Error("a restarted registrar says that it votes")
	}
}

// The results of its queries wait in its sockets too, and would be sent on in its first turn.
func TestAHoldHasLapsedInTheFirstTurnAfterASleep(t *testing.T) {
	for length, want := range map[time.Duration]bool{2 * time.Second: true, 8 * time.Second: false, time.Minute: false} {
		c := newCluster(t, 1, 3, 1)
		h, n := c.held(), c.nodes[0]
		n.Pause()
		c.RunFor(length)
		var stands bool
		n.Post(func() { stands = h.Stands(n.Now()) })
		n.Wake(length)
		c.RunFor(Window)
		if stands != want || h.Stands(n.Now()) != want {
			t.Errorf("after %v it stands: %v at once, and %v later", length, stands, h.Stands(n.Now()))
		}
	}
}

// Nothing that the registrars sent meanwhile reaches it.
func TestAHoldIsConfirmedOnlyIfNoSleepHasOutlastedIt(t *testing.T) {
	for length, want := range map[time.Duration]bool{0: true, 2 * time.Second: true, 8 * time.Second: false, time.Minute: false} {
		for _, cutFor := range []time.Duration{0, time.Second} {
			c := newCluster(t, 1, 3, 1)
			h, n := c.held(), c.nodes[0]
			n.Cut(cut.Rule{ID: 1})
			n.Pause()
			c.RunFor(length)
			var got []bool
			n.Post(func() { h.Confirm(n.Now()+time.Minute, n.Now()+time.Minute, func(ok bool) { got = append(got, ok) }) })
			n.Wake(length)
			c.RunFor(cutFor)
			n.Heal(1)
			c.RunFor(Recent)
			if len(got) != 1 || got[0] != want {
				t.Errorf("after a sleep of %v and a cut of %v more, it is confirmed: %v", length, cutFor, got)
			}
		}
	}
}

// confirmed is held, and confirmed for half a minute.
func (c *cluster) confirmed() *Hold {
	h, n, confirmed := c.held(), c.nodes[0], false
	c.RunFor(time.Second) // so that its grant is later than the first
	n.Post(func() { h.Confirm(n.Now()+30*time.Second, n.Now()+time.Second, func(ok bool) { confirmed = ok }) })
	c.RunFor(10 * ms)
	if !confirmed {
		c.t.Fatalf("it isn't confirmed")
	}
	return h
}

func TestAConfirmedKeyOutlastsItsHolder(t *testing.T) {
	for _, pause := range []time.Duration{0, Recent + time.Second} {
		c := newCluster(t, 1, 3, 2)
		c.confirmed()
		c.nodes[0].Kill()
		for _, r := range c.registrars {
			r.Pause()
			c.At(c.Now()+pause, r.Resume)
		}
		c.RunFor(LongestMemory - 200*ms)
		c.expect(1, 7, Duplicate, ms)
		c.RunFor(time.Second)
		c.expect(1, 7, Won, ms)
	}
}

func TestAConfirmedKeyIsNotFreedByItsHoldsEndOrAnotherRenewal(t *testing.T) {
	c := newCluster(t, 1, 3, 2)
	h, n := c.confirmed(), c.nodes[0]
	n.Post(func() { h.Confirm(n.Now(), n.Now()+time.Second, func(bool) { h.Release() }) })
	c.RunFor(LongestMemory - 200*ms)
	c.expect(1, 7, Duplicate, ms)
	c.RunFor(2 * tickLength)
	c.expect(1, 7, Won, ms)
}

func TestAHoldThatLingersIsRenewedAtRegistrarsThatRestart(t *testing.T) {
	c := newCluster(t, 1, 3, 2)
	h := c.confirmed()
	h.Linger(func() bool { return true })
	h.Release()
	for _, r := range c.registrars {
		r.Kill()
	}
	c.RunFor(8 * time.Second)
	for i := range c.registrars {
		c.start(i, false)
	}
	c.RunFor(22*time.Second + Cover + MaxAge)
	c.expect(1, 7, Duplicate, ms)
}

// What is written to a host that is suspended may be lost, and TCP then holds up all that follows.
func TestAMajorityWritesNothingToAReserverThatIsAsleep(t *testing.T) {
	for _, registrars := range []int{1, 3, 5} {
		writes := func(stop func(*virtual.Node)) []uint64 {
			c, counts := newCluster(t, 1, registrars, 1), make([]uint64, registrars)
			stop(c.nodes[0])
			c.RunFor(10 * ms)
			for i, r := range c.registrars {
				counts[i] = r.Writes()
			}
			c.RunFor(Recent)
			for i, r := range c.registrars {
				counts[i] = r.Writes() - counts[i]
			}
			return counts
		}
		quiet, toEachOther := 0, writes((*virtual.Node).Kill)
		for i, count := range writes((*virtual.Node).Pause) {
			if count == toEachOther[i] {
				quiet++
			}
		}
		if quiet <= registrars/2 {
			t.Errorf("%d of %d wrote nothing", quiet, registrars)
		}
	}
}

// A gateway's pool hands a released Hold to any goroutine, so the verdict of its last renewal must not even look at it.
func TestARenewalLetsGoOfAHoldThatIsReleased(t *testing.T) {
	c := newCluster(t, 1, 3, 2)
	h, now := c.held(), c.nodes[0].Now()
	h.reserver.renewHold(h, now)
	first := h.renewal
	h.Confirm(now+time.Second, now+time.Second, func(bool) { t.Error("a released hold was confirmed") })
	second := h.renewal
	h.Release()
	if first.hold != nil || second.hold != nil {
		t.Error("a renewal still refers to it")
	}
	c.RunFor(2 * time.Second)
}
