package dispatch_test

import (
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/cut"
)

func TestManyCellsDoNotAllDialEachOtherAsOneGetsItsMachinesBack(t *testing.T) {
	t.Parallel()
	r := newCells(t, 1, strings.Split("abcdefghij", "")...)
	r.publishToAll()
	for seat := range 200 {
		r.addMachine(r.snapshot.Catalog.Types[0], seat)
	}
	r.connect()
	r.world.RunFor(3 * time.Second)
	own := r.working("a")
	r.nodes["a"].Cut(cut.Rule{ID: 1, Roles: []node.Role{node.Worker}})
	r.world.RunFor(15 * time.Second)
	if own == 0 || r.working("a") != 0 {
		t.Fatalf("it had %d machines, and has %d in the cut", own, r.working("a"))
	}
	links := map[[2]string]bool{}
	r.world.SetDelay(func(from, to node.Peer) time.Duration {
		if from.Role == node.Dispatcher && to.Role == node.Dispatcher && from.Name != "a" && to.Name != "a" {
			links[[2]string{from.Name, to.Name}] = true
		}
		return 0
	})
	r.nodes["a"].Heal(1)
	r.world.RunFor(6 * time.Second)
	if len(links) > 0 || r.working("a") != own {
		t.Errorf("the other cells opened %d links among themselves, and %d machines of %d are back", len(links), r.working("a"), own)
	}
}
