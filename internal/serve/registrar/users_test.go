package registrar

import (
	"strings"
	"testing"
	"time"
)

func TestReplacementsWaitForTheDispatchersOfTheOldMajority(t *testing.T) {
	for name, tc := range map[string]struct {
		registrars, replaced int
		snapshot             bool
	}{
		"two of three":                    {3, 2, false},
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
			heal := c.replaceBehindAPartition(majorityOf(tc.registrars), tc.replaced, disk)
			if won := c.race(0, 1, 2*forgetAfter); won[0] == 0 {
				t.Error("the old majority doesn't serve")
			}
			heal()
			c.race(0, 1, 20*time.Second)
			c.expect(0, 7, Won, ms)
			c.expect(1, 7, Duplicate, ms)
		})
	}
}

// The replacements never hear of the old processes' last grants, so they must wait as if they had only just started.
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
	for range 100 {
		again := c.request(1, Request{Key: Key{Hash: 7}}, c.Now()-sent, 100*ms)
		c.RunFor(150 * ms)
		if again.verdicts[0] == Won {
			t.Fatalf("a copy won the key again after %v", c.Now()-sent)
		}
	}
	c.expect(1, 8, Won, ms)
}

func TestRegistrarsThatHaveLostTheirDisksOrMovedServeOnceTheirDispatchersAreBack(t *testing.T) {
	for name, fault := range map[string]func(*cluster){
		"two disks are lost": func(c *cluster) {
			c.disks[0], c.disks[1] = new(fakeDisk), new(fakeDisk)
			c.restart(1)
		},
		"one moves while another is dead": func(c *cluster) {
			c.registrars[1].Kill()
			c.disks[0].host = "another"
		},
		"one restarts as another dies with a dispatcher": func(c *cluster) {
			c.registrars[1].Kill()
			c.nodes[1].Kill()
		},
		"one is stopped and moved after another has frozen with a dispatcher": func(c *cluster) {
			c.registrars[1].Pause()
			c.nodes[1].Pause()
			c.servers[0].Stop(func() {})
			c.RunFor(introducedWithin)
			c.disks[0].host = "another"
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newDiskCluster(t, 1, 3, 2)
			c.RunFor(time.Second)
			fault(c)
			c.restart(0)
			c.RunFor(LookBack + time.Second)
			c.expect(0, 7, Won, ms)
		})
	}
}

func TestARegistrarThatHasMovedStillWaitsAfterARestart(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 2)
	c.RunFor(time.Second)
	c.registrars[1].Pause()
	c.nodes[1].Pause()
	c.disks[0].host = "another"
	for range 2 {
		s := c.restart(0)
		c.RunFor(2 * LookBack)
		if why := s.Obstacle(); !strings.Contains(why, "dispatchers dispatcher-1") {
			t.Fatalf("it says %q", why)
		}
	}
}
