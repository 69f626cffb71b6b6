package members_test

import (
	"strings"
	"testing"
	"time"

	"larkspur/internal/control/members"
	"larkspur/internal/serve/registrar"
)

// pauseWithAnAnswer has d1 win a key for a stock caller, and pauses it.
func (c *cluster) pauseWithAnAnswer(key uint64) {
	n := c.nodes["d1"]
	r := registrar.Request{Key: registrar.Key{Hash: key}, Stock: true, SentAfter: n.Now(), By: n.Now() + registrar.Patience}
	n.Post(func() { c.dispatchers["d1"].reserver.ReserveForClient(r, false, func(registrar.Verdict) {}) })
	c.RunFor(time.Second)
	n.Pause()
}

func TestTheLeaderShowsKeptIDsUntilTheyAreReleased(t *testing.T) {
	c := newClusterWith(t, 1, 3, 2, newFolders(3))
	c.pauseWithAnAnswer(7)
	c.RunFor(time.Minute)
	for _, want := range []int{1, 0} {
		for _, r := range c.controllers[c.leader()].Members().Registrars(nil) {
			if r.KeptIDs != want || r.KeptFor != want || (r.KeptPart > 0) != (want > 0) {
				t.Errorf("want %d kept, and the leader shows %+v", want, r)
			}
		}
		c.must(c.edit(members.Edit{ReleaseIDs: true}))
		c.RunFor(5 * time.Second)
	}
}

func TestTheLeaderNamesTheWaitForAGatewayThatIsLostWithMostRegistrarsPower(t *testing.T) {
	c := newClusterWith(t, 1, 3, 3, newFolders(3))
	c.pauseWithAnAnswer(7)
	for _, name := range []string{"r0", "r1"} {
		c.folders[name].(*folder).reboots++
	}
	c.start("r0", "r1")
	c.await("asking for the word", 15*time.Second, func() bool { change := c.underWay(); return change != nil && change.NeedsOperator })
	c.RunFor(registrar.Recent)
	c.expect("d0", 8, unknown)
	if why := c.waitsFor(); !strings.HasPrefix(why, "1 silent") || !strings.Contains(why, "larkspur members release-ids") {
		t.Fatalf("they wait for %q", why)
	}
	c.must(c.edit(members.Edit{ReleaseIDs: true}))
	c.RunFor(3 * time.Second)
	c.expect("d0", 8, won)
	if change := c.underWay(); change != nil {
		t.Fatalf("after the word, the leader shows %+v", change)
	}
}
