package consensus

import (
	"strings"
	"testing"
	"time"

	"larkspur/internal/node/cut"
)

// loseDisk plays the case that breaks plain Raft: C is down, A and B save a version, A goes down, B returns with an
// empty or old disk, and C returns. If those two find a leader, it saves something too. It returns A.
func loseDisk(c *cluster, empty bool) int {
	c.mustSave(1)
	c.awaitAgreement()
	a := c.leader()
	b, third := (a+1)%3, (a+2)%3
	disk := c.seats[b].disk.Copy()
	if empty {
		disk = new(MemoryDisk)
	}
	c.kill(third)
	c.mustSave(1)
	c.kill(a, b)
	c.seats[b].disk = disk
	c.start(b, third)
	c.world.RunFor(time.Minute)
	if c.leader() >= 0 {
		c.mustSave(1)
	}
	return a
}

func TestLostDisk(t *testing.T) {
	for _, empty := range []bool{true, false} {
		c := boot(t, 1, 3)
		a := loseDisk(c, empty)
		if why := c.seats[(a+1)%3].Status().Recovering; c.leader() >= 0 || !strings.Contains(why, c.peers[a]) {
			t.Errorf("leader %d and status %q; want no leader, and a wait for %s", c.leader(), why, c.peers[a])
		}
		c.start(a)
		c.mustSave(1)
		c.awaitAgreement()
		if len(c.history) != 3 {
			t.Errorf("versions: %q, want three", c.history)
		}
	}
}

func TestLostDiskBreaksPlainRaft(t *testing.T) {
	for _, empty := range []bool{true, false} {
		c := boot(t, 1, 3)
		c.unguarded = true
		loseDisk(c, empty)
		if len(c.violations) == 0 || !strings.Contains(c.violations[0], "version 2 is both") {
			t.Errorf("violations: %q, want two contents for version 2", c.violations)
		}
		c.violations = nil
	}
}

func TestAllRestartWithoutAnOperator(t *testing.T) {
	for _, members := range []int{1, 3, 5} {
		c := boot(t, 1, members)
		c.mustSave(2)
		for i := range members {
			c.kill(i)
		}
		for i := range members {
			c.world.RunFor(3 * time.Second)
			c.start(i)
		}
		c.mustSave(1)
		c.awaitAgreement()
		if len(c.history) != 3 {
			t.Errorf("%d members: versions %q, want three", members, c.history)
		}
	}
}

// The leader remembers how much of its log a follower has, and Raft panics when told to commit past the end of its own.
func TestReplacingEveryMemberInTurn(t *testing.T) {
	c := boot(t, 1, 3)
	for i, s := range c.seats {
		c.mustSave(2)
		c.awaitAgreement()
		c.kill(i)
		s.disk = new(MemoryDisk)
		c.launch(i, true) // a forgotten flag does no harm
		c.awaitAgreement()
	}
	if len(c.history) != 6 {
		t.Errorf("versions: %q, want six", c.history)
	}
}

func TestFiveRecoverWithOneGoneForGood(t *testing.T) {
	c := boot(t, 1, 5)
	c.mustSave(1)
	c.kill(0, 1)
	c.seats[1].disk = new(MemoryDisk)
	c.start(1)
	c.await("recovery", c.seats[1].joined)
	c.kill(2)
	c.mustSave(1) // which takes the recovered member
}

func TestLateBallotsAreNotCounted(t *testing.T) {
	c := boot(t, 1, 3)
	c.world.RunFor(time.Second)
	c.kill(c.leader())
	var candidate *seat
	c.await("candidate", func() bool {
		for _, s := range c.seats {
			if s.up() && s.campaigned == s.node.Now() {
				candidate = s
			}
		}
		return candidate != nil
	})
	term := candidate.Status().Term
	candidate.node.Pause()
	c.world.RunFor(ballotWait)
	candidate.node.Resume()
	c.awaitLeader()
	if _, led := c.leaders[term]; led {
		t.Errorf("term %d was won with a vote whose giver may since have restarted and forgotten it", term)
	}
}

func TestEmptyDisksWaitForTheOperator(t *testing.T) {
	for wiped, want := range map[int]string{2: "2 of 3 disks are empty", 3: "every controller's disk is empty"} {
		c := boot(t, 1, 3)
		c.mustSave(2)
		backup := c.seats[c.leader()].versions.Snapshot()
		c.kill(0, 1, 2)
		for i := range wiped {
			c.seats[i].disk = new(MemoryDisk)
		}
		c.start(0, 1, 2)
		c.world.RunFor(time.Minute)
		for i, s := range c.seats {
			if why := s.Status().Recovering; !strings.Contains(why, want) {
				t.Errorf("member %d says %q, want %q", i, why, want)
			}
		}

		const epoch = 1 << 40
		c.kill(0)
		if err := c.seats[0].disk.Save(Found(3, epoch, backup)); err != nil {
			t.Fatal(err)
		}
		c.start(0)
		c.mustSave(1)
		c.awaitAgreement()
		if term := c.seats[0].Status().Term; term <= epoch || len(c.history) != 3 {
			t.Errorf("after the restore: term %d and versions %q", term, c.history)
		}
		for i, s := range c.seats {
			if s.disk.state.Founding {
				t.Errorf("member %d would still vouch for empty disks", i)
			}
		}
	}
}

func TestNewClusterWaitsForEveryMember(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.launch(0, true)
	c.start(1, 2)
	c.seats[2].node.Cut(cut.Rule{})
	c.world.RunFor(time.Minute)
	if c.seats[0].joined() || c.seats[1].joined() {
		t.Fatal("two empty members founded a cluster, though the third might hold an older one")
	}
	c.seats[2].node.Heal(0)
	c.mustSave(1)
}
