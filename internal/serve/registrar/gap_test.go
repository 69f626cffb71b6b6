package registrar

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"larkspur/internal/base/config"
	"larkspur/lab/long"
	"larkspur/lab/virtual"
)

// WallClock is the true time since the cluster's epoch, unless setClocks has moved it.
func (r resolver) WallClock() time.Duration {
	return r.cluster.epoch + r.Node.WallClock() + r.cluster.clocks[r.Self().Name]
}

// setClocks puts those nodes' wall clocks ahead of the true time by so much, also for their later runs.
func (c *cluster) setClocks(ahead time.Duration, nodes ...*virtual.Node) {
	for _, n := range nodes {
		c.clocks[n.Self().Name] = ahead
	}
}

// today is far enough from 1970 for any clock to be set back.
const today = 1000 * time.Hour

func newClusterToday(t failer, seed uint64, registrars, reservers int) *cluster {
	disks := make([]*fakeDisk, registrars)
	for i := range disks {
		disks[i] = new(fakeDisk)
	}
	c := newClusterAt(t, seed, disks, reservers, today)
	c.maxKeys = 1 << 20
	c.RunFor(2 * LookBack)
	return c
}

// gaps counts the sources of which a registrar has copied only the gap.
func (s *Server) gaps() int {
	return s.recovery.restart.count(func(o *source) bool { return o.copied && o.gap != noGap })
}

// In each case the first two registrars grant key 7, and the first restarts. It must then refuse the key until Keep is over, when the second is dead.
func TestOnlyAFolderThatProvesItselfShortensTheCopy(t *testing.T) {
	loseTail := func(c *cluster) {
		synced := c.disks[0].copy()
		c.winWithout(2)
		c.disks[0] = synced
	}
	win := func(c *cluster) {
		c.winWithout(2)
		c.RunFor(time.Minute)
	}
	for name, then := range map[string]struct {
		upset func(*cluster)
		gaps  int
	}{
		"a sound folder": {win, 2},
		"a lost tail":    {loseTail, 2},
		"a lost tail, and an outage in which the key grows old": {func(c *cluster) {
			loseTail(c)
			c.registrars[0].Kill()
			c.RunFor(recentKeys)
			c.ageKeys()
		}, 2},
		"a lost tail, and a run that ends before it copies": {func(c *cluster) {
			loseTail(c)
			c.restart(0)
			c.RunFor(copyAfter / 2)
		}, 2},
		"a source that has restarted": {func(c *cluster) {
			win(c)
			c.registrars[0].Kill()
			c.restart(2)
		}, 1},
		"a lost tail, and a clock that is set back": {func(c *cluster) {
			loseTail(c)
			c.registrars[0].Kill()
			c.RunFor(time.Minute)
			c.setClocks(-time.Minute, c.registrars[0])
		}, 2},
		"a clock that is set ahead as it is down": {func(c *cluster) {
			win(c)
			c.registrars[0].Kill()
			c.setClocks(20*time.Minute, c.registrars[0])
		}, 2},
		"a clock that was set ahead as it ran": {func(c *cluster) {
			win(c)
			c.setClocks(20*time.Minute, c.registrars[0])
			c.RunFor(time.Minute)
		}, 2},
		"a damaged block": {func(c *cluster) {
			win(c)
			file := c.disks[0].files[0]
			file[bytes.Index(file, appendCopied(nil, Key{Hash: 7}, plainKey, 0))]++
		}, 0},
		"a lost file": {func(c *cluster) {
			c.winWithout(2)
			c.disks[0].files = append(c.disks[0].files, nil)
			c.RunFor(time.Minute)
			c.disks[0].files = c.disks[0].files[1:]
		}, 0},
		"a run that took an old folder for whole": {func(c *cluster) {
			loseTail(c)
			c.disks[0].files = nil
			c.restart(0)
			c.RunFor(copyAfter / 2)
		}, 0},
		"another registrar's blocks": {func(c *cluster) {
			win(c)
			c.disks[0].files = c.disks[2].copy().files
		}, 0},
		"a later lineup": {func(c *cluster) {
			win(c)
			c.registrars[0].Kill()
			c.tell(config.Lineup{Addrs: c.addrs, Handover: config.Handover{Number: 5}})
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newClusterToday(t, 1, 3, 2)
			expiry := c.Now() + Keep
			then.upset(c)
			s := c.restart(0)
			c.RunUntil(Recent, s.Voting)
			if !s.Voting() || s.gaps() != then.gaps {
				t.Errorf("it has copied %d gaps, and votes: %v", s.gaps(), s.Voting())
			}
			c.registrars[1].Kill()
			c.Run(expiry - time.Second)
			c.busy()
			c.expect(1, 7, Used, ms)
			c.expect(1, 8, Won, ms)
		})
	}
}

