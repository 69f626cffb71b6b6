package registrar

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/config"
)

// giveIdentities does what the leader does at a founding, or on the operator's word: it saves in the lineup the identities that the
// registrars now ask for. It returns that lineup.
func (c *cluster) giveIdentities(first bool) (saved config.Lineup) {
	saved.Addrs = c.addrs
	for _, s := range c.running() {
		if asked := s.tenure.candidate; asked.ID != 0 {
			asked.First, asked.AfterLoss = first, len(c.running()) < len(c.addrs)
			saved.Founded, saved.Identities = s.briefing.lineup.Founded, append(saved.Identities, asked)
		}
	}
	c.tell(saved)
	return saved
}

// lead does what a leader does at all times: it saves the identities that the registrars in its reach show, and passes them back to those.
func (c *cluster) lead(saved map[uint64]config.Handover) {
	c.At(c.Now()+time.Second, func() {
		for _, s := range c.led() {
			i, cluster := s.identityToSave(), s.briefing.lineup.Founded
			if i.IsNewsAfter(saved[cluster].IdentityAt(i.Addr)) {
				others := slices.DeleteFunc(slices.Clone(saved[cluster].Identities), func(o config.Identity) bool { return o.Addr == i.Addr })
				saved[cluster] = config.Handover{Identities: append(others, i)}
			}
		}
		for _, s := range c.led() {
			s.env.Post(func() {
				if lineup := s.briefing.lineup; s.briefing.addr != "" {
					lineup.Identities = saved[lineup.Founded].Identities
					s.learn(lineup, s.briefing.addr)
					s.hearLeader(&Inquiry{Lineup: lineup, Brief: true})
				}
			})
		}
		c.lead(saved)
	})
}

func nobody() []*Server { return nil }

// running returns the live registrars to which the addresses now lead.
func (c *cluster) running() []*Server {
	return slices.DeleteFunc(slices.Concat(c.replacements, c.servers[len(c.replacements):]), func(s *Server) bool { return !s.env.(resolver).Alive() })
}

// tell passes a lineup to those of them that serve its cluster.
func (c *cluster) tell(lineup config.Lineup) {
	for _, s := range c.running() {
		if s.briefing.addr != "" && s.briefing.lineup.Founded == lineup.Founded {
			s.env.Post(func() { s.learn(lineup, s.briefing.addr) })
		}
	}
	c.RunFor(ms)
}

func (c *cluster) found() {
	c.RunFor(time.Second)
	c.giveIdentities(true)
}

// stop ends a registrar in good order.
func (c *cluster) stop(i int) {
	c.registrars[i].Kill()
	c.servers[i].Ended()
}

func (c *cluster) expectWait(length time.Duration) {
	c.t.Helper()
	for end := c.Now() + length; c.Now() < end; c.RunFor(time.Second) {
		c.expect(0, 99, Unknown, 100*ms)
	}
}

func TestAReplacedMajorityNeverServesBesideTheOldOne(t *testing.T) {
	for name, tc := range map[string]struct {
		registrars, replaced int
		snapshot             bool
	}{
		"one of one":                      {1, 1, false},
		"two of three":                    {3, 2, false},
		"all three":                       {3, 3, false},
		"three of five":                   {5, 3, false},
		"a fresh snapshot":                {3, 1, true},
		"a fresh snapshot and a new disk": {3, 2, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newDiskCluster(t, 1, tc.registrars, 1)
			c.RunFor(time.Second)
			disk := new(fakeDisk)
			if tc.snapshot {
				disk = c.disks[0].copy()
				disk.host = "another"
			}
			heal := c.replaceBehindAPartition(max(majorityOf(tc.registrars), tc.replaced), tc.replaced, disk)
			if won := c.race(0, 1, 2*forgetAfter); won[0] == 0 {
				t.Error("the old majority doesn't serve")
			}
			heal()
			c.race(0, 1, 20*time.Second)
			for _, old := range c.registrars[:tc.replaced] {
				old.Kill()
			}
			c.giveIdentities(false)
			c.RunFor(2 * LookBack)
			c.expect(0, 7, Won, ms)
			c.expect(1, 7, Duplicate, ms)
		})
	}
}

// Neither has met the third when they meet each other, and no dispatcher tells them of the processes before them.
func TestTwoBlankRegistrarsThatMeetFirstTakeNoIdentity(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 0)
	c.joinAs("first")
	c.RunFor(time.Second)
	c.nodes[0].Kill()
	c.registrars[2].Pause()
	c.disks[0], c.disks[1] = new(fakeDisk), new(fakeDisk)
	c.restart(0)
	c.restart(1)
	second := c.joinAs("second")
	c.RunFor(time.Minute)
	c.expect(second, 7, Unknown, 100*ms)
}

