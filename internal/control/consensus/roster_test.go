package consensus

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"larkspur/lab/cut"
	"larkspur/lab/long"
)

// newcomer starts a member with an empty disk, whose flags name those seats and then itself.
func (c *cluster) newcomer(seeds ...int) int {
	i := len(c.seats)
	c.peers = append(slices.Clip(c.peers), fmt.Sprintf("controller-%d", i))
	c.seats = append(c.seats, &seat{disk: new(MemoryDisk), flags: c.addrs(append(seeds, i)...)})
	c.start(i)
	return i
}

func (c *cluster) addrs(members ...int) (addrs []string) {
	for _, i := range members {
		addrs = append(addrs, c.peers[i])
	}
	return addrs
}

// approach has everyone who claims to lead take a step, and reports whether one has arrived.
func (c *cluster) approach(wanted ...int) (arrived bool) {
	for _, s := range c.seats {
		if s.up() && s.Status().Leading && s.Approach(c.addrs(wanted...)) == "" {
			arrived = true
		}
	}
	return arrived
}

func (c *cluster) changeTo(wanted ...int) {
	c.t.Helper()
	for range 200 {
		if c.approach(wanted...) {
			return
		}
		c.world.RunFor(100 * time.Millisecond)
	}
	c.t.Fatalf("the members never became %v; last changes: %q", wanted, c.trace[max(0, len(c.trace)-12):])
}

// replaceAll replaces members 0 to 2 by 3 to 5, in turn. It calls left with each one that has been removed.
func (c *cluster) replaceAll(left func(int)) {
	c.t.Helper()
	for old := range 3 {
		c.newcomer(0, 1, 2)
		c.changeTo(old+1, old+2, old+3)
		left(old)
		c.mustSave(1)
	}
}

func (c *cluster) expectOut(why string, members ...int) {
	c.t.Helper()
	for _, i := range members {
		if got := c.seats[i].Status().Recovering; got == "" || !strings.Contains(got, why) {
			c.t.Errorf("member %d says %q, and should say %q", i, got, why)
		}
	}
}

func TestEveryMemberMovesAndTheNewOnesRestartWithOldFlags(t *testing.T) {
	c := boot(t, 1, 3)
	c.replaceAll(func(old int) { c.kill(old) })
	for _, versions := range []int{1, snapshotEvery + 1} {
		c.mustSave(versions)
		c.kill(3, 4, 5)
		c.seats[4].disk = new(MemoryDisk)
		c.start(3, 4, 5)
		c.mustSave(1)
		c.await("recovery", func() bool { return len(c.seats[4].versions.list) == len(c.history) })
	}
}

func TestADeadMemberIsReplaced(t *testing.T) {
	c := boot(t, 1, 3)
	c.awaitAgreement()
	c.kill(2)
	c.changeTo(0, 1, c.newcomer())
	c.kill(0)
	c.mustSave(1)
	c.start(2)
	c.world.RunFor(3 * time.Second)
	c.expectOut("isn't one of the controllers", 2)
}

func TestOneMemberGrowsToFiveAndShrinksToAnother(t *testing.T) {
	c := boot(t, 1, 1)
	c.changeTo(0, c.newcomer(), c.newcomer(), c.newcomer(), c.newcomer())
	c.mustSave(1)
	c.changeTo(4)
	c.kill(0, 1, 2, 3)
	c.mustSave(1)
}

func TestARemovedMemberThatStillRunsIsAddedAgain(t *testing.T) {
	c := boot(t, 1, 3)
	c.mustSave(3)
	c.changeTo(0, 1)
	c.mustSave(3)
	c.changeTo(0, 1, 2)
	c.mustSave(3)
	c.awaitAgreement()
}

func TestANewcomerThatListsItselfInAnothersPlaceDoesNotPassForIt(t *testing.T) {
	c := boot(t, 1, 3)
	i := c.newcomer(0, 1)
	c.world.RunFor(10 * time.Second)
	c.expectOut("", i)
	c.changeTo(0, 1, i)
}

// The removed members reach only each other. Each has the disk that it was removed with, but one may have lost that.
func TestRemovedMembersFormNoClusterOfTheirOwn(t *testing.T) {
	for lost := range 7 {
		c := boot(t, 1, 3)
		c.mustSave(1)
		c.awaitAgreement()
		old := c.seats[lost%3].disk.Copy()
		c.kill(0) // so it never hears of any change
		c.replaceAll(func(i int) { c.kill(i) })
		c.kill(3, 4, 5)
		if lost < 6 {
			c.seats[lost%3].disk = []*MemoryDisk{old, {}}[lost/3]
		}
		for i := range 3 {
			c.launch(i, true)
		}
		c.world.RunFor(30 * time.Second)
		c.expectOut("", 0, 1, 2)
	}
}

