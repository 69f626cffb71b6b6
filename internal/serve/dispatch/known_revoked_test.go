package dispatch_test

import (
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/serve/route"
	"larkspur/lab/known"
)

func TestKnownIssueARevokedClientTokenReadsNoModels(t *testing.T) {
	known.Issue(t, "only queries and reservations look at the revocation")
	r := newRig(t, map[string]int{"mid": 2})
	r.snapshot.Tenants = config.Tenants{{Name: config.DefaultTenant, Weight: 1, Revoked: true}}
	r.publish()
	r.world.RunFor(time.Second)
	router := route.New(r.client, route.Options{Seeds: []string{r.dispatchers["a"].Addr()}, Done: func(*route.Result) {}})
	r.world.RunFor(2 * time.Second)
	if models := router.Models(); len(models) > 0 {
		t.Errorf("it is told of %v", models)
	}
}
