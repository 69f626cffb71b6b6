package registrar

import (
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"

	"larkspur/internal/base/node"
)

// outage kills those registrars, and starts them again after that long.
func (c *cluster) outage(down time.Duration, which ...int) {
	for _, i := range which {
		c.registrars[i].Kill()
	}
	c.RunFor(down)
	for _, i := range which {
		c.start(i, false)
	}
}

func TestAShortOutageThatEveryReserverSawCountsTowardsTheWait(t *testing.T) {
	for down, want := range map[time.Duration]time.Duration{
		ms: Window + LeastCover, time.Second: Window + LeastCover - time.Second, 3 * time.Second: LookBack, 20 * time.Second: Window + LeastCover,
	} {
		c := newCluster(t, 1, 3, 2)
		c.RunFor(time.Second)
		c.outage(down, 1, 2)
		restarted := c.Now()
		for key := uint64(0); c.Now() < restarted+Recent; key++ {
			if c.stockVerdict(0, key, LeastCover) == Won {
				break
			}
		}
		if waited := c.Now() - restarted; waited < want || waited > want+4*heartbeatEvery {
			t.Errorf("after %v down, an undated request first wins %v later, want %v", down, waited, want)
		}
	}
}

// Two registrars seem dead to the first reservers, grant the key to a hidden one, and restart as it dies.
func TestNoRosterHidesAWinner(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		span := func(name string, most time.Duration) time.Duration {
			return most * time.Duration(rapid.IntRange(0, 8).Draw(t, name)) / 8
		}
		c := newCluster(t, rapid.Uint64().Draw(t, "seed"), 3, 2)
		c.RunFor(time.Second)
		isNewcomer := rapid.Bool().Draw(t, "it joins in the partition")
		if !isNewcomer {
			c.join(node.Peer{Role: node.Dispatcher, Name: "hidden"})
			c.RunFor(span("before the partition", 400*ms))
		}
		c.cut(1, c.nodes[0], c.registrars[1:]...)
		c.cut(1, c.nodes[1], c.registrars[1:]...)
		if isNewcomer {
			c.join(node.Peer{Role: node.Dispatcher, Name: "hidden"})
		}
		if rapid.Bool().Draw(t, "the survivor misses it") {
			c.RunFor(span("before that", 400*ms))
			c.cut(1, c.nodes[2], c.registrars[0])
		}
		c.RunFor(span("in the partition", 6*time.Second))
		first := c.Now()
		if c.stockVerdict(2, 7, 0) != Won {
			return
		}
		c.nodes[2].Kill()
		c.outage(ms, 1, 2)
		c.nodes[0].Heal(1)
		c.nodes[1].Heal(1)
		if rapid.Bool().Draw(t, "the survivor dies") {
			c.registrars[0].Kill()
		}
		for c.Now() < first+Window+LeastCover {
			if c.stockVerdict(0, 7, LeastCover) == Won {
				t.Fatalf("a copy won %v after the first attempt", c.Now()-first)
			}
		}
	})
}

func TestANewcomerWinsWithoutADeadRegistrar(t *testing.T) {
	for othersRun, within := range map[bool]time.Duration{true: 4 * heartbeatEvery, false: rosterStands + 2*heartbeatEvery} {
		t.Run(fmt.Sprint("others run: ", othersRun), func(t *testing.T) {
			c := newCluster(t, 1, 3, 1)
			c.registrars[0].Kill()
			c.RunFor(time.Second)
			if !othersRun {
				c.nodes[0].Kill()
			}
			c.join(node.Peer{Role: node.Dispatcher, Name: "newcomer"})
			c.RunFor(within)
			c.expect(1, 7, Won, ms)
		})
	}
}

func TestAnAnswersHoldOutlastsAQuickRestartOfAllOnlyIfEveryReserverSawIt(t *testing.T) {
	for _, otherRuns := range []bool{true, false} {
		c := newCluster(t, 1, 3, 2)
		c.RunFor(time.Second)
		h := c.stock()
		h.Answered()
		if !otherRuns {
			c.nodes[1].Pause()
		}
		c.outage(2*time.Second, 0, 1, 2)
		c.RunFor(time.Minute)
		if stands := h.Stands(c.nodes[0].Now()); stands != otherRuns {
			t.Errorf("the other reserver runs: %v, and the hold stands: %v", otherRuns, stands)
		}
	}
}

// The gateway's own clock shows one quick restart. The other reserver has seen a run between, which granted the key again.
func TestAnAnswersHoldIsNotRenewedAfterTwoRestartsInItsSleep(t *testing.T) {
	c := newCluster(t, 1, 3, 2)
	c.RunFor(time.Second)
	h := c.stock()
	h.Answered()
	asleep := c.Now()
	c.nodes[0].Pause()
	c.outage(ms, 0, 1, 2)
	c.RunFor(10 * time.Second)
	c.expect(1, 7, Won, ms)
	c.At(c.Now()+500*ms, func() { c.nodes[0].Wake(c.Now() - asleep) })
	c.outage(time.Second, 0, 1, 2)
	c.RunFor(Window)
	if h.Stands(c.nodes[0].Now()) {
		t.Error("the hold has been renewed")
	}
}

// Nobody in the sleeper's roster has seen the run between, in which the dispatcher that replaced it won the key.
func TestAnAnswersHoldIsNotRenewedAfterARunThatItsWholeRosterMissed(t *testing.T) {
	c := newCluster(t, 1, 3, 1)
	c.RunFor(time.Second)
	h := c.stock()
	h.Answered()
	asleep := c.Now()
	c.nodes[0].Pause()
	c.outage(ms, 0, 1, 2)
	c.join(node.Peer{Role: node.Dispatcher, Name: "replacement"})
	c.RunFor(10 * time.Second)
	c.expect(1, 7, Won, ms)
	c.At(c.Now()+500*ms, func() { c.nodes[0].Wake(c.Now() - asleep) })
	c.outage(time.Second, 0, 1, 2)
	c.RunFor(Window)
	if h.Stands(c.nodes[0].Now()) {
		t.Error("the hold has been renewed")
	}
}
