package dispatch_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/cut"
)

var manyCells = strings.Split("abcdefghij", "")

func (r *rig) dialsBy(names []string) (dials int) {
	for _, name := range names {
		dials += r.nodes[name].Dials
	}
	return dials
}

func TestManyCellsDoNotAllDialEachOtherAsOneGetsItsMachinesBack(t *testing.T) {
	t.Parallel()
	r := newCells(t, 1, manyCells...)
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
	before := r.dialsBy(manyCells[1:])
	r.nodes["a"].Heal(1)
	r.world.RunFor(6 * time.Second)
	if links := r.dialsBy(manyCells[1:]) - before; links > 0 || r.working("a") != own {
		t.Errorf("the other cells opened %d links, and %d machines of %d are back", links, r.working("a"), own)
	}
}

func TestTheLossOfOneOfManyCellsBringsNoBurstOfHandshakes(t *testing.T) {
	t.Parallel()
	r := newCells(t, 1, manyCells...)
	r.publishToAll()
	const each = 100
	for seat := range each * len(manyCells) {
		r.addMachine(r.snapshot.Catalog.Types[0], seat)
	}
	r.connect()
	r.world.RunFor(3 * time.Second)
	r.nodes["a"].Kill()
	all, working := slices.Collect(maps.Keys(r.nodes)), 0
	for range 20 {
		before := r.dialsBy(all)
		r.world.RunFor(50 * ms)
		if dials := r.dialsBy(all) - before; dials > each/2 {
			t.Fatalf("%d connections were dialled in 50 ms", dials)
		}
	}
	for _, name := range manyCells[1:] {
		working += r.working(name)
	}
	if working != each*len(manyCells) {
		t.Errorf("after a second, %d machines serve", working)
	}
}
