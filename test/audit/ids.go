package main

import (
	"fmt"
	"slices"
	"time"

	"larkspur/test/audit/judge"
	"larkspur/test/audit/rig"
)

// blips loses packets for 150 ms or so, at one dispatcher, all of them, or the registrars, while half of the IDs are resent.
func blips(c *rig.Cluster) {
	c.SetTraffic(rig.Traffic{Rated: 0.45, Resent: 0.5, Unnamed: 0.1})
	for _, seconds := range []float64{0.15, 0.15, 0.25, 0.45} {
		for _, nodes := range [][]*rig.Node{{c.Busy()}, c.Dispatchers, c.Registrars} {
			hold(c, seconds, c.Drop(nodes...))
			c.Sleep(1.5)
		}
	}
	c.Sleep(settle)
}

// heldUpStock has stock requests wait in their sockets, while other attempts of their IDs are answered.
// The partitions end just before TCP's retries, and the shortest is one that a server can't tell from an idle connection.
func heldUpStock(c *rig.Cluster) {
	c.SetTraffic(rig.Traffic{Rated: 0.3, Resent: 0.8})
	for i, seconds := range []float64{1.5, 3, 6.2, 12} {
		hold(c, seconds, c.Dispatchers[i%2].DropStock())
		c.Sleep(2)
	}
	c.Sleep(settle - 12)
}

// registrarOutages takes the majority away for less and more than the ID window.
func registrarOutages(c *rig.Cluster) {
	c.SetTraffic(rig.Traffic{Rated: 0.45, Resent: 0.5})
	for _, outage := range []struct {
		seconds float64
		disk    rig.Disk
		nodes   []*rig.Node
	}{{0, rig.Kept, c.Registrars}, {3, rig.Kept, c.Registrars[1:]}, {0, rig.Empty, c.Registrars[:2]}} {
		crash(c, outage.seconds, outage.disk, outage.nodes...)
		if outage.disk == rig.Empty {
			c.VouchWithin(6) // none is ready sooner
		}
		for _, n := range outage.nodes {
			n.AwaitReady()
		}
		c.Sleep(1.5)
	}
	first, second := c.Registrars[0].Pause(), c.Registrars[2].Pause()
	hold(c, 6, first)
	second()
	c.Sleep(settle - 6)
}

// registrarOldDisk gives a registrar back a folder from before its latest grants, while most IDs are resent. It restarts
// beside one that was down during those grants, and the only one that remembers them is frozen.
func registrarOldDisk(c *rig.Cluster) {
	c.SetTraffic(rig.Traffic{Rated: 0.3, Resent: 0.8})
	forgetful, witness, absent := c.Registrars[0], c.Registrars[1], c.Registrars[2]
	crash(c, 0, rig.Empty, forgetful)
	forgetful.AwaitReady()
	absent.Kill()
	c.Sleep(9) // so that both folders are older than any ID that is remembered
	resume := witness.Pause()
	crash(c, 0, rig.Old, forgetful)
	absent.Start(rig.Kept)
	hold(c, 5, resume)
	c.Sleep(settle - 5)
}

// subsetLoad is a share of the rating of 12 cells. With the resends it is about 800 attempts a second, as in other cases.
const subsetLoad = 0.03

// subsetClients names enough Go clients that each sends under 2% of a cell's capacity.
func subsetClients() (names []string) {
	for i := range 32 {
		names = append(names, fmt.Sprint("go-", i))
	}
	return names
}

// subsets resends IDs between clients that use different dispatchers, while dispatchers and registrars fail. Each
// client's load is light, since a busy one would use every dispatcher.
func subsets(c *rig.Cluster) {
	clients, stock := subsetClients(), slices.Repeat([]string{"json", "binary", "unary", "stream"}, 4)
	c.SetTraffic(rig.Traffic{Rated: subsetLoad, Resent: 0.6, Interfaces: slices.Concat(clients, stock)})
	c.Sleep(2)
	from := c.Now()
	c.Sleep(8)
	expectSubsets(c, clients, from)
	for i, seconds := range []float64{0.33, 0.45, 0.6} {
		hold(c, seconds, c.Busy().Pause())
		c.Sleep(1)
		resume := c.Registrars[i].Pause()
		hold(c, seconds, c.Busy().Cut("client"))
		crash(c, seconds, rig.Empty, c.Busy())
		resume()
		c.Sleep(1.5)
	}
	crash(c, 0.5, rig.Empty, c.Busy(), c.Registrars[0])
	c.Registrars[0].AwaitReady()
	hold(c, 0.25, c.Drop(c.Dispatchers[:6]...))
	c.Sleep(2)
	crash(c, 1, rig.Empty, slices.Concat(c.Dispatchers[3:], c.Registrars[1:])...)
	c.VouchWithin(owedAgain + 5)
}

// expectSubsets makes the case void unless most of the clients have lately left out two cells or more.
func expectSubsets(c *rig.Cluster, clients []string, from time.Duration) {
	cells, used := map[string]bool{}, map[string]map[string]bool{}
	for _, name := range clients {
		used[name] = map[string]bool{}
	}
	for _, x := range c.Seen(from) {
		if x.Outcome == judge.Predicted && used[x.Via] != nil {
			cells[x.Dispatcher], used[x.Via][x.Dispatcher] = true, true
		}
	}
	var widths []int
	for _, members := range used {
		widths = append(widths, len(members))
	}
	slices.Sort(widths)
	c.Logf("of %d cells, the Go clients use %v", len(cells), widths)
	if widths[len(widths)/2] > len(cells)-2 {
		c.Complain("evidence", "too few subsets: of %d cells, the Go clients use %v", len(cells), widths)
	}
}

// generatedIDs are served with no registrar, never end as "unavailable" in the library, and are refused when sent back.
func generatedIDs(c *rig.Cluster) {
	c.SetTraffic(rig.Traffic{Rated: 0.6, Unnamed: 1, Interfaces: []string{"go-a", "go-b", "json", "binary", "unary"}})
	c.Sleep(2)
	for _, n := range c.Registrars {
		n.Kill()
	}
	from := c.Now()
	c.Sleep(6)
	expectInTime(c, "with generated IDs and no registrar", from)
	hold(c, 0.6, c.Busy().Pause())
	c.Sleep(1)
	crash(c, 0.5, rig.Empty, c.Busy())
	for _, n := range c.Registrars {
		n.Start(rig.Kept)
	}
	c.Sleep(3)
	crash(c, 0.1, rig.Empty, c.Dispatchers...)
	c.Sleep(settle)
}

// expectInTime holds a stretch to 99%, where the documents promise more than promise 2 does.
func expectInTime(c *rig.Cluster, when string, from time.Duration) {
	var all, missed int
	for _, x := range c.Seen(from) {
		if x.Purpose != judge.Load {
			continue
		}
		all++
		if x.Outcome != judge.Predicted || x.Ended-x.Due > x.Deadline {
			missed++
		}
	}
	if all == 0 || 100*missed > all {
		c.Complain("in-time", "%d of %d queries were missed %s", missed, all, when)
	}
}
