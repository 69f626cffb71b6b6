package consensus

import (
	"slices"
	"testing"
	"time"
)

func TestTheSuccessorOfADeadMemberMayRestartAfterAnyStep(t *testing.T) {
	for steps := 1; steps <= 3; steps++ {
		for _, deadFor := range []time.Duration{0, 5 * time.Second} {
			c := boot(t, 1, 3)
			c.awaitAgreement()
			leader := c.leader()
			c.seats[(leader+1)%3].node.Pause() // so that, like a lost host, it closes no connection
			c.world.RunFor(deadFor)
			wanted := []int{leader, (leader + 2) % 3, c.newcomer(0, 1, 2)}
			for range steps {
				c.takeStep(leader, wanted...)
			}
			c.world.RunFor(10 * time.Millisecond)
			c.kill(3)
			c.start(3)
			c.world.RunFor(5 * time.Second)
			c.changeTo(wanted...)
			c.mustSave(1)
		}
	}
}

// takeStep has a leader commit one roster on the way to the wanted one.
func (c *cluster) takeStep(leader int, wanted ...int) {
	c.t.Helper()
	s := c.seats[leader]
	before := s.Roster().Index
	c.await("step", func() bool { return s.Roster().Index > before || s.Approach(c.addrs(wanted...)) == "" })
}

func TestANewcomerToALoneMemberWaitsForNoOtherInItsFlags(t *testing.T) {
	c := boot(t, 1, 1)
	absent := c.newcomer(0)
	c.kill(absent)
	i := c.newcomer(0, absent)
	c.changeTo(0, i)
	c.kill(i)
	c.world.RunFor(5 * time.Second)
	c.start(i)
	c.mustSave(1)
}

func TestARestoreWaitsForNoHostThatItLeftOut(t *testing.T) {
	c := boot(t, 1, 3)
	lost := c.newcomer(0, 1)
	c.changeTo(0, 1, lost)
	c.mustSave(1)
	backup := c.seats[c.leader()].versions.Snapshot()
	empty := c.newcomer(0, 1)
	c.kill(0, 1, 2, lost, empty)
	c.seats[0].flags, c.seats[1].flags = c.seats[empty].flags, c.seats[empty].flags
	check(t, c.seats[0].disk.Save(Refound(3, 1<<40, backup)))
	c.start(0, 1)
	c.world.RunFor(time.Second)
	c.start(empty)
	c.mustSave(1)
	if got := c.seats[c.leader()].Roster().Voters(); !slices.Equal(got, c.addrs(0, 1, empty)) {
		t.Errorf("the voters are %v", got)
	}
}

// The follower stops before it hears that the newcomer's promotion is committed. The leader saves a version with the newcomer alone,
// and then loses its disk. Only that uncommitted roster in the follower's log shows who must still be asked.
func TestARecoveryHeedsARosterThatNoDiskShowsAsCommitted(t *testing.T) {
	c := boot(t, 1, 2)
	c.mustSave(1)
	leader, follower, added := c.leader(), 1-c.leader(), c.newcomer()
	c.takeStep(leader, 0, 1, added)
	old := c.seats[leader].disk.Copy()
	c.takeStep(leader, 0, 1, added)
	c.kill(follower)
	c.mustSave(1)
	c.kill(leader, added)
	c.seats[leader].disk = old
	c.start(0, 1)
	c.world.RunFor(time.Minute)
	c.expectOut("waiting to hear from controller-2", 0, 1)
	c.start(added)
	c.mustSave(1)
	c.awaitAgreement()
}
