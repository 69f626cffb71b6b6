package consensus

import (
	"testing"
	"time"
)

// onceAlone returns a cluster of three whose member 0 is down, and has been given its disk from when it was the only member. It was
// that from the founding, or after the other founders had been removed.
func onceAlone(t *testing.T, founders int) (c *cluster, others []int) {
	c = boot(t, 1, founders)
	c.changeTo(0)
	for i := 1; i < founders; i++ {
		c.kill(i)
	}
	c.mustSave(1)
	old := c.seats[0].disk.Copy()
	others = []int{c.newcomer(0), c.newcomer(0)}
	c.changeTo(0, others[0], others[1])
	c.kill(0)
	c.world.RunFor(20 * time.Second) // by when the others dial it least often
	c.mustSave(1)
	c.seats[0].disk = old
	return c, others
}

// expectNoLead fails if a member leads at any moment of the next seconds.
func (c *cluster) expectNoLead(i int) {
	c.t.Helper()
	if c.world.RunUntil(10*time.Second, func() bool { return c.seats[i].Status().Leading }) {
		c.t.Fatalf("member %d leads with %d of %d versions", i, len(c.seats[i].versions.list), len(c.history))
	}
}

func (c *cluster) awaitCatchingUp(i int) {
	c.t.Helper()
	c.await("recovery", func() bool { return c.seats[i].joined() && len(c.seats[i].versions.list) == len(c.history) })
}

func TestAOnceLoneMemberWaitsForThoseInItsFlags(t *testing.T) {
	for _, founders := range []int{1, 3} {
		c, others := onceAlone(t, founders)
		c.seats[0].flags = c.addrs(0, others[0], others[1])
		c.kill(others...)
		c.start(0)
		c.expectNoLead(0)
		c.start(others...)
		c.awaitCatchingUp(0)
	}
}

func TestAOnceLoneMemberWithItsOldFlagsIsToldOfTheOthersBeforeItLeads(t *testing.T) {
	for _, founders := range []int{1, 3} {
		c, _ := onceAlone(t, founders)
		c.seats[0].flags = c.addrs(0)
		c.start(0)
		c.expectNoLead(0)
		c.awaitCatchingUp(0)
	}
}

func TestTheLastMemberRestartsOnceItsFlagsNameNoOther(t *testing.T) {
	c := boot(t, 1, 3)
	c.changeTo(0)
	c.kill(0, 1, 2)
	c.start(0)
	c.expectNoLead(0)
	c.expectOut("list no other", 0)
	c.kill(0)
	c.seats[0].flags = c.addrs(0)
	c.start(0)
	c.mustSave(1)
}
