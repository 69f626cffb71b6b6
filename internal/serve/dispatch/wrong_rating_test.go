package dispatch_test

import (
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
)

// inTimeAtRating has two tenants with weights 3 and 1 send so many queries a second to a cell that scores about 800, and that is
// told it is rated for a part of that. It returns the share of each one's queries that were answered in full.
func inTimeAtRating(t *testing.T, ratedPart float64, qps [2]float64) (shares [2]float64) {
	t.Helper()
	r := newLoneCell(t, 1, map[string]int{"small": 20}, "a")
	r.snapshot.Tenants = config.Tenants{{Name: config.DefaultTenant}, {Name: "web", Weight: 3}, {Name: "bulk", Weight: 1}}
	r.snapshot.RatedPart = ratedPart
	var ended [2]float64
	env := r.start(node.Dispatcher, "gateway")
	router := route.New(env, route.Options{Seeds: []string{r.dispatchers["a"].Addr()}, Done: func(res *route.Result) {
		ended[res.Handle]++
		if res.Outcome == wire.Predicted {
			shares[res.Handle]++
		}
	}})
	for i := range qps {
		tenant := &r.snapshot.Tenants[i+1]
		tenant.Issue(tenant.Name)
		var timer node.Timer
		timer = env.NewTimer(func() {
			rows := wire.Rows{Count: 1 + env.Rand().IntN(500)}
			router.Send(&route.Query{Handle: uint64(i), Due: env.Now(), Deadline: deadline, Reserved: true, Sender: tenant.Sender(), Rows: rows})
			timer.Set(env.Now() + time.Duration(env.Rand().ExpFloat64()/qps[i]*1e9))
		})
		timer.Set(env.Now() + 3*time.Second + time.Duration(i))
	}
	r.publishToAll()
	r.world.RunFor(9 * time.Second)
	return [2]float64{shares[0] / ended[0], shares[1] / ended[1]}
}

func TestAWrongRatingCausesNoRefusal(t *testing.T) {
	t.Parallel()
	for _, ratedPart := range []float64{0.1, 0.85, 5} {
		if got := inTimeAtRating(t, ratedPart, [2]float64{300, 300}); min(got[0], got[1]) < 0.999 {
			t.Errorf("rated for %v of the capacity, with room for both: %.4f were answered", ratedPart, got)
		}
		// Bulk is owed all that web leaves, which is about 350 a second.
		if got := inTimeAtRating(t, ratedPart, [2]float64{450, 2000}); got[0] < 0.995 || got[1] < 0.17 {
			t.Errorf("rated for %v of the capacity, in a flood: %.4f were answered", ratedPart, got)
		}
	}
}
