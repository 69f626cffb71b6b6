package registrar

import (
	"testing"
	"time"
)

// expectKeptFor checks that no one else wins key 7 for that long.
func (c *cluster) expectKeptFor(length time.Duration) {
	c.t.Helper()
	for end := c.Now() + length; c.Now() < end; c.RunFor(100 * ms) {
		c.expect(1, 7, Duplicate, ms)
	}
}

func TestASilentServersKeysAreKeptUntilItIsHeardAgain(t *testing.T) {
	for _, stopsAfter := range []time.Duration{0, Window} {
		for _, silence := range []time.Duration{Keep - Window - 200*ms, Keep, 100 * time.Second} {
			c := newCluster(t, 1, 3, 2)
			c.reservers[0].Guard()
			c.expect(0, 7, Won, ms)
			c.RunFor(stopsAfter)
			c.nodes[0].Pause()
			c.expectKeptFor(silence)
			c.nodes[0].Resume()
			c.expectKeptFor(dropWithin)
			c.RunFor(Keep + stoppedAfter)
			c.expect(1, 7, Won, ms)
		}
	}
}

func TestASilentServersKeysAreNotKeptForGood(t *testing.T) {
	c := newCluster(t, 1, 3, 2)
	c.reservers[0].Guard()
	c.expect(0, 7, Won, ms)
	c.nodes[0].Pause()
	c.expectKeptFor(LongestSilence)
	c.RunFor(Keep + time.Second)
	c.expect(1, 7, Won, ms)
}

func TestADeadServersKeysExpireAsUsual(t *testing.T) {
	c := newCluster(t, 1, 3, 2)
	c.reservers[0].Guard()
	c.expect(0, 7, Won, ms)
	c.nodes[0].Kill()
	c.RunFor(Keep + tickLength)
	c.expect(1, 7, Won, ms)
}

func TestASilentServerKeepsNoKeyOfAnothers(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.reservers[0].Guard()
	c.expect(0, 6, Won, ms)
	c.expect(2, 7, Won, ms)
	c.expect(0, 8, Won, ms)
	c.nodes[0].Pause()
	c.RunFor(Keep + tickLength)
	c.expect(1, 7, Won, ms)
	c.expect(1, 8, Duplicate, ms)
}

// lent wins key 7 at the first reserver, and lends it to a proxy that is then silent.
func (c *cluster) lent() *Borrower {
	b, sent := c.reservers[0].Borrower(1), c.nodes[0].Now()
	c.expect(0, 7, Won, ms)
	c.reservers[0].Lend(b, Key{Hash: 7}, uint32(len(c.reservations)-1), sent+Window)
	return b
}

// hearFor keeps a proxy alive for that long.
func (c *cluster) hearFor(b *Borrower, length time.Duration) {
	for end := c.Now() + length; c.Now() < end; c.RunFor(100 * ms) {
		b.Heard(c.nodes[0].Now())
	}
}

func TestASilentProxysKeysAreKeptUntilItConnectsAgain(t *testing.T) {
	c := newCluster(t, 1, 3, 2)
	b := c.lent()
	c.hearFor(b, Window)
	b.Closed(false)
	c.expectKeptFor(time.Minute)
	c.hearFor(c.reservers[0].Borrower(1), Keep+2*time.Second)
	c.expect(1, 7, Won, ms)
}

func TestASilentProxysKeysOutlastTheirLenderButAreNotKeptForGood(t *testing.T) {
	c := newCluster(t, 1, 3, 2)
	c.lent()
	c.expectKeptFor(Keep)
	c.nodes[0].Kill()
	c.expectKeptFor(LongestSilence - Keep)
	c.RunFor(Keep + time.Second)
	c.expect(1, 7, Won, ms)
}

func TestTheKeysOfAProxyThatRunsOrHasDiedExpireAsUsual(t *testing.T) {
	for _, dies := range []bool{false, true} {
		c := newCluster(t, 1, 3, 2)
		if b := c.lent(); dies {
			b.Closed(true)
			c.RunFor(Keep + tickLength)
		} else {
			c.hearFor(b, Keep+tickLength)
		}
		if c.expect(1, 7, Won, ms); c.reservers[0].loans.count != 0 {
			t.Error("the loan is still remembered")
		}
	}
}
