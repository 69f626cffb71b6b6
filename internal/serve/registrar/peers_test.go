package registrar

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/lab/virtual"
)

// resolver is an Env whose dials go by its node's own list of names.
type resolver struct {
	*virtual.Node
	cluster *cluster
}

func (r resolver) Dial(addr string, role node.Role, h node.Handler) node.Conn {
	return r.Node.Dial(cmp.Or(r.cluster.names[[2]string{r.Self().Name, addr}], r.cluster.names[[2]string{"", addr}], addr), role, h)
}

// point has an address lead elsewhere for those nodes, or with "", for all. Open connections stay.
func (c *cluster) point(addr, to string, nodes ...string) {
	for _, name := range nodes {
		c.names[[2]string{name, addr}] = to
	}
}

// startSpare starts a registrar whose own address is in no lineup.
func (c *cluster) startSpare() (*virtual.Node, *Server) {
	n := c.Start(node.Peer{Role: node.Registrar, Name: "spare"})
	return n, must(New(resolver{n, c}, Options{Listen: "spare"}))
}

func (c *cluster) joinAs(name string) int {
	c.join(node.Peer{Role: node.Dispatcher, Name: name})
	return len(c.nodes) - 1
}

// race has two reservers ask for the same new keys for that long, and returns how many each has won.
func (c *cluster) race(a, b int, length time.Duration) (won [2]int) {
	c.t.Helper()
	for end := c.Now() + length; c.Now() < end; {
		key := uint64(1000 + len(c.reservations))
		x, y := c.reserve(a, key, 100*ms), c.reserve(b, key, 100*ms)
		c.RunFor(150 * ms)
		if x.verdicts[0] == Won && y.verdicts[0] == Won {
			c.t.Fatalf("both won a key at %v", c.Now())
		}
		won[0], won[1] = won[0]+int(flag(x.verdicts[0] == Won)), won[1]+int(flag(y.verdicts[0] == Won))
	}
	return won
}

// One reserver has the old process and the second registrar, and the other has the new process and the third.
func TestAProcessAndItsReplacementNeverMakeTwoMajorities(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := newCluster(t, rapid.Uint64().Draw(t, "seed"), 3, 1)
		c.startSpare()
		c.cut(1, c.nodes[0], c.registrars[2])
		c.RunFor(rapid.SampledFrom([]time.Duration{0, 10 * time.Second, 2 * Recent}).Draw(t, "before the name moves"))
		c.expect(0, 7, Won, ms)
		c.point(c.addrs[0], "spare", "spare", "late")
		for i := 1; i < 3; i++ {
			if rapid.Bool().Draw(t, "a peer sees the new name") {
				c.point(c.addrs[0], "spare", c.addrs[i])
			}
			if rapid.Bool().Draw(t, "it is cut from the old process") {
				c.cut(i, c.registrars[0], c.registrars[i])
			}
		}
		late := c.joinAs("late")
		c.cut(1, c.nodes[late], c.registrars[1])
		for range 15 {
			c.race(0, late, time.Second)
			if c.verdictOn(7, 0) == Won {
				t.Fatalf("an earlier key was won again at %v", c.Now())
			}
		}
	})
}

func TestAReplacedProcessStopsAndItsReplacementVotes(t *testing.T) {
	for _, registrars := range []int{1, 3, 5} {
		c := newCluster(t, 1, registrars, 1)
		stopped := false
		c.servers[0].opts.OnReplaced = func() { stopped = true }
		_, spare := c.startSpare()
		c.point(c.addrs[0], "spare", "")
		late := c.joinAs("late")
		c.race(0, late, 10*time.Second)
		c.expect(late, 7, Won, ms)
		if !stopped || !spare.Voting() || slices.ContainsFunc(c.servers[1:], func(s *Server) bool { return !s.Voting() }) {
			t.Errorf("of %d, the old one has stopped: %v, and the new one votes: %v", registrars, stopped, spare.Voting())
		}
	}
}

func TestOneProcessUnderTwoNamesHasOneVote(t *testing.T) {
	c := newCluster(t, 1, 3, 0)
	c.point(c.addrs[1], c.addrs[0], "")
	c.joinAs("first")
	c.RunFor(time.Second)
	c.expect(0, 7, Won, ms)
	if r := c.reservers[0].Reports(); r[0].Voting && r[1].Voting {
		t.Error("it is reported to vote twice")
	}
	c.registrars[2].Kill()
	c.RunFor(ms)
	c.expect(0, 8, Unknown, ms)
}

// joinCluster adds a reserver of the cluster that was founded at that time, on those registrars.
func (c *cluster) joinCluster(founded uint64, addrs []string) int {
	who := c.joinAs(fmt.Sprint("of-", founded))
	v := &config.Snapshot{Registrars: addrs, Handover: config.Handover{Founded: founded, Number: founded}}
	c.reservers[who].Config = func() *config.Snapshot { return v }
	c.RunFor(time.Second)
	return who
}

