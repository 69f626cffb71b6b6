package bench

import (
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/lab/cut"
	"larkspur/lab/scenario"
)

// stock reports whether the load comes by stock clients.
func (c *cluster) stock() bool { return c.opts.Play.Scenario.Protocol != catalog.Native }

// gateways returns each dispatcher's address for the stock clients, by its name, or nil if there are none.
func (c *cluster) gateways() map[string]string {
	if !c.stock() {
		return nil
	}
	addrs := map[string]string{}
	for _, d := range c.target().Dispatchers {
		addrs[d.Name] = d.GRPC
		if c.opts.Play.Scenario.Protocol.IsREST() {
			addrs[d.Name] = d.HTTP
		}
	}
	return addrs
}

// tellStockClients has them play their side of a dispatcher's partition. Its own cut doesn't reach its gateway's sockets.
func (c *cluster) tellStockClients(victim node.Peer, command cut.Command) {
	if c.stock() && victim.Role == node.Dispatcher {
		for _, m := range c.roles[node.Client] {
			c.write(m.Node.Name, command)
		}
	}
}

// noteStockLimits says in the result what a run by stock clients leaves out.
func (c *cluster) noteStockLimits() {
	if !c.stock() {
		return
	}
	if slices.ContainsFunc(c.opts.Play.Scenario.Events, func(e scenario.Event) bool { return e.Noise != nil && e.Noise.Delay > 0 }) {
		c.notes = append(c.notes, "the noise's delay was not played between stock clients and gateways")
	}
}
