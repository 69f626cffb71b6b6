package consensus

import (
	"testing"
	"time"

	"larkspur/lab/known"
)

func TestKnownIssueRemovedMembersWithOldDisksFormNoCluster(t *testing.T) {
	known.Issue(t, "nothing on their disks shows their removal, and no present member reaches them")
	c := boot(t, 1, 3)
	c.mustSave(1)
	c.awaitAgreement()
	var old []*MemoryDisk
	for _, s := range c.seats {
		old = append(old, s.disk.Copy())
	}
	c.replaceAll(func(i int) { c.kill(i) })
	c.kill(3, 4, 5)
	for i, disk := range old {
		c.seats[i].disk = disk
	}
	c.start(0, 1, 2)
	c.world.RunFor(30 * time.Second)
	c.expectOut("", 0, 1, 2)
}
