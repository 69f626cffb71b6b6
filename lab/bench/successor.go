package bench

import (
	"slices"

	"larkspur/internal/base/node"
	"larkspur/internal/control/admin"
	"larkspur/lab/host"
	"larkspur/lab/scenario"
)

// StartSuccessor implements play.Stage.
func (c *cluster) StartSuccessor(old, next node.Peer, done func(oldAddr, newAddr string)) {
	was := c.members[old.Name]
	m := &member{host: was.host, zone: was.zone, successor: true, Start: host.Start{Node: next, Index: was.Index, Cluster: new(*was.Cluster)}}
	m.host.Ask(host.Request{Reserve: host.Ports[next.Role]}, c.unlessFailed(func(r *host.Reply) {
		m.Addrs = r.Addrs
		for _, addr := range r.Addrs {
			host.HoldPort(c.ctx, addr)
		}
		c.roles[next.Role], c.members[next.Name] = append(c.roles[next.Role], m), m
		if next.Role == node.Controller {
			c.listController(m)
		}
		c.start(m, false, scenario.DiskKept, nil)
		done(was.Addrs[0], m.Addrs[0])
	}))
}

// listController gives a new controller its flags. The others keep theirs, and a dispatcher that restarts gets one more seed.
func (c *cluster) listController(m *member) {
	for _, other := range c.roles[node.Controller] {
		other.Cluster = new(*other.Cluster)
	}
	m.Cluster.Controllers = slices.Clone(m.Cluster.Controllers)
	m.Cluster.Controllers[m.Index] = m.Addrs[0]
	c.shared.Controllers = c.addrs(node.Controller, 0)
	c.admin = admin.NewClient(c.target())
}
