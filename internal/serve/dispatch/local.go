package dispatch

import (
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
)

// Accept takes a connection that came through no socket, from the gateway in this process.
func (d *Dispatcher) Accept(c node.Conn) node.Handler { return d.accept(c) }

// SetIntake takes the rate at which stock clients reach the gateway in this process, to tell the other gateways.
func (d *Dispatcher) SetIntake(in wire.Intake) { d.readiness.intake = in }

// SetGatewayState takes the state of the gateway in this process, to tell the other gateways.
func (d *Dispatcher) SetGatewayState(state wire.GatewayState) {
	if d.readiness.gateway == state {
		return
	}
	d.readiness.gateway = state
	for _, c := range d.clients {
		if c.gateway {
			d.sendStatus(c, -1)
		}
	}
}
