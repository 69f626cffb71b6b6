package gateway

import (
	"testing"
	"time"

	"google.golang.org/grpc/health"

	"larkspur/internal/base/config"
)

// Callers give up on a token that is called wrong, and this one may be good again in a few seconds.
func TestAWithheldTokenIsUnavailableAndNotWrong(t *testing.T) {
	g, c := &Gateway{health: health.NewServer()}, &conn{listener: new(listener), sender: new(sender)}
	for _, withheld := range []bool{true, false} {
		g.publish(State{Deadline: time.Second, Tenants: &config.Tenants{{Name: config.DefaultTenant, Revoked: true, Withheld: withheld}}})
		want := unauthenticated
		if withheld {
			want = unavailable
		}
		for _, header := range []string{"", "Bearer tenant.0123456789abcdef"} {
			if who := g.identify(c, header); who.denied == nil || who.denied.kind != want {
				t.Errorf("withheld is %v, and %q is denied with %v", withheld, header, who.denied)
			}
		}
	}
}
