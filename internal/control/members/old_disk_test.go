package members_test

import (
	"testing"
	"time"
)

func TestAMemberOfARestoredClusterReturnsOnADiskFromBefore(t *testing.T) {
	c := newCluster(t, 1, 3, 1)
	c.start("c3")
	c.change("", "c3")
	putBack := c.copyDisks("c1")
	c.kill(names("c", 4)...)
	delete(c.disks, "c1")
	delete(c.disks, "c2")
	c.restore("c0", 3)
	c.start(firstControllers...)
	c.RunFor(20 * time.Second)
	putBack()
	c.start("c1")
	c.await("recovered", 10*time.Second, func() bool { return c.controllers["c1"].Member().Status().Recovering == "" })
}
