package dispatch_test

import (
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
	"larkspur/lab/cut"
)

// The queries go straight to the cell, or through a dispatcher without machines, which passes them on.
func TestTheWayBackShortensTheDeadlineAndIsNoWait(t *testing.T) {
	t.Parallel()
	const queries, gap = 2000, 250 * time.Microsecond
	back := wire.WayBack{Usual: 2 * ms, Margin: deadline / 4}
	for _, to := range []string{"a", "standby"} {
		r := newCells(t, 1, "a", "standby")
		all := r.snapshot.Membership.Dispatchers
		r.snapshot.Membership.Dispatchers = all[:1] // so every machine attaches to the first
		for seat := range 200 {
			r.addMachine(r.snapshot.Catalog.Types[0], seat)
		}
		r.nodes["standby"].Cut(cut.Rule{ID: 1, Roles: []node.Role{node.Worker}})
		r.snapshot.Membership.Dispatchers = all
		gateway, predicted := r.start(node.Dispatcher, "gateway"), 0
		router := route.New(gateway, route.Options{Seeds: []string{all[0].Addr}, Done: func(res *route.Result) {
			if took := gateway.Now() - time.Duration(res.Handle); res.Outcome == wire.Predicted && took <= deadline-back.Margin {
				predicted++
			}
		}})
		r.world.RunFor(3 * time.Second)
		for i := range queries {
			gateway.NewTimer(func() {
				now, rows := gateway.Now(), wire.Rows{Count: 1 + gateway.Rand().IntN(500)}
				router.Send(&route.Query{Handle: uint64(now), Key: uint64(i), To: to, Due: now, Deadline: deadline, Back: back, Reserved: true, Rows: rows})
			}).Set(gateway.Now() + time.Duration(i)*gap)
		}
		r.world.RunFor(queries*gap + deadline)
		if predicted < queries*99/100 {
			t.Errorf("by %s, only %d of %d answers left time for the way back", to, predicted, queries)
		}
		told := r.dispatchers["a"].Explain(queries / 2)
		if len(told) != 1 || told[0].Received > back.Usual {
			t.Errorf("by %s, the cell took the way back for age: %+v", to, told)
		}
	}
}
