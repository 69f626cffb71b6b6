package registrar

import (
	"testing"
	"time"
)

// busy has the registrars drop their keys as soon as they may, as under heavy load.
func (c *cluster) busy() {
	for _, s := range c.servers {
		s.keys.idleLimit = 0
		for i := range s.keys.shards {
			if shard := &s.keys.shards[i]; len(shard.slots)+shard.old > 0 {
				s.keys.sweep(shard)
			}
		}
	}
}

// The answer leaves a stopped gateway as late as it can. The copy then waits out a partition unseen, and a full connection.
func TestBusyRegistrarsCoverEveryWaitInARow(t *testing.T) {
	for name, upset := range map[string]func(*cluster){"no restart": func(*cluster) {}, "a rolling restart": (*cluster).roll} {
		c := newCluster(t, 1, 3, 2)
		arrives := c.Now() + Window + LongestSilence + 22*time.Minute + MaxProvedAge
		c.winWithout(2)
		c.RunFor(10 * time.Minute)
		upset(c)
		c.Run(arrives)
		c.busy()
		if again, other := c.stockVerdict(1, 7, MaxProvedAge-time.Second), c.stockVerdict(1, 8, MaxProvedAge-time.Second); again != Used || other != Won {
			t.Errorf("%s: the copy is %v, and a new key as old is %v", name, again, other)
		}
	}
}

func TestACopyWhoseAgeIsSeenNeverWinsPastTheMemoryOrAfterALoss(t *testing.T) {
	for _, lost := range []int{0, 2, 3} {
		c := newCluster(t, 1, 3, 2)
		sent := c.Now() + Window
		c.winWithout(2)
		for i := range lost {
			c.restart(i)
		}
		for c.Run(sent); c.Now() < sent+Keep+10*time.Minute; c.RunFor(10 * time.Second) {
			c.busy()
			if c.stockVerdict(1, 7, c.Now()-sent) == Won {
				t.Fatalf("with %d restarted, it won after %v", lost, c.Now()-sent)
			}
		}
	}
}

// The first registrar has its recent keys back. The third never had the old key, and the reserver is cut off from the second.
func TestARegistrarThatHasOnlyItsRecentKeysCountsOnlyIfItIsNeeded(t *testing.T) {
	c := newCluster(t, 1, 3, 2)
	c.winWithout(2)
	for _, s := range c.servers[1:] {
		for key := range uint64(100_000) {
			s.keys.add(100 + key)
		}
	}
	c.RunFor(10 * time.Minute)
	s := c.restart(0)
	c.cut(2, c.nodes[1], c.registrars[1])
	for !s.recovery.whole() {
		c.RunFor(ms / 2)
	}
	s.recovery.stop() // as if the older keys took minutes
	c.RunFor(time.Second)
	if s.Voting() || c.verdictOn(7, 0) == Won {
		t.Error("it says that it votes, or the old key was won again")
	}
	c.registrars[1].Kill()
	c.RunFor(time.Second)
	c.expect(1, 8, Won, ms)
}

func TestABlankRegistrarDoesNotCountSoonAfterALoss(t *testing.T) {
	c := newCluster(t, 1, 3, 2)
	for i := range c.registrars {
		c.restart(i)
	}
	c.RunFor(2 * Recent)
	c.winWithout(2)
	c.restart(0)
	c.cut(2, c.nodes[1], c.registrars[1])
	for range 100 {
		if c.verdictOn(7, 0) == Won {
			t.Fatalf("the key was won again at %v", c.Now())
		}
	}
}

// A client wins the ID of a query that it has yet to upload, and renews it meanwhile.
func TestAQueryWhoseClientHoldsItsIDIsNoDuplicateAfterARollingRestart(t *testing.T) {
	c := newCluster(t, 1, 3, 2)
	n := c.nodes[1]
	for i := range 30 {
		c.At(c.Now()+time.Duration(i)*time.Second, func() {
			r := Request{Key: Key{Hash: 7}, SentAfter: n.Now(), By: n.Now() + time.Second}
			n.Post(func() { c.reservers[1].ReserveForClient(r, i > 0, func(Verdict) {}) })
		})
	}
	c.RunFor(time.Second)
	c.roll()
	c.expect(0, 7, Won, ms)
	c.expect(0, 7, Duplicate, ms)
}

func TestAMajorityThatHasLostItsMemoryHeedsTheSurvivor(t *testing.T) {
	c := newCluster(t, 1, 3, 2)
	c.expect(0, 7, Won, ms)
	c.restart(0)
	c.restart(1)
	c.cut(1, c.registrars[2], c.registrars[:2]...) // as if its copy took minutes
	c.RunFor(10 * time.Second)
	if again, other := c.verdictOn(7, LeastCover), c.verdictOn(8, LeastCover); again == Won || other != Won {
		t.Errorf("the key is %v, and a new one is %v", again, other)
	}
}

// A wrong wall clock makes a copy look new. So does a gateway whose wakings are too short to renew or drop its answer.
func TestACopyThatPassesForNewIsADuplicateForAllOfKeep(t *testing.T) {
	c := newCluster(t, 1, 3, 2)
	end := c.Now() + Keep
	c.stock().Answered()
	c.nodes[0].Pause()
	c.Run(end - time.Second)
	c.busy()
	c.expect(1, 7, Duplicate, ms)
}

func TestFreshVouchesForNothingFromBeforeTheFounding(t *testing.T) {
	c := newCluster(t, 1, 3, 0)
	for i := range c.registrars {
		c.restart(i).opts.MayBeFresh = true
	}
	c.RunFor(10 * ms)
	c.joinAs("first")
	c.reservers[0].UnusedAt(c.nodes[0].Now())
	c.RunFor(time.Second)
	if undated, earlier := c.stockVerdict(0, 7, LeastCover), c.stockVerdict(0, 8, 10*time.Second); undated != Won || earlier != Unknown {
		t.Errorf("a new request is %v, and one from before is %v", undated, earlier)
	}
}
