package dispatch_test

import (
	"testing"
	"time"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
)

func TestAFarBulkCallerDoesNotSetTheDelayThatThePoolIsRatedFor(t *testing.T) {
	t.Parallel()
	for weight, within := range []time.Duration{deadline, 10 * time.Second} {
		h := newHosts(t, 1, 2, 0.004)
		h.snapshot.Tenants = config.Tenants{{Name: config.DefaultTenant, Weight: 1}, {Name: "bulk", TokenHash: auth.Hash("bulk"), Salt: 1}}
		if weight > 0 {
			h.snapshot.Tenants[1].Weight = 1
		}
		h.publishToAll()
		far := h.place("far", h.start(node.Client, "far"))
		far.host.delay = 20 * ms
		router, sent := route.New(far, route.Options{Seeds: []string{h.dispatchers["d0"].Addr()}, Token: "bulk", Done: func(*route.Result) {}}), 0
		node.Every(far, 2*ms, func() {
			sent++
			q := route.Identify(time.Duration(sent).String())
			q.Due, q.Deadline, q.Rows = far.Now(), within, wire.Rows{Count: 10}
			router.Send(&q)
		})
		for range 30 {
			h.world.RunFor(100 * ms)
			if got := h.summaries["d0"].Delay.Path; got > 10*ms {
				t.Fatalf("beside a tenant of weight %d, the delay is %v", weight, got)
			}
		}
	}
}
