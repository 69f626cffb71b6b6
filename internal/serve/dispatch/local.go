package dispatch

import (
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
)

// Accept takes a connection that came through no socket, from the gateway in this process.
func (d *Dispatcher) Accept(c node.Conn) node.Handler { return d.accept(c) }

// SetIntake takes the rate at which stock clients reach the gateway in this process, to tell the other gateways.
func (d *Dispatcher) SetIntake(in wire.Intake) { d.readiness.intake = in }

// SetGatewayReady takes whether stock clients should be sent to the gateway in this process, to tell the other gateways.
func (d *Dispatcher) SetGatewayReady(ready bool) {
	if d.readiness.gatewayReady == ready {
		return
	}
	d.readiness.gatewayReady = ready
	for _, c := range d.clients {
		if c.gateway {
			d.sendStatus(c, -1)
		}
	}
}
