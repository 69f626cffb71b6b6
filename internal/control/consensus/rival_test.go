package consensus

import (
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/cut"
)

// grown returns a cluster that has grown to over twice its founders. Those are down, and have their disks from before that.
func grown(t *testing.T, seed uint64, founders int) (c *cluster, old, later []int) {
	c = boot(t, seed, founders)
	c.mustSave(1)
	c.awaitAgreement()
	var disks []*MemoryDisk
	for i := range founders {
		old, disks = append(old, i), append(disks, c.seats[i].disk.Copy())
	}
	for range founders + 1 {
		later = append(later, c.newcomer(0))
	}
	c.changeTo(slices.Concat(old, later)...)
	c.awaitAgreement()
	c.kill(old...)
	c.world.RunFor(20*time.Second + time.Duration(seed)*130*time.Millisecond) // by when the others dial them least often
	c.mustSave(1)
	for i, disk := range disks {
		c.seats[i].disk = disk
	}
	return c, old, later
}

// part cuts some members off from others, and returns the function that ends that.
func (c *cluster) part(some, others []int) (heal func()) {
	rule := cut.Rule{ID: int(c.world.Now())}
	for _, i := range others {
		rule.Peers = append(rule.Peers, node.Peer{Role: node.Controller, Name: c.peers[i]})
	}
	for _, i := range some {
		c.seats[i].node.Cut(rule)
	}
	return func() {
		for _, i := range some {
			c.seats[i].node.Heal(rule.ID)
		}
	}
}

func TestFoundersThatReturnWithDisksFromBeforeAGrowthCatchUp(t *testing.T) {
	for seed := range uint64(8) {
		c, old, _ := grown(t, seed, 2+int(seed%2))
		c.start(old...)
		c.await("recovery", func() bool {
			return slices.ContainsFunc(old, func(i int) bool { return c.seats[i].joined() })
		})
		for _, i := range old {
			if s := c.seats[i]; s.joined() && len(s.versions.list) < len(c.history) {
				t.Fatalf("seed %d: member %d takes part with %d of %d versions", seed, i, len(s.versions.list), len(c.history))
			}
		}
		c.awaitAgreement()
	}
}

func TestOldDisksWaitForThoseInTheirFlagsThatTheyNeverListed(t *testing.T) {
	c := boot(t, 1, 1)
	c.changeTo(0, c.newcomer(0))
	c.mustSave(1)
	disks := []*MemoryDisk{c.seats[0].disk.Copy(), c.seats[1].disk.Copy()}
	c.changeTo(0, 1, c.newcomer(), c.newcomer(), c.newcomer())
	c.mustSave(1)
	c.kill(0, 1, 2, 3, 4)
	for i, disk := range disks {
		c.seats[i].disk, c.seats[i].flags = disk, c.peers
	}
	c.start(0, 1)
	c.world.RunFor(time.Minute)
	c.expectOut("waiting to hear from controller-2", 0, 1)
	c.start(2, 3, 4)
	c.awaitAgreement()
}

// Nobody can tell them better at first, so they do lead. Their terms and indexes may outgrow the real cluster's.
func TestASecondClusterOfOldDisksYieldsOnceItIsReached(t *testing.T) {
	for seed := range uint64(12) {
		c, old, later := grown(t, seed, 1+int(seed%3))
		heal := c.part(later, old)
		c.world.RunFor(time.Second)
		history, leaders := c.history, c.leaders
		c.history, c.leaders = slices.Clone(history[:1]), map[uint64]int{}
		c.start(old...)
		rival := func() int {
			return slices.IndexFunc(c.seats[:len(old)], func(s *seat) bool { return s.Status().Leading })
		}
		c.await("second leader", func() bool { return rival() >= 0 })
		for range []int{0, 1, 30, snapshotEvery}[seed/3] {
			check(t, c.save(rival()))
			c.seats[rival()].Yield()
			c.world.RunFor(100 * time.Millisecond)
		}
		for _, i := range old {
			c.seats[i].epoch = min(seed/3, 1) // as the controllers' first command after such a restart does
		}
		c.history, c.leaders = history, leaders
		heal()
		c.world.RunFor(10 * time.Second)
		c.mustSave(1)
		c.awaitAgreement()
		for i, s := range c.seats {
			if !slices.Equal(s.versions.list, c.history) {
				t.Errorf("seed %d: member %d has %q, and not %q", seed, i, s.versions.list, c.history)
			}
		}
	}
}

// It must not recover again, since that would make it wait for the dead leader.
func TestAMemberThatOnlyMissedAChangeGoesOnVoting(t *testing.T) {
	c := boot(t, 1, 3)
	c.mustSave(1)
	c.awaitAgreement()
	leader := c.leader()
	behind, added := (leader+1)%3, c.newcomer()
	heal := c.part([]int{behind}, []int{leader, (leader + 2) % 3, added})
	c.changeTo(leader, behind, added)
	c.kill(leader, (leader+2)%3)
	c.world.RunFor(time.Minute)
	heal()
	c.mustSave(1)
}

// strayFounder returns a cluster of three whose member 0 is down, has lost its disk, and lists only itself.
func strayFounder(t *testing.T, founders int) *cluster {
	c := newCluster(t, 1, founders)
	c.named = true
	for i := range founders {
		c.launch(i, true)
	}
	c.mustSave(1)
	if founders == 1 {
		c.changeTo(0, c.newcomer(0), c.newcomer(0))
	}
	c.awaitAgreement()
	c.kill(0)
	c.world.RunFor(20 * time.Second)
	c.seats[0].disk, c.seats[0].flags = new(MemoryDisk), c.addrs(0)
	return c
}

func TestAMemberThatItsClusterReachesFoundsNoOther(t *testing.T) {
	for _, founders := range []int{1, 3} {
		c := strayFounder(t, founders)
		c.launch(0, true)
		c.expectNoLead(0)
		if founders == 1 {
			c.awaitCatchingUp(0)
		} else {
			c.expectOut("counts this one as a member", 0)
		}
	}
}

func TestAStrayFoundingEndsOnceTheRealLeaderReachesIt(t *testing.T) {
	for _, founders := range []int{1, 3} {
		c := strayFounder(t, founders)
		heal := c.part([]int{1, 2}, []int{0})
		history, leaders := c.history, c.leaders
		c.history, c.leaders = nil, map[uint64]int{}
		c.launch(0, true)
		c.await("second leader", func() bool { return c.seats[0].Status().Leading })
		check(t, c.save(0))
		c.history, c.leaders = history, leaders
		heal()
		c.world.RunFor(dialWait)
		c.expectNoLead(0)
		c.expectOut("counts this one as a member", 0)
		c.mustSave(1)
	}
}
