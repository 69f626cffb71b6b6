package main

import (
	"slices"

	"larkspur/test/audit/rig"
)

// cases each end with over 20 s after their last fault: 10 s are excused, and the next 10 s show whether it came back.
var cases = []struct {
	name                     string
	controllers, dispatchers int
	play                     func(*rig.Cluster)
}{
	{"overload", 3, 2, overload},
	{"bad-queries", 3, 2, badQueries},
	{"short-deadlines", 3, 2, shortDeadlines},
	{"racing-copies", 3, 4, racingCopies},
	{"deaf-client", 3, 2, deafClient},
	{"upgrade", 3, 2, upgrade},
	{"roster", 3, 1, roster},
	{"dispatcher-kill", 3, 3, dispatcherKill},
	{"dispatcher-pause", 3, 2, dispatcherPause},
	{"dispatcher-cuts", 3, 2, dispatcherCuts},
	{"dispatcher-alone", 3, 1, dispatcherAlone},
	{"dispatcher-cut-stock", 3, 3, dispatcherCutStock},
	{"registrars", 3, 2, registrars},
	{"workers", 3, 2, workers},
	{"hosts", 3, 2, hosts},
	{"reclaims", 3, 2, reclaims},
	{"empty-disk", 3, 2, lostDisk(rig.Empty)},
	{"old-disk", 3, 2, lostDisk(rig.Old)},
	{"no-majority", 3, 2, noMajority},
	{"deposed-leader", 3, 2, deposedLeader},
	{"rent-in-flight", 3, 2, rentInFlight},
	{"cut-then-crash", 3, 2, cutThenCrash},
	{"storm-2", 3, 2, storm},
	{"storm-8", 5, 8, storm},
}

const settle = 21

func except(nodes []*rig.Node, one *rig.Node) []*rig.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *rig.Node) bool { return n == one })
}

// hold keeps a fault for some seconds.
func hold(c *rig.Cluster, seconds float64, undo func()) {
	c.Sleep(seconds)
	undo()
}

// crash kills nodes together, and starts them again some seconds later.
func crash(c *rig.Cluster, seconds float64, disk rig.Disk, nodes ...*rig.Node) {
	for _, n := range nodes {
		n.Kill()
	}
	c.Sleep(seconds)
	for _, n := range nodes {
		n.Start(disk)
	}
}
