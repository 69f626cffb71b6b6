package registrar

import (
	"slices"
	"testing"
	"time"
)

// Go never does the work of a registrar whose disk hangs.
func (r resolver) Go(work, done func()) {
	c := r.cluster
	if i := slices.Index(c.addrs, r.Self().Name); i < 0 || i >= len(c.disks) || c.disks[i] == nil || !c.disks[i].hangs {
		r.Node.Go(work, done)
	}
}

// restartOnHungDisks restarts every registrar, and waits until they have given up on their disks.
func (c *cluster) restartOnHungDisks() {
	for i, d := range c.disks {
		d.hangs = true
		c.restart(i)
	}
	c.RunFor(deadAfter + 2*LookBack)
	for _, d := range c.disks {
		d.hangs = false
	}
}

// runBriefly restarts every registrar on a slow disk, for long enough to write some blocks, but not to read all.
func (c *cluster) runBriefly() {
	for i, d := range c.disks {
		d.arrange = func(files []File) []File {
			return append(files, slices.Repeat([]File{{Read: func([]byte) []byte { return nil }}}, 10_000)...)
		}
		c.restart(i)
	}
	c.RunFor(2 * time.Second)
	for i, d := range c.disks {
		if a := c.servers[i].archive; a.loading == nil || !a.clock.isShown {
			c.t.Fatalf("registrar %d has read all, or written nothing", i)
		}
		d.arrange = nil
	}
}

// In each case the second gateway wins a key, and is paused. The registrars then come to lack that key.
func TestNoRunHidesFromTheNextThatItsFolderLacksAGrant(t *testing.T) {
	strand := func(c *cluster) {
		c.answer(1, 7)
		c.nodes[1].Pause()
	}
	loseTheEnd := func(c *cluster) {
		synced := []*fakeDisk{c.disks[0].copy(), c.disks[1].copy(), c.disks[2].copy()}
		c.RunFor(time.Second)
		strand(c)
		for i, d := range c.disks {
			c.registrars[i].Kill()
			d.files = synced[i].files
		}
	}
	for name, fault := range map[string]func(*cluster){
		"full disks, and a kill while they are read": func(c *cluster) {
			for _, d := range c.disks {
				d.isFull = true
			}
			strand(c)
			for i, d := range c.disks {
				c.registrars[i].Kill()
				d.isFull = false
			}
			c.RunFor(8 * time.Second)
			c.runBriefly()
			c.restartAll()
		},
		"old folders, and a kill while they are read": func(c *cluster) {
			loseTheEnd(c)
			c.runBriefly()
			c.restartAll()
		},
		"old folders, and a kill while they wait for a witness": func(c *cluster) {
			loseTheEnd(c)
			c.led = nobody
			c.restart(0)
			c.restart(1)
			c.RunFor(2 * LookBack)
			c.led = c.running
			c.restart(0)
			c.restart(1)
			c.RunFor(2 * LookBack)
		},
		"reads that hang": func(c *cluster) {
			strand(c)
			c.restartOnHungDisks()
		},
		"folders with no sound block": func(c *cluster) {
			strand(c)
			for _, d := range c.disks {
				clear(d.files[0])
			}
			c.restartAll()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newDiskCluster(t, 1, 3, 2)
			c.RunFor(2 * LookBack)
			fault(c)
			if v := c.stockVerdict(0, 7, 0); v != Unknown {
				t.Fatalf("the key is %v", v)
			}
			c.nodes[1].Resume()
			c.RunFor(2 * LookBack)
			c.answer(0, 8)
		})
	}
}

func TestARunThatGaveUpOnItsFolderStillKeepsItsGrantsThere(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 2)
	c.RunFor(time.Second)
	c.restartOnHungDisks()
	c.answer(1, 7)
	c.nodes[1].Pause()
	c.restartAll()
	if v := c.stockVerdict(0, 7, 0); v == Won {
		t.Error("the key was won again")
	}
	c.nodes[1].Resume()
	c.RunFor(2 * LookBack)
	c.expect(0, 7, Duplicate, ms)
}

func TestTheWordEndsTheDoubtOfRegistrarsWhoseReadsHang(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 2)
	c.RunFor(time.Second)
	c.nodes[1].Kill()
	c.restartOnHungDisks()
	c.expectWait(time.Second)
	c.giveWord()
	c.RunFor(time.Second)
	c.answer(0, 7)
}

func TestAKillWhileFoldersAreReadNeedsNoWordIfTheGatewaysRun(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 2)
	c.answer(1, 7)
	c.runBriefly()
	c.restartAll()
	c.expect(0, 7, Duplicate, ms)
	c.answer(0, 8)
}

func TestFoldersWithNothingButAnIdentityLoseThat(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 2)
	c.RunFor(time.Second)
	c.answer(1, 7)
	c.nodes[1].Pause()
	for i, d := range c.disks {
		c.disks[i] = &fakeDisk{identity: d.identity}
	}
	for range 2 {
		c.restartAll()
		if v := c.stockVerdict(0, 7, 0); v != Unknown {
			t.Fatalf("the key is %v", v)
		}
	}
}

// The folder is under a new boot, beside a peer that has run on, as a clone's is.
func TestARunThatNeverHeldItsIdentityRecordsNoOrderlyEnd(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 1)
	c.RunFor(2 * time.Second)
	c.registrars[1].Kill()
	c.disks[0].reboots++
	c.restart(0)
	c.expectWait(2 * LookBack)
	c.stop(0)
	c.start(0, false)
	c.expectWait(2 * LookBack)
}
