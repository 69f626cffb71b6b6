package dispatch_test

import (
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
)

func TestAQueryWithAWithheldClientTokenIsNotCalledInvalid(t *testing.T) {
	t.Parallel()
	r := newRig(t, map[string]int{"mid": 2})
	r.snapshot.Tenants = config.Tenants{{Name: config.DefaultTenant, Weight: 1, Revoked: true, Withheld: true}}
	r.publish()
	var got []wire.Outcome
	caller := r.start(node.Client, "caller")
	router := route.New(caller, route.Options{Seeds: []string{r.dispatchers["a"].Addr()}, Done: func(res *route.Result) { got = append(got, res.Outcome) }})
	r.world.RunFor(time.Second)
	caller.Post(func() {
		router.Send(&route.Query{Due: caller.Now(), Deadline: deadline, Generated: true, Rows: wire.Rows{Count: 1}})
	})
	r.world.RunFor(time.Second)
	if !slices.Equal(got, []wire.Outcome{wire.Overloaded}) {
		t.Errorf("a query with the client token ended %v", got)
	}
}
