package registrar

import (
	"slices"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/node"
)

// replaceBehindAPartition cuts the first reserver and registrars off from the rest, who get a reserver of their own, and new
// processes for the first addresses. Those have the given disks, or empty ones.
func (c *cluster) replaceBehindAPartition(cutOff, replaced int, disks ...*fakeDisk) (heal func()) {
	old, rest := slices.Concat(c.nodes[:1], c.registrars[:cutOff]), slices.Clone(c.registrars[cutOff:])
	for i, addr := range c.addrs[:replaced] {
		n := c.Start(node.Peer{Role: node.Registrar, Name: "new-" + addr})
		disks, rest = append(disks, new(fakeDisk)), append(rest, n)
		o := Options{Listen: "new-" + addr, Disk: disks[i], Host: disks[i].host, Boot: 1 + disks[i].reboots, MaxKeys: c.maxKeys}
		c.replacements = append(c.replacements, must(New(resolver{n, c}, o)))
	}
	for _, addr := range c.addrs[:replaced] {
		c.point(addr, "new-"+addr, "")
		for _, n := range old {
			c.point(addr, addr, n.Self().Name)
		}
	}
	late := c.joinAs("late")
	for _, n := range old {
		c.cut(1, n, append(rest, c.nodes[late])...)
	}
	return func() {
		for _, n := range old {
			n.Heal(1)
			for _, addr := range c.addrs {
				c.point(addr, "", n.Self().Name)
			}
		}
	}
}

func TestAReplacementBehindATotalPartitionMakesNoSecondMajority(t *testing.T) {
	for _, size := range [][2]int{{3, 1}, {5, 1}, {5, 2}} {
		for _, twist := range []string{"none", "a restart", "an earlier identity", "an earlier identity and a restart", "a snapshot", "a new copy", "a restart with no disk"} {
			registrars, replaced := size[0], size[1]
			c := newDiskCluster(t, 1, registrars, 1)
			c.RunFor(time.Second)
			disk := new(fakeDisk)
			if twist == "a snapshot" {
				disk = c.disks[0].copy()
				c.RunFor(2 * copiedAfter)
			}
			if twist == "a new copy" {
				disk = c.disks[0].copy()
				disk.isCopy = true
			}
			if strings.Contains(twist, "identity") {
				disk, c.disks[0] = c.disks[0], disk
				c.RunUntil(time.Minute, c.restart(0).Voting)
			}
			heal := c.replaceBehindAPartition(majorityOf(registrars), replaced, disk)
			if strings.Contains(twist, "no disk") {
				c.RunFor(time.Second)
				c.disks[registrars-1] = new(fakeDisk)
			}
			if strings.Contains(twist, "restart") {
				c.restart(registrars - 1)
			}
			if won := c.race(0, 1, 20*time.Second); won[0] == 0 {
				t.Errorf("%v, %s: the old majority doesn't serve", size, twist)
			}
			c.expect(0, 7, Won, ms)
			heal()
			c.race(0, 1, 20*time.Second)
			if strings.Contains(twist, "no disk") && replaced+1 >= majorityOf(registrars) {
				c.giveIdentities(false)
				c.race(0, 1, 20*time.Second)
			}
			c.registrars[registrars-1].Kill()
			c.expect(1, 7, Duplicate, ms)
			c.expect(1, 8, Won, ms)
		}
	}
}

func TestRegistrarsThatKeepTheirDisksServeWhileAnotherIsDead(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 1)
	c.RunFor(time.Second)
	c.registrars[2].Kill()
	for key, restarted := range [][]int{{0}, {1}, {0, 1}} {
		for _, i := range restarted {
			c.restart(i)
		}
		c.RunFor(LookBack + 2*heartbeatEvery)
		c.expect(0, uint64(key), Won, ms)
	}
}

func TestADiskThatWasFullIsNotTakenForACopy(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 1)
	c.RunFor(time.Second)
	c.registrars[2].Kill()
	c.disks[0].isFull = true
	c.RunFor(2 * copiedAfter)
	c.restart(0)
	c.RunFor(LookBack + 2*heartbeatEvery)
	c.expect(0, 7, Won, ms)
}

func TestAClusterIsFoundedWithOneRegistrarMissing(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 0)
	c.registrars[2].Kill()
	c.restart(0)
	c.restart(1)
	c.joinAs("first")
	c.found()
	c.RunFor(LookBack + 2*heartbeatEvery)
	c.expect(0, 7, Won, ms)
}

func TestAClusterIsFoundedAgainOnTwoRegistrarsOfWhichOneHasRestarted(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 0)
	first := c.joinCluster(1, c.addrs)
	c.registrars[2].Kill()
	c.RunUntil(time.Minute, c.restart(0).Voting)
	c.nodes[first].Kill()
	for _, d := range c.disks {
		*d = fakeDisk{files: make([][]byte, 1)} // as each is for the next cluster
	}
	second := c.joinCluster(2, c.addrs)
	c.found()
	c.RunFor(LookBack)
	c.expect(second, 7, Won, ms)
}

func TestARegistrarWithADeadPeersDiskFindsItsOwnAddress(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 1)
	c.RunFor(time.Second)
	c.registrars[2].Kill()
	c.disks[0] = c.disks[2]
	s := c.restart(0)
	c.RunFor(staleFor + LookBack)
	if s.briefing.addr != c.addrs[0] || !s.peers.acceptMe(c.addrs) {
		t.Errorf("it takes itself for %s", s.briefing.addr)
	}
}

// The second has restarted on the IP address that the first once had.
func TestARegistrarThatIsFirstDialledByAnothersNameDisownsIt(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 1)
	c.RunFor(time.Second)
	c.point(c.addrs[0], c.addrs[1], "")
	c.point(c.addrs[1], "nowhere", "")
	c.restart(1)
	c.joinAs("late")
	for key := range uint64(20) {
		c.RunFor(time.Second)
		c.expect(0, key, Won, ms)
	}
	clear(c.names)
	c.RunFor(2 * LookBack)
	if i := slices.IndexFunc(c.servers, func(s *Server) bool { return !s.Voting() }); i >= 0 {
		t.Errorf("registrar %d doesn't vote", i)
	}
}

func TestRegistrarsThatAreGivenEachOthersDisksComeToVote(t *testing.T) {
	for name, mix := range map[string]func([]*fakeDisk){
		"swapped": func(d []*fakeDisk) { d[0], d[1] = d[1], d[0] },
		"rotated": func(d []*fakeDisk) { d[0], d[1], d[2] = d[1], d[2], d[0] },
		"cloned":  func(d []*fakeDisk) { d[0], d[1] = d[2].copy(), d[2].copy() },
	} {
		c := newDiskCluster(t, 1, 3, 1)
		c.expect(0, 7, Won, ms)
		c.RunFor(time.Second)
		mix(c.disks)
		c.restartAll()
		c.giveIdentities(false) // most have lost their own
		c.RunFor(2 * LookBack)
		if i := slices.IndexFunc(c.servers, func(s *Server) bool { return !s.Voting() }); i >= 0 {
			t.Fatalf("%s: registrar %d doesn't vote", name, i)
		}
		c.expect(0, 7, Duplicate, ms)
		c.expect(0, 8, Won, ms)
	}
}
