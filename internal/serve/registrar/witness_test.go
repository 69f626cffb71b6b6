package registrar

import (
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/virtual"
)

// returnBehindAPartition starts the earlier hosts of the first addresses on those disks. They reach only each other, and the nodes beside them.
func (c *cluster) returnBehindAPartition(disks []*fakeDisk, beside ...*virtual.Node) (servers []*Server) {
	for i, disk := range disks {
		n := c.Start(node.Peer{Role: node.Registrar, Name: "old-" + c.addrs[i]})
		c.cut(1, n, c.registrars...)
		s := must(New(resolver{n, c}, Options{Listen: n.Self().Name, Disk: disk, Boot: 1, MaxKeys: c.maxKeys}))
		s.briefing.briefed = true // as by most dispatchers, if those are on its side
		servers, beside = append(servers, s), append(beside, n)
	}
	for _, n := range beside {
		for _, addr := range c.addrs[:len(disks)] {
			c.point(addr, "old-"+addr, n.Self().Name)
		}
	}
	return servers
}

// The first dispatcher is cut off. The first two registrars are replaced, one at a time. Then their old hosts return on its side, with
// their disks rolled back.
func TestOldFoldersThatReturnBehindAPartitionMakeNoSecondMajority(t *testing.T) {
	for _, leads := range []string{"the successors", "the old ones"} {
		c := newDiskCluster(t, 1, 3, 2)
		c.RunFor(2 * time.Second)
		old := []*fakeDisk{c.disks[0].copy(), c.disks[1].copy()}
		c.cut(1, c.nodes[0], c.registrars...)
		if leads == "the old ones" {
			c.led = nobody
		}
		for i := range old {
			c.disks[i] = new(fakeDisk)
			c.restart(i)
			c.RunFor(2 * LookBack)
		}
		returned := c.returnBehindAPartition(old, c.nodes[0])
		if leads == "the old ones" {
			c.led = func() []*Server { return returned }
		}
		c.RunFor(time.Minute)
		if won := c.race(0, 1, 10*time.Second); (won[0] > 0) != (leads == "the old ones") || (won[1] > 0) != (leads == "the successors") {
			t.Errorf("the leader reaches %s, and the sides win %v", leads, won)
		}
	}
}

// The first registrar is cut off and replaced, and runs on. The second then restarts on its side, on a disk from before that.
func TestAReplacedRegistrarThatRunsOnIsNoWitness(t *testing.T) {
	for _, isLed := range []bool{false, true} {
		c := newDiskCluster(t, 1, 3, 1)
		c.RunFor(2 * time.Second)
		old := c.disks[1].copy()
		c.replaceBehindAPartition(1, 1)
		c.RunUntil(time.Minute, c.replacements[0].Voting)
		c.disks[1] = old
		c.point(c.addrs[0], c.addrs[0], c.addrs[1])
		c.registrars[0].Heal(1)
		c.nodes[0].Heal(1)
		late, successor := c.nodes[1], c.replacements[0].env.(resolver).Node
		c.led = func() []*Server { return nil }
		s := c.restart(1)
		for _, n := range []*virtual.Node{c.nodes[0], c.registrars[0], c.registrars[1]} {
			c.cut(2, n, late, successor, c.registrars[2])
		}
		s.briefing.briefed = true
		c.RunFor(time.Second)
		if isLed { // too late for the first to hear of its successor from the second
			c.cut(3, c.registrars[0], c.registrars[1])
			c.led = func() []*Server { return []*Server{s} }
		}
		c.RunFor(2 * LookBack)
		if won := c.race(0, 1, 10*time.Second); won[0] > 0 {
			t.Errorf("led: %v; the sides win %v", isLed, won)
		}
	}
}

func TestAMajorityThatRestartsVotesOnceItHasHeardEveryRegistrarOrALeader(t *testing.T) {
	for name, witness := range map[string]func(*cluster){
		"the third": func(c *cluster) { c.restart(2) },
		"a leader":  func(c *cluster) { c.led = c.running },
	} {
		for _, reboots := range []uint64{0, 1} {
			c := newDiskCluster(t, 1, 3, 1)
			c.RunFor(2 * time.Second)
			c.expect(0, 7, Won, ms)
			c.led = nobody
			for i, d := range c.disks {
				c.registrars[i].Kill()
				d.reboots = reboots
			}
			c.restart(1)
			s := c.restart(0)
			c.expectWait(2 * LookBack)
			if why := s.Obstacle(); !strings.Contains(why, "the leading controller, or from every other registrar") {
				t.Errorf("it says %q", why)
			}
			witness(c)
			c.RunFor(2 * time.Second)
			if old, fresh := c.stockVerdict(0, 7, 0), c.stockVerdict(0, 8, 0); old != Duplicate || fresh != Won {
				t.Errorf("with %s, after %d reboots, an old key is %v and a new one %v", name, reboots, old, fresh)
			}
		}
	}
}

func TestABlankRegistrarIsNoWitness(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 1)
	c.RunFor(2 * time.Second)
	c.led, c.disks[2] = nobody, new(fakeDisk)
	c.restartAll()
	c.expectWait(LookBack)
}

// The clone's folder doesn't have the dispatcher on the original's side, or it would wait for that in any case.
func TestACloneOfOneRunningHostMakesNoSecondMajority(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 1)
	c.RunFor(2 * time.Second)
	c.nodes[0].Post(c.reservers[0].Close)
	c.RunFor(time.Second)
	clone := c.disks[0].copy()
	clone.reboots++
	c.nodes, c.reservers = nil, nil
	c.joinAs("second")
	c.RunFor(time.Second)
	c.replaceBehindAPartition(2, 1, clone)
	if won := c.race(0, 1, time.Minute); won[0] == 0 {
		t.Error("the old majority doesn't serve")
	}
}
