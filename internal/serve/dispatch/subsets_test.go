package dispatch_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
	"larkspur/lab/cut"
)

const subsetCells, machinesPerCell = 20, 3

// newManyCells has more cells than a small client uses.
func newManyCells(t *testing.T) *rig {
	t.Helper()
	names := []string{"a"}
	for i := 1; i < subsetCells; i++ {
		names = append(names, fmt.Sprint("d", i))
	}
	r := newCells(t, 1, names...)
	mid := r.snapshot.Catalog.Types[slices.IndexFunc(r.snapshot.Catalog.Types, func(k catalog.Type) bool { return k.Name == "mid" })]
	for seat := range subsetCells * machinesPerCell {
		r.addMachine(mid, seat)
	}
	r.connect()
	return r
}

// cellsWithMachines counts them by their last summaries.
func (r *rig) cellsWithMachines() (cells int) {
	for _, s := range r.summaries {
		if slices.ContainsFunc(s.Types, func(u config.Usage) bool { return u.Machines > 0 }) {
			cells++
		}
	}
	return cells
}

func TestCellsThatALoneSmallClientDoesNotUseKeepTheirMachines(t *testing.T) {
	t.Parallel()
	r := newManyCells(t)
	r.world.RunFor(6 * time.Second)
	// Its own stalls make its pings late, at its members alone.
	for range 100 {
		r.client.Cut(cut.Rule{ID: 1})
		r.world.RunFor(30 * time.Millisecond)
		r.client.Heal(1)
		r.world.RunFor(40 * time.Millisecond)
		if cells := r.cellsWithMachines(); cells != subsetCells {
			t.Fatalf("at %v, %d cells have machines", r.world.Now(), cells)
		}
	}
}

func TestAmongBusyCellsOneThatNoClientReachesGivesUpItsMachines(t *testing.T) {
	t.Parallel()
	r := newManyCells(t)
	env := r.start(node.Client, "busy")
	router := route.New(env, route.Options{Seeds: []string{r.dispatchers["a"].Addr()}, Done: func(*route.Result) {}})
	node.Every(env, 100*time.Microsecond, func() { // three quarters of the capacity
		router.Send(&route.Query{Due: env.Now(), Deadline: deadline, Rows: wire.Rows{Count: 240}, Generated: true})
	})
	r.world.RunFor(2 * time.Second)
	if r.cellsWithMachines() != subsetCells {
		t.Fatalf("before the cut, %d cells have machines", r.cellsWithMachines())
	}
	r.nodes["a"].Cut(cut.Rule{ID: 1, Roles: []node.Role{node.Client}})
	r.world.RunFor(2 * time.Second)
	if r.cellsWithMachines() != subsetCells-1 {
		t.Fatalf("after the cut, %d cells have machines", r.cellsWithMachines())
	}
}
