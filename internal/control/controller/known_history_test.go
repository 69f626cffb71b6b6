package controller

import (
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/node/checked"
	"larkspur/internal/control/consensus"
	"larkspur/internal/serve/uplink"
	"larkspur/lab/known"
)

func TestAMadeUpVersionHaltsNothingInARollCall(t *testing.T) {
	r := ready(t, settings(100, 3000))
	r.killControllers()
	r.startControllers()
	liar := r.world.Start(node.Peer{Role: node.Dispatcher, Name: "d9"})
	for range 50 {
		for _, peer := range peers {
			join := uplink.Join{Dispatcher: config.Dispatcher{Name: "d9", Addr: "d9"}, Used: uplink.Used{Version: 1 << 50, Hash: "0123"}}
			checked.SendJSON(liar.Dial(peer, node.Controller, deaf{}), uplink.KindJoin, join)
		}
		r.RunFor(100 * time.Millisecond)
	}
	r.expect(!r.halted(), "the controllers halted")
}

func TestKnownIssueTheRatingFallsWhenEveryDispatcherFreezes(t *testing.T) {
	known.Issue(t, "the rating stands, since a partition from the controllers looks the same")
	t.Parallel()
	r := ready(t, settings(100, 3000))
	for _, d := range r.dispatchers {
		d.node.Pause()
	}
	r.await("a rating of 0", 10*time.Second, func() bool { return r.latest().RatedQPS == 0 })
}

func TestAClusterThatIsFoundedAnewShowsTheLostOnesBill(t *testing.T) {
	t.Parallel()
	r := ready(t, settings(100, 3000))
	r.killControllers()
	r.restartDispatchers(r.dispatchers)
	r.disks, r.versions = [3]consensus.MemoryDisk{}, nil
	r.startControllers()
	r.RunFor(time.Minute)
	r.expect(r.halted() || r.leader().Status().LedgerRate == r.billed, "the cloud bills %d", r.billed)
}
