package dispatch_test

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
	"larkspur/lab/long"
)

// missedInHandovers restarts a lone cell's dispatcher three times, while one tenant sends 80% of its share and another
// floods. It returns how many of the first's queries are missed, and how many it sends in 10 s.
func missedInHandovers(t *testing.T, seed uint64) (missed, inWindow int) {
	t.Helper()
	const withinShare, flood = 380, 900
	r := newLoneCell(t, seed, map[string]int{"small": 20}, "a", "b")
	sizes := []int{20, 100, 200, 700}
	class := r.snapshot.Workload.Classes[0]
	class.Sizes = nil
	for _, size := range sizes {
		class.Sizes = append(class.Sizes, catalog.Size{Products: size, Weight: 0.25})
	}
	r.snapshot.Workload.Classes = []catalog.Class{class}
	r.snapshot.Tenants, r.snapshot.RatedPart = config.Tenants{{Name: config.DefaultTenant}, {Name: "web", Weight: 3}, {Name: "bulk", Weight: 1}}, 0.88
	env, counting := r.start(node.Dispatcher, "gateway"), false
	router := route.New(env, route.Options{Seeds: []string{r.dispatchers["a"].Addr()}, Done: func(res *route.Result) {
		if counting && res.Handle == 1 && res.Outcome != wire.Predicted {
			missed++
		}
	}})
	for i, qps := range map[int]float64{1: withinShare, 2: flood} {
		tenant := &r.snapshot.Tenants[i]
		tenant.Issue(tenant.Name)
		var timer node.Timer
		timer = env.NewTimer(func() {
			rows := wire.Rows{Count: sizes[env.Rand().IntN(len(sizes))]}
			router.Send(&route.Query{Handle: uint64(i), Due: env.Now(), Deadline: deadline, Reserved: true, Sender: tenant.Sender(), Rows: rows})
			timer.Set(env.Now() + time.Duration(env.Rand().ExpFloat64()/qps*1e9))
		})
		timer.Set(env.Now() + time.Second + time.Duration(i))
	}
	r.publishToAll()
	r.world.RunFor(3 * time.Second)
	counting = true
	for range 3 {
		r.restart("a")
		r.world.RunFor(3300 * ms)
	}
	return missed, 10 * withinShare
}

func TestATenantKeepsItsShareWhileMachinesMoveDuringAFlood(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for seed := range uint64(6) {
		missed, all := missedInHandovers(t, seed)
		if missed > all/100 {
			t.Errorf("seed %d: %d of %d were missed", seed, missed, all)
		}
	}
}
