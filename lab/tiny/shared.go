package tiny

import (
	"io"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/uplink"
	"larkspur/internal/serve/worker"
	"larkspur/internal/serve/worker/oipbackend"
)

func (c *Cluster) listShared() {
	s := &c.snapshot
	for _, name := range c.opts.Shared {
		versions := []config.ModelVersion{{Version: "1", Weight: config.WholeWeight}, {Version: "2"}}
		s.Models = append(s.Models, config.Model{Name: name, Deadline: Deadline, Workload: &s.Workload, Versions: versions})
		s.SharesMachines = true
	}
}

// AddShared starts a shared machine in front of a server, and returns its name. The URL has places for a model and a version.
func (c *Cluster) AddShared(modelURL string, loadTimeout time.Duration, start ...string) string {
	t, seat := c.opts.server(), c.servers
	t.ModelURL, t.LoadTimeout, t.Start = modelURL, loadTimeout, start
	c.servers++
	return c.startWorker(seat, func(loop node.Env) (stop func(done func())) {
		return oipbackend.Share(loop, oipbackend.Sharing{
			Type: &t, Log: io.Discard, Failed: func(err error) { c.t.Error(err) },
			Worker: worker.Options{Seat: seat, Own: true, Membership: c.snapshot.Membership},
			Trial: func(m *oipbackend.Model) (oipbackend.Trial, error) {
				return oipbackend.Trial{Features: make([]float64, max(0, m.Features()))}, nil
			},
		}).Stop
	}).Self().Name
}

// Order sends a shared machine an order, which is lost unless the machine is attached.
func (c *Cluster) Order(machine string, o wire.Order) {
	c.leaderNode.Post(func() {
		for _, link := range c.leader.links {
			uplink.SendOrders(link, []config.Order{{Machine: machine, Order: o}})
		}
	})
}
