package registrar

import (
	"testing"
	"time"
)

// Nothing is lost, and no other node's clock is ever wrong.
func TestOneClockThatIsAheadAsAllRestartDoesNoLastingHarm(t *testing.T) {
	c := newClusterToday(t, 1, 3, 2)
	c.setClocks(365*24*time.Hour, c.registrars[0])
	c.restartAll()
	c.setClocks(0, c.registrars[0])
	c.RunFor(2 * Recent)
	c.roll()
	c.expectFor(1, c.timed(8), Won)
}

// All lose power, and the first two lose the key with their last second. One of those doesn't come back. The other boots with its clock behind,
// which may then be put right.
func TestOneClockThatIsBehindAtABootLetsNoTimedIDWinAgain(t *testing.T) {
	for _, then := range []time.Duration{0, -12 * time.Second} {
		bootWithTheClockBehind(t, then)
	}
}

func bootWithTheClockBehind(t *testing.T, then time.Duration) {
	c := newClusterToday(t, 1, 3, 1)
	c.cut(1, c.nodes[0], c.registrars[2])
	c.cut(2, c.registrars[2], c.registrars[:2]...)
	synced, r := c.disks[0].copy(), c.timed(7)
	c.expectFor(0, r, Won)
	c.nodes[0].Kill()
	c.registrars[1].Kill()
	c.disks[0] = synced
	c.setClocks(-20*time.Second, c.registrars[0])
	c.restart(0)
	c.registrars[2].Heal(2)
	late := c.joinAs("late")
	c.RunFor(time.Second)
	c.setClocks(then, c.registrars[0])
	c.RunFor(2 * LookBack)
	c.expectFor(late, r, Untimely)
	c.setClocks(0, c.registrars[0])
	c.expectFor(late, c.timed(8), Won)
}
