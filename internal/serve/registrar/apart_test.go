package registrar

import (
	"slices"
	"testing"
	"time"
)

func TestARegistrarIsNotReadyWhileItIsCutOffFromOneThatRuns(t *testing.T) {
	c := newDiskCluster(t, 1, 3, 1)
	expect := func(want ...bool) {
		t.Helper()
		c.RunFor(apartAfter + 2*time.Second)
		var said, reported []bool
		for i := range want {
			said, reported = append(said, c.servers[i].Obstacle() == ""), append(reported, c.reservers[0].Reports()[i].Voting)
		}
		if !slices.Equal(said, want) || !slices.Equal(reported, want) {
			t.Fatalf("they say %v and are reported as %v, want %v", said, reported, want)
		}
	}
	expect(true, true, true)
	c.cut(1, c.registrars[0], c.registrars[1])
	expect(false, false, true)
	c.expect(0, 7, Won, ms)
	c.registrars[0].Heal(1)
	expect(true, true, true)
	c.registrars[2].Kill()
	expect(true, true)
	c.registrars[1].Pause()
	expect(true)
}
