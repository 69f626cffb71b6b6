package registrar

import (
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/cut"
)

func TestTheWaitCountsFromTheStartHoweverLongTheOutage(t *testing.T) {
	for _, down := range []time.Duration{0, 4 * time.Second, 20 * time.Second} {
		c := newCluster(t, 1, 3, 1)
		c.expect(0, 7, Won, ms)
		for _, r := range c.registrars {
			r.Kill()
		}
		c.RunFor(down + ms)
		for i := range c.registrars {
			c.start(i, false)
		}
		want := c.Now() + LookBack
		c.RunUntil(2*Recent, c.reservers[0].Reachable)
		if c.Now() < want || c.Now() > want+2*heartbeatEvery {
			t.Errorf("after %v down, they vote at %v, want from %v", down, c.Now(), want)
		}
	}
}

// A stock request may have waited unseen. A restarted registrar counts for it as soon as it remembers a Window before that.
func TestAnOlderQueryWaitsForRegistrarsThatRememberLonger(t *testing.T) {
	for _, age := range []time.Duration{0, 1400 * ms, 2300 * ms, LeastCover, 50 * time.Second} {
		c := newCluster(t, 1, 3, 1)
		for i, r := range c.registrars {
			r.Kill()
			c.start(i, false)
		}
		want := c.Now() + max(LookBack, Window+age)
		for key := uint64(0); ; key++ {
			a := c.request(0, Request{Key: Key{Hash: key}}, age, 20*ms)
			c.RunFor(25 * ms)
			if a.verdicts[0] == Won || c.Now() > want+Recent {
				break
			}
		}
		if c.Now() < want || c.Now() > want+2*heartbeatEvery+age/driftDivisor {
			t.Errorf("a query that may be %v old first wins at %v, want from %v", age, c.Now(), want)
		}
	}
}

// To everyone else, this looks just like two registrars that were dead for the whole outage. It is why the wait after a
// restart can't be cut short on the word of the third registrar, or of the dispatchers that are left.
func TestAnOutageThatOthersSawProvesNothing(t *testing.T) {
	for _, outage := range []time.Duration{time.Second, Recent, 20 * time.Second} {
		c := newCluster(t, 1, 3, 2)
		hidden, other := c.nodes[0], c.nodes[1]
		hidden.Cut(cut.Rule{ID: 1, Peers: []node.Peer{c.registrars[2].Self()}})
		other.Cut(cut.Rule{ID: 1, Peers: []node.Peer{c.registrars[0].Self(), c.registrars[1].Self()}})
		c.RunFor(outage)
		won := c.Now()
		c.expect(0, 7, Won, ms)
		hidden.Kill()
		for i := range 2 {
			c.registrars[i].Kill()
			c.start(i, false)
		}
		other.Heal(1)
		for c.Now() <= won+Window {
			c.expect(1, 7, Unknown, ms)
		}
		c.RunFor(LookBack - Window + 2*heartbeatEvery)
		c.expect(1, 8, Won, ms)
	}
}

func TestAReserverThatWakesAfterALossAsksForNoLoadThatItWouldRefuse(t *testing.T) {
	c := newCluster(t, 1, 3, 2)
	c.nodes[1].Pause()
	c.restart(0)
	c.restart(2)
	c.RunFor(14 * time.Second)
	c.nodes[1].Resume()
	c.RunFor(ms)
	c.RunUntil(Window, c.reservers[1].Reachable)
	if v := c.verdictOn(7, LeastCover); v != Won || !c.reservers[1].Reachable() {
		t.Errorf("an undated query is %v", v)
	}
}
