package registrar

import (
	"testing"
	"time"

	"larkspur/lab/known"
)

// journal/bounds-of-one-response.md says why these stay.

func (c *cluster) expectNoSecondWin(age time.Duration) {
	if c.stockVerdict(1, 7, age) == Won {
		c.t.Fatalf("the key was won again")
	}
}

func TestKnownIssueAnUndatedCopyOutlastsTheRegistrarsMemory(t *testing.T) {
	known.Issue(t, "it is byte for byte a new request, and memory is finite")
	c := newCluster(t, 1, 3, 2)
	c.expect(0, 7, Won, ms)
	c.RunFor(Keep + time.Second)
	c.busy()
	c.expectNoSecondWin(LeastCover)
}

func TestKnownIssueAReplacementOnAFreshSnapshotMakesNoSecondMajority(t *testing.T) {
	known.Issue(t, "on a clone of its host that has the same boot ID, the snapshot looks like the folder itself after a crash")
	c := newDiskCluster(t, 1, 3, 1)
	c.RunFor(time.Second)
	c.replaceBehindAPartition(2, 1, c.disks[0].copy())
	c.RunFor(2 * LookBack)
	c.stockVerdict(0, 7, 0)
	c.expectNoSecondWin(0)
}

func TestKnownIssueIDsAreServedWithin10sOfALongOutageOfMostRegistrars(t *testing.T) {
	known.Issue(t, "no disk can prove that the registrars didn't run on unseen")
	c := newDiskCluster(t, 1, 3, 1)
	c.RunFor(time.Second)
	c.registrars[0].Kill()
	c.registrars[1].Kill()
	c.RunFor(7 * time.Second)
	c.start(0, false)
	c.start(1, false)
	c.RunFor(3 * time.Second)
	c.expect(0, 7, Won, ms)
}

func TestKnownIssueARegistrarThatHasLostItsDiskServesWhileAnotherIsDead(t *testing.T) {
	known.Issue(t, "it looks like a replacement of one that runs on with the third")
	c := newDiskCluster(t, 1, 3, 1)
	c.RunFor(time.Second)
	c.registrars[1].Kill()
	c.disks[0] = new(fakeDisk)
	c.restart(0)
	c.RunFor(time.Minute)
	c.expect(0, 7, Won, ms)
}

func TestKnownIssueARegistrarWithALargeFolderServesWithin10sWhileAnotherIsDead(t *testing.T) {
	known.Issue(t, "its votes wait until it has read its keys")
	c := newDiskCluster(t, 1, 3, 1)
	c.RunFor(time.Second)
	c.registrars[1].Kill()
	c.disks[0].delay = 30 * time.Second
	c.restart(0)
	c.RunFor(10 * time.Second)
	c.expect(0, 7, Won, ms)
}

// TestOneWitnessKeepsATimedIDFromWinningAgain has the same faults, but spares a node that has heard of the ID. A plain ID wins again here
// with no wrong clock: see TestATimedIDWinsAgainOnlyWhereAPlainOneDoes.
func TestKnownIssueATimedIDOutlastsALossOfEveryTraceWithTheClocksSetBack(t *testing.T) {
	known.Issue(t, "every node then sees just what it saw before the first attempt")
	c := newClusterToday(t, 1, 3, 1)
	r, born := c.timed(7), c.Now()
	c.expectFor(0, r, Won)
	c.nodes[0].Kill()
	for i := range c.disks {
		c.registrars[i].Kill()
	}
	late := c.joinAs("late")
	c.setAllClocks(born - c.Now() - 30*time.Second)
	for i := range c.disks {
		c.disks[i] = new(fakeDisk)
		c.start(i, false)
	}
	c.RunFor(time.Second)
	c.giveIdentities(false)
	c.RunFor(29 * time.Second)
	if c.verdictFor(late, r) == Won {
		t.Error("the key was won again")
	}
}

func TestKnownIssueZeroSixFindsEveryIDInAFolderThatWasReplacedUnderLoad(t *testing.T) {
	known.Issue(t, "release 0.6.0 can't use a fingerprint, and nothing in a folder makes it wait")
	c := newClusterToday(t, 1, 3, 1)
	c.expect(0, 7, Won, ms)
	c.ageKeys()
	c.disks[0] = new(fakeDisk)
	c.RunUntil(Recent, c.restart(0).Voting)
	if _, found := agesForTheLastRelease(t, c.disks[0].files)[Key{Hash: 7}]; !found {
		t.Error("it would lack the key")
	}
}