func TestALaterFoundingTakesNeitherAReserverNorARegistrarThatIsInUse(t *testing.T) {
	c := newCluster(t, 1, 5, 0)
	own := c.joinCluster(1, c.addrs[:3])
	c.expect(own, 7, Won, ms)
	c.joinCluster(2, c.addrs[2:])
	c.registrars[0].Kill()
	c.expect(own, 7, Duplicate, ms)
	c.expect(own, 8, Won, ms)
}

func TestRegistrarsGoOverToAnotherClusterOnceTheirOwnIsSilentAndKeepTheirKeys(t *testing.T) {
	c := newCluster(t, 1, 3, 0)
	own := c.joinCluster(2, c.addrs)
	other := c.joinCluster(1, c.addrs)
	c.expect(own, 7, Won, ms)
	c.expect(other, 8, Unknown, ms)
	c.nodes[own].Kill()
	c.RunFor(Window)
	c.expect(other, 8, Unknown, ms)
	c.RunFor(2 * time.Second)
	c.expect(other, 8, Won, ms)
	c.expect(other, 7, Duplicate, ms)
}

func TestARegistrarThatIsNotBriefedOrNotAcceptedDoesNotSayThatItVotes(t *testing.T) {
	for name, fault := range map[string]func(*cluster){
		"briefed":  func(c *cluster) { c.reservers[0].membership.Size = 2 },
		"accepted": func(c *cluster) { c.point(c.addrs[0], "nowhere", c.addrs[1:]...) },
	} {
		c := newCluster(t, 1, 3, 1)
		fault(c)
		s := c.restart(0)
		c.RunFor(2 * Recent)
		if s.Voting() || !s.recovery.caughtUp() {
			t.Errorf("not %s: it has its copies: %v, and votes: %v", name, s.recovery.caughtUp(), s.Voting())
		}
	}
}

func TestAllRegistrarsAndTheirReplacementsNeverMakeTwoMajorities(t *testing.T) {
	c := newCluster(t, 1, 3, 1)
	for _, addr := range c.addrs {
		must(New(resolver{c.Start(node.Peer{Role: node.Registrar, Name: "new-" + addr}), c}, Options{Listen: "new-" + addr}))
		c.point(addr, "new-"+addr, "")
		c.point(addr, addr, addr) // a pod has its own name in its hosts file
	}
	late := c.joinAs("late")
	c.race(0, late, 20*time.Second)
	c.expect(0, 7, Won, ms)
	c.expect(late, 7, Duplicate, ms)
}

func TestRegistrarsThatWereFirstDialledByEachOthersNamesComeToVote(t *testing.T) {
	for _, misled := range []string{"", "dispatcher-0", "registrar-0", "registrar-2"} {
		c := newCluster(t, 1, 3, 1)
		c.point(c.addrs[0], c.addrs[1], misled)
		c.point(c.addrs[1], c.addrs[0], misled)
		for i := range 2 {
			c.restart(i).opts.OnReplaced = func() { t.Errorf("with %q misled, registrar %d exits", misled, i) }
		}
		c.RunFor(2 * time.Second)
		clear(c.names)
		late := c.joinAs("late")
		c.RunFor(15 * time.Second)
		c.registrars[2].Kill()
		c.expect(0, 7, Won, ms)
		c.expect(late, 8, Won, ms)
	}
}

func TestAnotherClustersFirstDispatcherMakesNoRegistrarFresh(t *testing.T) {
	c := newCluster(t, 1, 3, 0)
	c.joinCluster(1, c.addrs)
	s := c.restart(0)
	s.opts.MayBeFresh = true
	c.RunFor(time.Second)
	stray := c.joinCluster(2, c.addrs)
	c.reservers[stray].UnusedAt(c.nodes[stray].Now())
	c.RunFor(time.Second)
	if s.recovery.whole() {
		t.Error("it takes its empty table for whole")
	}
}

func TestAReplacementVouchesForNothingFromWhileTheOldProcessRan(t *testing.T) {
	c := newCluster(t, 1, 3, 1)
	n, spare := c.startSpare()
	c.cut(1, n, c.registrars...)
	c.point(c.addrs[0], "spare", "")
	c.joinAs("late")
	c.RunFor(2 * Recent)
	n.Heal(1)
	c.RunFor(Window)
	if got := spare.recovery.remembers(); got > Window {
		t.Errorf("it says that it remembers for %v", got)
	}
}

// The second has restarted on the IP address that the first once had, and the first's name leads there now and then.
func TestAStaleNameStopsNoHealthyRegistrar(t *testing.T) {
	c := newCluster(t, 1, 3, 1)
	c.point(c.addrs[0], c.addrs[1], c.addrs[1])
	c.restart(1)
	for step := range 30 {
		c.RunFor(time.Second)
		if !c.servers[0].Voting() {
			t.Fatalf("the first stopped voting after %d s", step)
		}
		clear(c.names)
		if step%2 == 1 {
			c.point(c.addrs[0], c.addrs[1], c.addrs[1:]...)
		}
	}
}
