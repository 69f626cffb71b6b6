package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/netloop"
	"larkspur/internal/serve/worker"
	"larkspur/internal/serve/worker/oipbackend"
)

// startServer runs the model's server that a type names, and then serves its model. It returns at once, since loading a
// model can take minutes. The worker ends if the server does.
func (c *workerCmd) startServer(ctx context.Context, loop *netloop.Loop, t *catalog.Type, features int, o worker.Options) (stop func(done func())) {
	limitThreads(t.Slots)
	c.endIfOrphaned(loop, o, c.serverAttached)
	stop = func(done func()) {
		if c.server == nil {
			done()
		} else {
			c.server.Stop(done)
		}
	}
	// It first answers its open batches, which tells the dispatcher the queries that the server died under.
	ended := func(err error) { loop.Post(func() { stop(func() { c.fail(loop, err) }) }) }
	go func() {
		var trial oipbackend.Trial
		// The server outlasts ctx, to score the last batches of a graceful stop. It ends with this process.
		model, err := oipbackend.StartServer(context.WithoutCancel(ctx), t.Start, c.names(cmp.Or(c.ModelVersion, catalog.FirstModel.Version)), roleLog, ended)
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
	return stop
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
