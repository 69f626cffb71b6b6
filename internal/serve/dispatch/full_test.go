package dispatch_test

import (
	"fmt"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
)

func TestAFullDispatcherSaysOverloaded(t *testing.T) {
	r, table := newCells(t, 1, "a", "b"), outcomes{}
	slow := &r.snapshot.Catalog.Types[0]
	slow.Slots, slow.Curve = 1, catalog.Curve{{Products: 1, Time: ms}, {Products: 1000, Time: 100 * ms}}
	r.snapshot.Workload.Classes[0].Deadline = time.Minute
	r.publish()
	r.addMachine(*slow, 0)
	r.addMachine(*slow, 1)
	r.connect()
	x, rows := r.sender("x", table), wire.Rows{Count: 1000, Format: wire.Format{IDBytes: 4, Features: 999}, IDs: make([]byte, 4000), Features: make([]byte, 999*4000)}
	for i := 0; len(table[fmt.Sprint("q", i-1)]) == 0; i++ {
		if i == 100 {
			t.Fatal("it has taken 400 MB")
		}
		x.post(fmt.Sprint("q", i), time.Minute, "a", func(q *route.Query) { q.Rows = rows })
		r.world.RunFor(5 * ms)
	}
	last := x.ids[len(x.ids)-1]
	x.send(0, last, time.Minute, "b")
	r.world.RunFor(100 * ms)
	expectKinds(t, table[last], wire.Overloaded, wire.Duplicate)
}
