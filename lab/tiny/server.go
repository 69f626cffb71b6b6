package tiny

import (
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/worker"
	"larkspur/internal/serve/worker/oipbackend"
	"larkspur/lab/virtual/bubble"
)

// server is the type of the machines that AddServer starts. With one slot, queries that come together share a batch.
func (o *Options) server() catalog.Type {
	curve := o.ServerCurve
	if curve == nil {
		curve = catalog.Curve{{Products: 1, Time: 5 * time.Millisecond}, {Products: 200, Time: 6 * time.Millisecond}}
	}
	return catalog.Type{Name: "server", Price: catalog.Dollar, Slots: max(1, o.ServerSlots), Curve: curve}
}

// AddServer starts a worker in front of a model server. It doesn't wait for the worker to join.
func (c *Cluster) AddServer(modelURL string) { c.AddServerAs(modelURL, "1") }

// AddServerAs is AddServer with the worker's name for the version, which may be empty.
func (c *Cluster) AddServerAs(modelURL, version string) {
	c.AddServerWith(modelURL, oipbackend.Names{Version: version})
}

// AddServerWith is AddServer with the names that a worker's flags give.
func (c *Cluster) AddServerWith(modelURL string, names oipbackend.Names) {
	model, err := oipbackend.Connect(c.t.Context(), modelURL, names)
	c.check(err)
	c.AddModel(model)
}

// AddModel is AddServer for a model that is connected already. It returns what begins the worker's orderly stop.
func (c *Cluster) AddModel(model *oipbackend.Model) (stop func()) {
	c.t.Cleanup(model.Close)
	seat := c.servers
	c.servers++
	var stopWorker func(done func())
	n := c.startWorker(seat, func(loop node.Env) func(done func()) {
		trial := oipbackend.Trial{Features: make([]float64, c.opts.Features)}
		stopWorker = oipbackend.Serve(loop, model, new(c.opts.server()), trial, worker.Options{Seat: seat, Own: true, Membership: c.snapshot.Membership}).Stop
		return stopWorker
	})
	return func() { n.Post(func() { stopWorker(func() {}) }) }
}

// startWorker starts a worker that calls model servers. A virtual one is stopped before it is killed, which ends most of its
// goroutines.
func (c *Cluster) startWorker(seat int, build func(node.Env) (stop func(done func()))) Node {
	var stop func(done func())
	n := c.startAnywhere(node.Worker, seat, func(loop node.Env) {
		if virtual, ok := loop.(*bubble.Node); ok {
			loop = bubble.Threaded{Node: virtual}
		}
		stop = build(loop)
	})
	if bubble.Of(c.t) != nil {
		c.t.Cleanup(func() {
			stopped := make(chan struct{})
			n.Post(func() { stop(func() { close(stopped) }) })
			select {
			case <-stopped:
			case <-time.After(time.Second): // it has a call open that hangs
			}
		})
	}
	return n
}