func TestARollingRestartCopiesOnlyGapsAndStaysDeep(t *testing.T) {
	c := newClusterToday(t, 1, 3, 2)
	for i := range 6 {
		s := c.restart(i % 3)
		c.RunUntil(Recent, s.Voting)
		if s.gaps() != 2 || !s.recovery.deep() {
			t.Fatalf("restart %d has copied %d gaps, and remembers for %v", i, s.gaps(), s.recovery.remembers())
		}
	}
}

// The sources alone have the keys, so it has whichever they send.
func TestAGapHasNoKeyFromLongBeforeOrAfterIt(t *testing.T) {
	c := newClusterToday(t, 1, 3, 2)
	c.servers[1].keys.add(1)
	c.RunFor(2 * LookBack)
	c.registrars[0].Kill()
	c.servers[1].keys.add(2)
	c.disks[0].delay = 4 * LookBack
	s := c.restart(0)
	c.RunFor(2 * LookBack)
	c.servers[1].keys.add(3)
	c.RunUntil(Recent, s.Voting)
	for key, want := range map[uint64]bool{1: false, 2: true, 3: false} {
		if s.keys.has(Key{Hash: key}) != want {
			t.Errorf("it has key %d: %v", key, !want)
		}
	}
}

// winAtSome asks for a key, while the reserver can't reach one registrar.
func (c *cluster) winAtSome(who, missed int, r Request) Verdict {
	c.cut(1, c.nodes[who], c.registrars[missed])
	v := c.verdictFor(who, r)
	c.RunFor(Patience)
	c.nodes[who].Heal(1)
	c.RunFor(2 * time.Second)
	return v
}

// Registrars restart one at a time, so nothing is lost, whatever becomes of their folders and clocks.
func TestNoKeyWinsTwiceWithinKeepWhileRegistrarsRestartInTurn(t *testing.T) {
	long.Test(t)
	long.Unraced(t)
	t.Parallel()
	spans := rapid.SampledFrom([]time.Duration{0, 0, time.Second, 10 * time.Second, exactFor + 5*time.Second})
	rapid.Check(t, func(t *rapid.T) {
		c := newClusterToday(t, rapid.Uint64().Draw(t, "seed"), 3, 2)
		won, earlier := map[uint64]bool{}, []*fakeDisk{c.disks[0].copy(), c.disks[1].copy(), c.disks[2].copy()}
		ask := func(missed int, key uint64) {
			if v := c.winAtSome(missed%2, missed, Request{Key: Key{Hash: key}}); v == Won && won[key] {
				t.Fatalf("key %d has won again at %v", key, c.Now())
			} else if v == Won {
				won[key] = true
			}
		}
		for step := range uint64(5) {
			i := rapid.IntRange(0, 2).Draw(t, "who")
			if rapid.Bool().Draw(t, "synced") {
				earlier[i] = c.disks[i].copy()
			}
			ask(rapid.IntRange(0, 2).Draw(t, "missed"), step)
			switch rapid.IntRange(0, 5).Draw(t, "fault") {
			case 0:
				c.disks[i].files = earlier[i].copy().files
			case 1:
				c.disks[i].files = slices.Delete(c.disks[i].files, 0, 1)
			case 2:
				c.setClocks(rapid.SampledFrom([]time.Duration{0, -time.Minute, Keep}).Draw(t, "clock"), c.registrars[i])
				c.RunFor(spans.Draw(t, "after the step"))
			case 3:
				c.disks[i] = diskFaults["damaged"](c, c.disks[i])
			}
			c.registrars[i].Kill()
			c.RunFor(spans.Draw(t, "down"))
			c.busy()
			c.RunUntil(Recent, c.restart(i).Voting)
			c.busy()
		}
		for n := range 15 {
			ask(n%3, uint64(n/3))
		}
	})
}
