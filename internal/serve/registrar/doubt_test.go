package registrar

import (
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/lifetime"
	"larkspur/lab/known"
)

var firstBoot = lifetime.Slot{Lock: 1, Host: 10, Boot: 100, Claimed: 1}

// afterAPowerCut returns a cluster whose second reserver won key 7, and was paused, as those registrars lost power. Their disks lack the
// key, and they have been started again.
func afterAPowerCut(t *testing.T, registrars ...int) *cluster {
	c := newDiskCluster(t, 1, 3, 1)
	gateway := c.joinIn("gateway", firstBoot)
	c.RunFor(time.Second)
	var synced []*fakeDisk
	for _, d := range c.disks {
		synced = append(synced, d.copy())
	}
	c.answer(gateway, 7)
	c.nodes[gateway].Pause()
	for _, i := range registrars {
		c.registrars[i].Kill()
		c.disks[i], synced[i].reboots = synced[i], 1
	}
	c.RunFor(time.Second)
	for _, i := range registrars {
		c.start(i, false)
	}
	return c
}

func TestAnIDThatIsLostWithThePowerIsNotWonWhileItsGatewayIsSilent(t *testing.T) {
	for name, change := range map[string]func(*cluster){
		"nothing else": func(*cluster) {},
		"they crash":   (*cluster).restartAll,
		"they are stopped in good order": func(c *cluster) {
			for i := range c.registrars {
				c.stop(i)
				c.start(i, false)
			}
		},
		"most are replaced, one at a time": func(c *cluster) {
			for i := range 2 {
				c.disks[i] = new(fakeDisk)
				c.restart(i)
				c.RunFor(time.Minute)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := afterAPowerCut(t, 0, 1, 2)
			c.RunFor(time.Minute)
			change(c)
			c.RunFor(2 * Recent)
			if v := c.stockVerdict(0, 7, 0); v != Unknown || c.servers[0].outlets.kept().Awaited != 1 {
				t.Fatalf("the key is %v, and the registrar says %+v", v, c.servers[0].outlets.kept())
			}
		})
	}
}

func TestAnIDThatFullDisksHaveLostIsNotWonWhileItsGatewayIsSilent(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 2)
	c.RunFor(time.Second)
	for _, d := range c.disks {
		d.isFull = true
	}
	c.answer(1, 7)
	c.nodes[1].Pause()
	c.restartAll()
	if v := c.stockVerdict(0, 7, 0); v != Unknown {
		t.Errorf("the key is %v", v)
	}
}

// Each case has the disks fail in some way, as a gateway arrives, wins a key and is paused. Then the registrars are killed.
func TestAnIDIsNotWonAgainThoughTheBlocksLackItsGateway(t *testing.T) {
	fill := func(c *cluster) {
		for _, d := range c.disks {
			d.isFull = true
		}
	}
	arrive := func(c *cluster) {
		gateway := c.joinIn("gateway", firstBoot)
		c.answer(gateway, 7)
		c.nodes[gateway].Pause()
	}
	// loseBlocks keeps what has been synced at once.
	loseBlocks := func(c *cluster, reboots uint64, meanwhile func(*cluster)) {
		var synced []*fakeDisk
		for _, d := range c.disks {
			synced = append(synced, d.copy())
		}
		meanwhile(c)
		for i, d := range c.disks {
			c.registrars[i].Kill()
			d.files, d.reboots = synced[i].files, reboots
		}
	}
	for name, fault := range map[string]func(*cluster){
		"they are full":   func(c *cluster) { fill(c); arrive(c) },
		"they lose power": func(c *cluster) { loseBlocks(c, 1, arrive) },
		"they lose power as the registrars stop in good order": func(c *cluster) {
			gateway := c.joinIn("gateway", firstBoot)
			loseBlocks(c, 1, func(c *cluster) {
				c.answer(gateway, 7)
				c.nodes[gateway].Pause()
				for i, r := range c.registrars {
					r.Kill()
					c.servers[i].Ended()
				}
			})
		},
		"they stall": func(c *cluster) {
			gateway := c.joinIn("gateway", firstBoot)
			loseBlocks(c, 0, func(c *cluster) {
				c.RunFor(time.Second)
				c.answer(gateway, 7)
				c.nodes[gateway].Pause()
			})
		},
		"they are full, and the registrars are down for long": func(c *cluster) {
			gateway := c.joinIn("gateway", firstBoot)
			fill(c)
			c.answer(gateway, 7)
			c.nodes[gateway].Pause()
			c.nodes[0].Pause()
			for i, r := range c.registrars {
				r.Kill()
				c.disks[i].isFull = false
			}
			c.RunFor(Keep + time.Minute)
			c.nodes[0].Resume()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newDiskCluster(t, 1, 3, 1)
			c.RunFor(time.Second)
			fault(c)
			c.restartAll()
			if v := c.stockVerdict(0, 7, 0); v != Unknown {
				t.Fatalf("the key is %v", v)
			}
			c.nodes[1].Resume()
			c.RunFor(2 * LookBack)
			c.answer(0, 8)
		})
	}
}

