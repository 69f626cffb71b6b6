package registrar

import (
	"testing"
	"time"

	"larkspur/internal/base/lifetime"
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
			c.leadAll()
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
	c.leadAll()
	for i := range c.registrars {
		c.stop(i)
		c.disks[i].reboots++
		c.start(i, false)
		c.RunFor(time.Second)
	}
	c.RunFor(2 * LookBack)
	c.answer(0, 7)
}