func TestMostRegistrarsWithNewIdentitiesServeOnlyOnTheOperatorsWord(t *testing.T) {
	for name, fault := range map[string]func(*cluster){
		"two disks are lost": func(c *cluster) {
			c.disks[0], c.disks[1] = new(fakeDisk), new(fakeDisk)
			c.restart(1)
		},
		"two disks move after a crash": func(c *cluster) {
			c.disks[0].host, c.disks[1].host = "another", "another"
			c.restart(1)
		},
		"one disk is lost while another registrar is dead": func(c *cluster) {
			c.registrars[1].Kill()
			c.disks[0] = new(fakeDisk)
		},
		"one disk moves after a crash while another registrar is dead": func(c *cluster) {
			c.registrars[1].Kill()
			c.disks[0].host = "another"
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newDiskCluster(t, 1, 3, 2)
			c.RunFor(time.Second)
			c.expect(0, 7, Won, ms)
			fault(c)
			c.restart(0)
			c.expectWait(2 * LookBack)
			word := c.giveIdentities(false)
			c.expectWait(Window) // the old processes may have granted keys until the word
			c.RunFor(2 * time.Second)
			c.expect(0, 8, Won, ms)
			if c.verdictOn(7, 0) == Won {
				t.Error("a key that the survivor has was won again")
			}

			// The same word does nothing for the next replacements.
			c.disks[0], c.disks[1] = new(fakeDisk), new(fakeDisk)
			c.restart(1)
			s := c.restart(0)
			c.RunFor(time.Second)
			c.tell(word)
			c.expectWait(2 * LookBack)
			if why := s.Obstacle(); !strings.Contains(why, "members forget") {
				t.Errorf("it says %q", why)
			}
		})
	}
}

func TestRestartsOrderlyMovesAndReplacedMinoritiesNeedNoWord(t *testing.T) {
	for name, fault := range map[string]func(*cluster){
		"one restarts as another dies with a dispatcher": func(c *cluster) {
			c.registrars[1].Kill()
			c.nodes[1].Kill()
			c.restart(0)
		},
		"all are stopped and moved, twice": func(c *cluster) {
			for _, host := range []string{"second", "third"} {
				for i := range c.disks {
					c.stop(i)
					c.disks[i].host = host
				}
				c.restartAll()
			}
		},
		"one is stopped and copied to another host while another is frozen": func(c *cluster) {
			c.registrars[1].Pause()
			c.stop(0)
			c.disks[0] = c.disks[0].copy()
			c.disks[0].host, c.disks[0].isCopy = "another", true
			c.restart(0)
		},
		"each in turn is stopped and moved, with no leader": func(c *cluster) {
			c.led = nobody
			for i := range c.disks {
				c.stop(i)
				c.disks[i].host = "another"
				c.RunUntil(time.Minute, c.restart(i).Voting)
			}
		},
		"all are stopped, and crash before a leader has recorded their starts": func(c *cluster) {
			for i := range c.disks {
				c.stop(i)
			}
			c.led = nobody
			c.restartAll()
			c.restartAll()
			c.led = c.running
		},
		"each in turn loses its disk": func(c *cluster) {
			for i := range c.disks {
				c.disks[i] = new(fakeDisk)
				c.RunUntil(time.Minute, c.restart(i).Voting)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newDiskCluster(t, 1, 3, 2)
			c.RunFor(time.Second)
			c.expect(0, 7, Won, ms)
			fault(c)
			c.RunFor(LookBack + time.Second)
			c.expect(0, 7, Duplicate, ms)
			c.expect(0, 8, Won, ms)
		})
	}
}

// The peer that could tell from the time restarts too, so only the count of starts in its folder shows it.
func TestACopyFromAnOrderlyStopIsNoRestartOnceTheFolderHasRunAgain(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 1)
	c.RunFor(time.Second)
	c.led = nobody
	c.stop(0)
	left := c.disks[0].copy()
	left.host = "another"
	c.RunUntil(time.Minute, c.restart(0).Voting)
	c.registrars[2].Kill()
	c.replaceBehindAPartition(2, 1, left)
	c.restart(2)
	if won := c.race(0, 1, 20*time.Second); won[0] == 0 {
		t.Error("the old majority doesn't serve")
	}
}

