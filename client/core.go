package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/serve/route"
)

// core is the part of a Client that runs on its loop.
type core struct {
	env        node.Env
	router     *route.Router
	calls      map[uint64]call
	lastHandle uint64
	served     route.Served
}

type call struct {
	id        string
	done      func(Result, error)
	rows      int
	hasInputs bool // it is no ranking query
}

func newCore(env node.Env, seeds []string, zone string) *core {
	c := &core{env: env, calls: map[uint64]call{}}
	c.router = route.New(env, route.Options{Seeds: seeds, Zone: zone, Done: c.ended})
	return c
}

// connected reports when the router can be used, or why it can't. It waits a little for all the dispatchers, because
// the first to answer may have no machines.
func (c *core) connected(ctx context.Context) <-chan error {
	// It checks every lookEvery. After waitForAll, one dispatcher that has answered is enough.
	const lookEvery, waitForAll = time.Millisecond, 200 * time.Millisecond
	result, start := make(chan error, 1), c.env.Now()
	var looks node.Timer
	looks = node.Every(c.env, lookEvery, func() {
		switch waited := c.env.Now() - start; {
		case c.router.Settled() || (waited > waitForAll && c.router.Live() > 0):
			result <- nil
		case ctx.Err() != nil:
			result <- errors.Join(ctx.Err(), c.router.Err())
		case waited > DialTimeout:
			result <- cmp.Or(c.router.Err(), context.DeadlineExceeded)
		default:
			return
		}
		looks.Set(node.Never)
	})
	return result
}

func (c *core) send(q *route.Query, id string, done func(Result, error)) {
	c.lastHandle = (c.lastHandle + 1) & route.MaxHandle
	q.Handle = c.lastHandle
	c.calls[q.Handle] = call{id: id, done: done, rows: q.Rows.Count, hasInputs: q.Rows.Format.IsColumnar()}
	c.router.Send(q)
}

func (c *core) ended(r *route.Result) {
	call := c.calls[r.Handle]
	delete(c.calls, r.Handle)
	call.done(resultOf(call, r))
}