func TestKnownIssueAnIDIsNotWonAgainThoughNothingOfItsGatewayHasReachedTheDisks(t *testing.T) {
	known.Issue(t, "the folders are those of a cluster that never had that gateway")
	c := newDiskCluster(t, 1, 3, 2)
	c.RunFor(time.Second)
	synced := []*fakeDisk{c.disks[0].copy(), c.disks[1].copy(), c.disks[2].copy()}
	gateway := c.joinIn("gateway", firstBoot)
	c.answer(gateway, 7)
	c.nodes[gateway].Pause()
	copy(c.disks, synced)
	c.restartAll()
	c.expectNoSecondWin(0)
}

// The gateway shares its host with a registrar, and comes back under another name, as a Pod may.
func TestARegistrarsRebootAccountsForTheGatewaysOnItsHost(t *testing.T) {
	for name, then := range map[string]struct {
		before, after uint64
		want          Verdict
	}{"the same host": {5, 5, Won}, "another host": {5, 6, Unknown}, "an unknown host": {0, 0, Unknown}} {
		t.Run(name, func(t *testing.T) {
			c := newDiskCluster(t, 1, 3, 1)
			c.RunFor(time.Second)
			c.disks[0].rebootsAs = then.before
			c.restartAll()
			gateway := c.joinIn("gateway", lifetime.Slot{Lock: 1, Boot: 1, Claimed: 1})
			c.answer(gateway, 7)
			c.nodes[gateway].Kill()
			c.disks[0].rebootsAs = then.after
			for _, d := range c.disks {
				d.reboots++
			}
			c.restartAll()
			if v := c.stockVerdict(0, 8, 0); v != then.want {
				t.Errorf("a new key is %v, want %v", v, then.want)
			}
		})
	}
}

func TestOneGatewaysRebootAccountsForAllOnItsHost(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 1)
	first, beside := c.joinIn("first", firstBoot), c.joinIn("beside", lifetime.Slot{Lock: 2, Host: 11, Boot: firstBoot.Boot, Claimed: 2})
	c.nodes[first].Kill()
	c.nodes[beside].Kill()
	for _, d := range c.disks {
		d.reboots++
	}
	c.restartAll()
	c.joinIn("next", lifetime.Slot{Lock: 3, Host: 10, Boot: 101, Claimed: 3})
	c.RunFor(2 * time.Second)
	c.answer(0, 7)
}

// The registrars have lost their identities too, so they wait for the operator's word.
func TestAStoppedGatewaysIDIsNotWonAfterALossOfEveryDisk(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 2)
	c.stock().Answered()
	c.nodes[0].Pause()
	for i := range c.disks {
		c.disks[i] = new(fakeDisk)
	}
	c.restartAll()
	c.expectNoSecondWin(0)
}

func TestIDsAreServedAfterAPowerCutOnceEveryGatewayIsAccountedFor(t *testing.T) {
	for name, account := range map[string]func(*cluster){
		"it runs on":           func(c *cluster) { c.nodes[1].Resume() },
		"its host is rebooted": func(c *cluster) { c.joinIn("next", lifetime.Slot{Lock: 2, Host: 10, Boot: 101, Claimed: 2}) },
		"the operator's word":  func(c *cluster) { c.RunFor(LookBack); c.giveWord() },
	} {
		t.Run(name, func(t *testing.T) {
			c := afterAPowerCut(t, 0, 1, 2)
			account(c)
			c.RunFor(LookBack + time.Second)
			c.answer(0, 8)
			c.restartAll() // whose disks must not bring the doubt back
			c.answer(0, 9)
		})
	}
}

func TestAMinorityThatLosesPowerWithAGatewayNeedsNoWord(t *testing.T) {
	c := afterAPowerCut(t, 0)
	c.answer(0, 8)
	c.RunFor(2 * LookBack)
	c.registrars[1].Kill()
	c.RunFor(time.Second)
	c.answer(0, 9)
	c.expect(0, 7, Duplicate, ms)
}

func TestAnOrderlyRebootLeavesNoDoubt(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 2)
	c.RunFor(time.Second)
	c.nodes[1].Kill()
	for i := range c.registrars {
		c.stop(i)
		c.disks[i].reboots++
		c.start(i, false)
		c.RunFor(time.Second)
	}
	c.RunFor(2 * LookBack)
	c.answer(0, 7)
}

