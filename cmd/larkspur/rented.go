package main

import (
	"context"
	"fmt"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/netloop"
	"larkspur/internal/serve/worker"
	"larkspur/internal/serve/worker/oipbackend"
)

// realMachine is a worker in front of model servers.
type realMachine interface {
	Dispatcher() string
	Warm() bool
	Warn(left time.Duration)
	Stop(done func())
}

// startServer serves what a machine runs, on the servers that its type starts or names. It returns at once, since loading a
// model can take minutes. A worker with one model ends if the server that it has started does.
func (c *workerCmd) startServer(ctx context.Context, loop *netloop.Loop, t *catalog.Type, ordered, described catalog.ModelID, features int, o worker.Options) (stop func(done func())) {
	if ordered == catalog.SharedModels {
		c.share(loop, t, features, o)
		return c.stopServer
	}
	runs, names := c.nameVersion(t, ordered, described, o.Own)
	names.Type = t
	t = new(t.Running(runs))
	o.Described = ordered == catalog.ModelID{} && c.ModelVersion == ""
	// It first answers its open batches, which tells the dispatcher the queries that the server died under.
	ended := func(err error) { loop.Post(func() { c.stopServer(func() { c.fail(loop, err) }) }) }
	waiting := func(why error) { loop.Log().Info("waiting for the model's server", "cause", why) }
	// The server outlasts ctx, to score the last batches of a graceful stop. It ends with this process.
	ctx = context.WithoutCancel(ctx)
	c.serve(loop, t, features, o, func() (*oipbackend.Model, error) {
		if len(t.Start) == 0 {
			return oipbackend.Await(ctx, t.ModelURL, names, waiting)
		}
		return oipbackend.StartServerAt(ctx, t.Start, t.ModelURL, names, roleLog, ended)
	})
	return c.stopServer
}

// serve returns at once, and runs a machine on the model that connect returns. The worker ends if connect fails.
func (c *workerCmd) serve(loop *netloop.Loop, t *catalog.Type, features int, o worker.Options, connect func() (*oipbackend.Model, error)) {
	limitThreads(t.Slots)
	c.endIfOrphaned(loop, o, c.serverAttached)
	go func() {
		var trial oipbackend.Trial
		model, err := connect()
		if err == nil {
			trial, err = c.trial(model, features)
		}
		if err != nil {
			c.fail(loop, err)
			return
		}
		loop.Post(func() {
			c.server = oipbackend.Serve(loop, model, t, trial, o)
			c.notice.listen(loop, c.server.Warn)
		})
	}()
}

func (c *workerCmd) stopServer(done func()) {
	if c.server == nil {
		done()
	} else {
		c.server.Stop(done)
	}
}

// These are why a worker may not be ready.
const unattached, unloaded = "no dispatcher has taken this machine", "the model hasn't loaded"

func (c *workerCmd) serverObstacle() string {
	if c.server == nil || (c.serverAttached() && !c.server.Warm()) {
		return unloaded
	}
	return unless(c.serverAttached(), unattached)
}

func (c *workerCmd) serverAttached() bool { return c.server != nil && c.server.Dispatcher() != "" }

// reclaimNotice passes the cloud's warning on to the worker, which may start only after the warning has come.
type reclaimNotice struct {
	at   time.Duration // of the reclaim, or 0
	warn func(left time.Duration)
}

func (n *reclaimNotice) listen(loop *netloop.Loop, warn func(left time.Duration)) {
	n.warn = warn
	if n.at != 0 {
		warn(max(0, n.at-loop.Now()))
	}
}

func (n *reclaimNotice) hear(loop *netloop.Loop, left time.Duration) {
	n.at = loop.Now() + left
	if n.warn != nil {
		n.warn(left)
	}
}

// endIfOrphaned ends a rented machine's worker once no dispatcher has had it for OrphanTimeout. Its cluster is then gone
// or out of reach, and may never release it.
func (c *workerCmd) endIfOrphaned(loop *netloop.Loop, o worker.Options, attached func() bool) {
	if o.Own || c.OrphanTimeout <= 0 {
		return
	}
	const looks = 100 // in each timeout
	last := loop.Now()
	var look func()
	timer := loop.NewTimer(func() { look() })
	look = func() {
		if attached() {
			last = loop.Now()
		}
		if loop.Now()-last < c.OrphanTimeout {
			timer.Set(loop.Now() + c.OrphanTimeout/looks)
		} else {
			c.fail(loop, fmt.Errorf("orphaned: no dispatcher has had this machine for %v", c.OrphanTimeout))
		}
	}
	look()
}

// fail ends the worker with an error. Any goroutine may call it.
func (c *workerCmd) fail(loop *netloop.Loop, err error) {
	loop.Post(func() { c.failure = err })
	loop.Stop()
}