func TestKnownIssueAClientThatPosesAsAProxyAndLeavesStopsNoOtherProxy(t *testing.T) {
	known.Issue(t, "any client may say that it is a proxy, and the room for silent ones is shared by tenant")
	c := newDiskCluster(t, 1, 1, 1)
	c.maxKeys = 8 * smallShard
	c.restartAll()
	poser, honest := c.connectProxy(0, 1, nil), c.connectProxy(0, 2, nil)
	poser.isPaused = true
	for key := range uint64(c.maxKeys/anchorDivisor + 1) {
		poser.ask(key)
	}
	c.RunFor(time.Minute)
	if v := honest.ask(1 << 20); v != Won {
		t.Errorf("a real proxy's new ID gets %v", v)
	}
}

// A slow disk keeps its mark set, even while no block is overdue.
func TestKnownIssueARegistrarThatIsKilledOnASlowDiskServesWhileAnotherAndAGatewayAreDead(t *testing.T) {
	known.Issue(t, "its last grants may be lost, and the gateway may only be paused")
	c := newDiskCluster(t, 1, 3, 2)
	c.answer(1, 7)
	c.nodes[1].Kill()
	c.registrars[2].Kill()
	c.RunFor(time.Second)
	c.disks[0].failed = c.registrars[0].WallClock()
	c.restart(0)
	c.RunFor(time.Minute)
	c.answer(0, 8)
}

func TestKnownIssueAGapThatCopiesHaveMadeUpForCausesNoLaterWait(t *testing.T) {
	known.Issue(t, "a folder doesn't record that a copy has filled a gap in its blocks")
	c := newDiskCluster(t, 1, 3, 2)
	c.answer(1, 7)
	c.disks[0].isFull = true
	c.RunFor(3 * time.Second)
	c.disks[0].isFull = false
	c.RunFor(LookBack)
	c.restart(0)
	c.RunFor(3 * LookBack)
	c.nodes[1].Kill()
	c.registrars[2].Kill()
	c.restart(0)
	c.RunFor(2 * LookBack)
	if v := c.stockVerdict(0, 8, 0); v != Won {
		t.Errorf("a new key is %v", v)
	}
}

func TestKnownIssueTimedIDsAreServedWhileMostDisksAreReadOnly(t *testing.T) {
	known.Issue(t, "such a registrar refuses gateways every new ID, though a lost folder alone lets no timed one win again")
	c := newDiskCluster(t, 1, 3, 1)
	c.RunFor(2 * LookBack)
	for i := range 3 {
		r := c.timed(uint64(10 + i))
		r.Stock = true
		a := c.request(0, r, 0, 100*ms)
		c.RunFor(150 * ms)
		if a.verdicts[0] != Won {
			t.Errorf("with %d such disks, a gateway gets %v", i, a.verdicts[0])
		}
		c.servers[i].opts.Disk = readOnlyDisk{c.disks[i]}
	}
}

func TestKnownIssueRegistrarsThatAllReturnOnOldDisksMakeNoSecondMajority(t *testing.T) {
	known.Issue(t, "they and their dispatchers see just what they would after a power cut that the controllers haven't survived")
	c := newDiskCluster(t, 1, 3, 2)
	c.RunFor(2 * time.Second)
	old := []*fakeDisk{c.disks[0].copy(), c.disks[1].copy(), c.disks[2].copy()}
	c.cut(1, c.nodes[0], c.registrars...)
	for i := range old {
		c.disks[i] = new(fakeDisk)
		c.RunUntil(Recent, c.restart(i).Voting)
	}
	c.returnBehindAPartition(old, c.nodes[0])
	c.RunFor(time.Minute)
	if c.stockVerdict(0, 7, 0) == Won {
		c.expectNoSecondWin(0)
	}
}

func TestKnownIssueARestartedRegistrarServesWithNoLeaderWhileAnotherIsDead(t *testing.T) {
	known.Issue(t, "it may have a successor behind a partition")
	c := newDiskCluster(t, 1, 3, 1)
	c.RunFor(2 * time.Second)
	c.led = nobody
	c.registrars[2].Kill()
	c.restart(0)
	c.RunFor(time.Minute)
	c.expect(0, 7, Won, ms)
}

func TestKnownIssueARegistrarThatLosesPowerServesWhileAnotherIsDead(t *testing.T) {
	known.Issue(t, "it looks like a clone of a host that runs on with the other")
	c := newDiskCluster(t, 1, 3, 1)
	c.RunFor(2 * time.Second)
	c.registrars[2].Kill()
	c.disks[0].reboots++
	c.restart(0)
	c.RunFor(time.Minute)
	c.expect(0, 7, Won, ms)
}

func TestKnownIssueANewProxyIsServedWhileMostDisksSyncNothing(t *testing.T) {
	known.Issue(t, "after a stop, no folder would know of it")
	c := newDiskCluster(t, 1, 3, 1)
	c.RunFor(2 * LookBack)
	c.syncIn(time.Hour)
	if v := c.connectProxy(0, 1, nil).askWithin(7, time.Second).verdicts[0]; v != Won {
		t.Errorf("it gets %v", v)
	}
}