func TestAFolderThatLacksItsLastBlocksIsNotDeepThoughNobodyHeardThem(t *testing.T) {
	for _, isFull := range []bool{false, true} {
		c := newDiskCluster(t, 1, 3, 1)
		c.RunFor(10 * time.Second)
		for _, d := range c.disks {
			d.isFull = isFull
		}
		c.RunFor(time.Second)
		c.nodes[0].Kill()
		for i, r := range c.registrars {
			r.Kill()
			c.disks[i].isFull = false
		}
		c.joinAs("late")
		c.restartAll()
		for _, s := range c.servers {
			if reaches := s.hasKeysFor(); (reaches == Keep) == isFull {
				t.Errorf("full: %v; a registrar takes its keys to be complete for %v", isFull, reaches)
			}
		}
	}
}

// The lists have been synced, and the last blocks haven't. No node that heard those is left.
func TestAnOrderlyStopThatOnlyTheListShowsLeavesItsGatewaysInDoubt(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 1)
	c.RunFor(time.Second)
	c.nodes[0].Post(c.reservers[0].Close)
	c.RunFor(time.Second)
	synced := []*fakeDisk{c.disks[0].copy(), c.disks[1].copy(), c.disks[2].copy()}
	gateway := c.joinIn("gateway", firstBoot)
	c.answer(gateway, 7)
	c.nodes[gateway].Pause()
	for i, d := range c.disks {
		c.registrars[i].Kill()
		c.servers[i].Ended()
		d.files, d.reboots = synced[i].files, 1
	}
	late := c.joinAs("late")
	c.restartAll()
	if v := c.stockVerdict(late, 7, 0); v != Unknown {
		t.Errorf("the key is %v", v)
	}
}

func TestAFailureThatCopiesHaveMadeUpForCausesNoLaterWait(t *testing.T) {
	for _, hasCopied := range []bool{true, false} {
		c := newDiskCluster(t, 1, 3, 2)
		c.answer(1, 7)
		c.nodes[1].Kill()
		c.disks[0].isFull = true
		c.RunFor(time.Second)
		c.disks[0].isFull = false
		if !hasCopied {
			c.registrars[2].Kill()
		}
		c.restart(0)
		c.RunFor(3 * LookBack)
		c.registrars[2].Kill()
		c.restart(0)
		c.RunFor(2 * LookBack)
		if v := c.stockVerdict(0, 8, 0); (v == Won) != hasCopied {
			t.Errorf("copied: %v; a new key is %v", hasCopied, v)
		}
	}
}

type readOnlyDisk struct{ Disk }

func (readOnlyDisk) LosesUnseen() bool    { return true }
func (readOnlyDisk) UnsyncedOutlets() int { return 0 }

func TestRegistrarsThatCannotRecordALossGrantNothingNewToGateways(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 1)
	hold := c.stock()
	for i, want := range []Verdict{Won, Unknown} {
		c.servers[i].opts.Disk = readOnlyDisk{c.disks[i]}
		if v := c.stockVerdict(0, uint64(10+i), 0); v != want {
			t.Errorf("with %d such disks, a gateway gets %v", i+1, v)
		}
	}
	c.expect(0, 20, Won, ms) // for the Go client
	c.RunFor(2 * Window)
	if !hold.Stands(c.nodes[0].Now()) {
		t.Error("an open query has lost its ID")
	}
}

func TestARegistrarThatCannotRecordALossHoldsUpARollingRestart(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 1)
	expect := func(when string, want bool) {
		t.Helper()
		c.RunFor(2 * LookBack)
		obstacle, reports := c.servers[0].Obstacle(), c.reservers[0].Reports()
		if (obstacle == "") != want || strings.Contains(obstacle, "disk") == want || reports[0].Voting != want || !reports[1].Voting {
			t.Errorf("%s, its obstacle is %q, and the reports are %+v", when, obstacle, reports)
		}
	}
	expect("on a sound disk", true)
	c.servers[0].opts.Disk = readOnlyDisk{c.disks[0]}
	expect("on a read-only disk", false)
	c.servers[0].opts.Disk = c.disks[0]
	expect("once the disk is mended", true)

	c.restart(0)
	hasSaid := false
	c.servers[0].opts.Disk, c.servers[0].opts.OnVoting = readOnlyDisk{c.disks[0]}, func() { hasSaid = true }
	expect("after a start on a read-only disk", false)
	if hasSaid {
		t.Error("it has announced that it votes")
	}
	c.servers[0].opts.Disk = c.disks[0]
	expect("once that is mended", true)
	if !hasSaid {
		t.Error("it never announces that it votes")
	}
}