// The side with the leader serves, unless the leader has heard of the other start first.
func TestTwoCopiesOfAStoppedFolderMakeNoSecondMajority(t *testing.T) {
	for _, copied := range []int{1, 2} {
		for _, leads := range []string{"neither", "the original", "the copy", "the original and then the copy", "the copy and then the original"} {
			c := newDiskCluster(t, 1, 3, 1)
			c.RunFor(time.Second)
			var copies []*fakeDisk
			for i := range copied {
				c.stop(i)
				copies = append(copies, c.disks[i].copy())
				copies[i].isCopy = true
			}
			c.replaceBehindAPartition(2, copied, copies...)
			for i := range copied {
				c.restart(i)
				c.cut(1, c.registrars[i], c.registrars[2], c.nodes[1])
				for _, addr := range c.addrs[:copied] {
					c.point(addr, addr, c.addrs[i])
				}
			}
			sides := map[string][]*Server{"the original": c.servers[:2], "the copy": append(c.replacements, c.servers[2])}
			var led []*Server
			c.led = func() []*Server { return led }
			var won [2]int
			for side := range strings.SplitSeq(leads, " and then ") {
				led = sides[side]
				more := c.race(0, 1, 15*time.Second)
				won[0], won[1] = won[0]+more[0], won[1]+more[1]
			}
			if (won[0] > 0) != strings.HasPrefix(leads, "the original") || (won[1] > 0) != strings.HasPrefix(leads, "the copy") {
				t.Errorf("%d copied, and the leader reaches %s: the sides win %v", copied, leads, won)
			}
		}
	}
}

// No peer is left that remembers their successors.
func TestOldFoldersThatReturnTogetherAreFoundOutByTheLineup(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 1)
	c.RunFor(time.Second)
	old, saved := []*fakeDisk{c.disks[0], c.disks[1], c.disks[2]}, config.Lineup{Addrs: c.addrs}
	for i := range c.disks {
		c.disks[i] = new(fakeDisk)
		s := c.restart(i)
		c.RunUntil(time.Minute, s.Voting)
		saved.Identities = append(saved.Identities, s.tenure.held)
	}
	c.disks = old
	c.restartAll()
	c.tell(saved)
	c.expectWait(2 * LookBack)
}

// The release before wrote no generations, and no mark of an orderly stop.
func TestFoldersOfTheLastReleaseAreRestarts(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 1)
	c.led = nobody
	c.RunFor(time.Second)
	c.expect(0, 7, Won, ms)
	for i, d := range c.disks {
		c.registrars[i].Kill()
		d.host = "shop/1f/"
		d.identity = fmt.Appendf(nil, `{"id":%d,"addr":"registrar-%d","host":"shop/1f/","peers":{"registrar-%d":%d,"registrar-%d":%d}}`,
			10+i, i, (i+1)%3, 10+(i+1)%3, (i+2)%3, 10+(i+2)%3)
	}
	c.restartAll()
	c.expect(0, 7, Duplicate, ms)
	c.expect(0, 8, Won, ms)
}

// The replacements never hear of the old processes' last grants, so after the word they act as if they had only just started.
func TestReplacementsThatHaveWaitedVouchForNothingFromThatTime(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 1)
	c.RunFor(time.Second)
	heal := c.replaceBehindAPartition(2, 2)
	c.RunFor(time.Minute)
	sent := c.Now()
	c.expect(0, 7, Won, ms)
	c.registrars[0].Kill()
	c.registrars[1].Kill()
	heal()
	c.giveIdentities(false)
	for range 100 {
		again := c.request(1, Request{Key: Key{Hash: 7}}, c.Now()-sent, 100*ms)
		c.RunFor(150 * ms)
		if again.verdicts[0] == Won {
			t.Fatalf("a copy won the key again after %v", c.Now()-sent)
		}
	}
	c.expect(1, 8, Won, ms)
}

func TestARegistrarThatHasMovedStillWaitsAfterARestart(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 2)
	c.RunFor(time.Second)
	c.registrars[1].Pause()
	c.disks[0].host = "another"
	for range 2 {
		s := c.restart(0)
		c.expectWait(2 * LookBack)
		if why := s.Obstacle(); !strings.Contains(why, "members forget") {
			t.Fatalf("it says %q", why)
		}
	}
}

// The originals are restarted in turn, out of the leader's reach. The first copy is recorded by the leader and by a blank peer.
func TestCopiesFromARollingRestartMakeNoSecondMajority(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 1)
	c.RunFor(time.Second)
	c.led = nobody
	var copies []*fakeDisk
	for i := range 2 {
		c.stop(i)
		copies = append(copies, c.disks[i].copy())
		c.RunUntil(time.Minute, c.restart(i).Voting)
	}
	c.replaceBehindAPartition(3, 3, copies...)
	late := c.replacements[1].env.(resolver).Node
	late.Pause()
	c.led = func() []*Server { return c.replacements }
	c.RunFor(2 * LookBack)
	late.Resume()
	if won := c.race(0, 1, 30*time.Second); won[0] == 0 {
		t.Error("the originals don't serve")
	}
}