// Member 0 saves a version with the two newcomers alone. It returns with a disk that lists only the first three, and reaches those.
func TestAnOldDisksListOfMembersDoesNotEndARecovery(t *testing.T) {
	c := boot(t, 1, 2)
	c.changeTo(0, 1, c.newcomer())
	c.world.RunFor(time.Second)
	old := c.seats[0].disk.Copy()
	c.changeTo(0, 1, 2, c.newcomer(), c.newcomer())
	c.world.RunFor(time.Second)
	c.kill(1, 2)
	c.mustSave(1)
	c.kill(0, 3, 4)
	c.seats[0].disk = old
	c.start(0, 1, 2)
	c.world.RunFor(10 * time.Second)
	c.expectOut("waiting to hear from controller-3, controller-4", 0)
	c.start(3, 4)
	c.awaitAgreement()
}

func TestNoStepLosesTheMajority(t *testing.T) {
	c := boot(t, 1, 3)
	c.awaitAgreement()
	leader := c.leader()
	dead, live := (leader+1)%3, (leader+2)%3
	c.kill(dead)
	c.world.RunFor(time.Second)
	if c.seats[leader].CheckMajority(c.addrs(leader, dead)) == nil {
		t.Error("two members, of which one is dead, pass for a majority")
	}
	mute := c.newcomer()
	c.seats[mute].node.Cut(cut.Rule{ID: 1})
	for _, wanted := range [][]int{{leader, dead}, {leader, dead, live, mute}} {
		for range 50 {
			c.approach(wanted...)
			c.world.RunFor(100 * time.Millisecond)
		}
		c.mustSave(1)
	}
	c.changeTo(leader, live)
}

func TestALogWithRostersIsReadBackFromItsFile(t *testing.T) {
	c := boot(t, 1, 3)
	c.changeTo(0, 1, 2, c.newcomer())
	c.kill(c.newcomer())
	c.approach(0, 1, 2, 3, 4)
	c.mustSave(snapshotEvery + 1) // so the snapshot has a learner
	c.start(4)
	c.changeTo(0, 1, 2, 3, 4)
	saved, _ := c.seats[c.leader()].disk.Load()
	disk, err := OpenDisk(t.TempDir())
	check(t, err, disk.Save(saved))
	read, err := disk.Load()
	replayed := &versions{c: c}
	check(t, err, disk.Close(), read.Replay(replayed))
	if read.Members() != 5 || len(replayed.list) != len(c.history) {
		t.Errorf("it has %d members, and %d of %d versions", read.Members(), len(replayed.list), len(c.history))
	}
}

// playChanges is playSchedule while the members keep changing. A seat's flags never change, so they soon name nobody that matters.
func playChanges(t testing.TB, seed uint64) (rosters uint64) {
	const seats = 6
	c := &chaos{cluster: boot(t, seed, 3), rand: rand.New(rand.NewPCG(seed, 0)), damaged: make([]bool, seats), mostLost: 1}
	c.awaitAgreement()
	for i := range seats {
		c.copies = append(c.copies, []*MemoryDisk{{}})
		if i >= 3 {
			c.newcomer(c.rand.Perm(3)[:c.rand.IntN(4)]...)
		}
	}
	wanted := []int{0, 1, 2}
	for step := range 400 {
		c.work()
		if c.approach(wanted...) || c.rand.IntN(100) == 0 {
			wanted = c.rand.Perm(seats)[:3+c.rand.IntN(3)]
		}
		c.world.RunFor(100 * time.Microsecond << c.rand.IntN(15))
		c.disturb(step)
	}
	c.heal()
	c.changeTo(0, 1, 2, 3, 4, 5)
	c.judge()
	return c.seats[0].Roster().LastID
}

func TestRandomSchedulesWhileTheMembersChange(t *testing.T) {
	long.Test(t)
	var added atomic.Uint64
	for seed := range *schedules / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			added.Add(playChanges(t, seed) - 3)
		})
	}
	t.Cleanup(func() { // once every seed has been played
		t.Logf("%d members were added", added.Load())
		if added.Load() < *schedules {
			t.Error("that is too few to show anything")
		}
	})
}
