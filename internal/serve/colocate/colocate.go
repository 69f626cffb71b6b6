// Package colocate connects a gateway to the dispatcher in its process. Real dispatchers and simulated ones share it.
package colocate

import (
	"larkspur/internal/base/node"
	"larkspur/internal/serve/dispatch"
	"larkspur/internal/serve/gateway"
	"larkspur/internal/serve/proxy"
	"larkspur/internal/serve/tracing"
)

// Serve has the gateway answer from the dispatcher's pool. Call it on the dispatcher's loop. The tracer may be nil.
func Serve(env node.Env, g *gateway.Gateway, d *dispatch.Dispatcher, tracer *tracing.Tracer) {
	g.Serve(env, gateway.Dispatcher{
		Addr: d.Addr(), ConfigSnapshot: d.ConfigSnapshot, Ingress: d.Ingress(), Accept: d.Accept,
		SetIntake: d.SetIntake, SetState: d.SetGatewayState, Ejected: d.Ejected,
		Detour: func() gateway.Backend { return proxy.New(env, []string{d.Addr()}, "") },
		Hooks: gateway.Hooks{
			Gate: d.Gate(), Tracer: tracer, Log: d.Ingress().Log, Explain: d.Explain,
			Refused: d.CountRefused, Unfit: d.CountUnfit, TenantRefused: d.CountTenantRefused,
		},
	})
}

// Stop stops the gateway and the dispatcher in good order, and calls done once the last answer of either has been delivered.
func Stop(g *gateway.Gateway, d *dispatch.Dispatcher, done func()) {
	g.StopWith(d.Stop, func() {
		d.Ingress().Close()
		done()
	})
}
