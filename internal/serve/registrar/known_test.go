package registrar

import (
	"testing"
	"time"

	"larkspur/lab/known"
)

// journal/bounds-of-one-response.md says which of these have no fix, and which have one that isn't built.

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

func TestKnownIssueAStoppedGatewaysAnswerOutlastsALostMajority(t *testing.T) {
	known.Issue(t, "a stopped host looks dead, and the registrars can't wait for a dead one")
	c := newCluster(t, 1, 3, 2)
	c.stock().Answered()
	c.nodes[0].Pause()
	for i := range c.registrars {
		c.restart(i)
	}
	c.RunFor(2 * LookBack)
	c.expectNoSecondWin(0)
}

func TestKnownIssueAReplacedRegistrarServesOnBehindATotalPartition(t *testing.T) {
	known.Issue(t, "each side looks like a cluster that has lost one registrar, and must serve")
	c := newCluster(t, 1, 3, 1)
	spare, _ := c.startSpare()
	c.point(c.addrs[0], "spare", "spare", "late", c.addrs[2])
	c.joinAs("late")
	for _, n := range append(c.nodes[:1:1], c.registrars[:2]...) {
		c.cut(1, n, spare, c.registrars[2], c.nodes[1])
	}
	c.RunFor(2 * LookBack)
	c.stockVerdict(0, 7, 0)
	c.expectNoSecondWin(0)
}
