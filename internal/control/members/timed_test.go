package members_test

import (
	"testing"
	"time"

	"larkspur/internal/serve/registrar"
)

func TestMovedRegistrarsTakeATimedIDThatWasMadeBeforeThem(t *testing.T) {
	c := newClusterWith(t, 1, 3, 1, newFolders(5))
	c.RunFor(time.Minute)
	born := uint32(c.nodes["d0"].WallClock() / time.Second)
	first := c.reserveBorn("d0", 7, c.Now(), born)
	c.RunFor(time.Second)
	c.start("r3", "r4")
	c.change("r0", "r3")
	c.change("r1", "r4")
	repeat, other := c.reserveBorn("d0", 7, c.Now(), born), c.reserveBorn("d0", 8, c.Now(), born)
	c.RunFor(time.Second)
	if first.verdict != registrar.Won || repeat.verdict != registrar.Duplicate || other.verdict != registrar.Won {
		t.Errorf("an ID got %v and then %v, and another of its time got %v", first.verdict, repeat.verdict, other.verdict)
	}
}
