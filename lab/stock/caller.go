// Package stock sends load as a service without our Go client would: by grpc-go or net/http, to the dispatchers' gateways.
//
// A Caller stands for one calling process. It has one gRPC connection, or one pool of HTTP/1.1 connections, to each
// dispatcher. It spreads its queries over a subset of them, and skips those that fail their readiness probes. It never retries.
package stock

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
)

// Options configure a Caller.
type Options struct {
	Protocol catalog.Protocol // any but catalog.Native
	// Gateways has each dispatcher's address for the protocol, by the dispatcher's name.
	Gateways map[string]string
	// Index says which of Callers callers with like loads this is, from 0. With Callers 0 it is the only one.
	Index, Callers int
	// Models names each model by the route.Query.ModelVersion that asks for it. Any other query is for the default model.
	Models map[uint64]string
	// Credentials are a client's. They are used off loopback, where gateways need TLS and a token.
	Credentials *auth.Credentials
	// Token, if set, is a tenant's. It takes the place of the client's, and is sent on loopback too.
	Token string
	// WarmConns is how many HTTP/1.1 connections to open before any load, to all of the subset together.
	WarmConns int
	// Reach, if set, is called before each read and write, and blocks while a played partition cuts the peer off.
	Reach func(context.Context, node.Peer) error
	// Writes, if set, counts the caller's socket writes.
	Writes *atomic.Uint64
	// Passed, if set, is told of the bytes of each read and write, from any goroutine.
	Passed func(gateway node.Peer, bytes int)
	// Done is called once for each query, and Stray with each further answer to one. Both run on the Env's goroutine.
	// A result is Local if the call timed out or its connection broke. Its outcome is then wire.DeadlineExceeded.
	Done, Stray func(*route.Result)
}

// transport is one protocol's client for one gateway. Its methods may be called from any goroutine.
type transport interface {
	// start sends a query without blocking, and later passes its one result to endpoint.finish.
	start(*call)
	// probe asks whether the gateway is ready, and returns nil if it says so.
	probe(context.Context) error
	close()
}

// Caller sends queries. Call its methods on the Env's goroutine.
type Caller struct {
	env       node.Env
	opts      Options
	ctx       context.Context // ends at Close
	cancel    func()
	workers   workers
	endpoints []*endpoint // by name
	subset    subset
	turn      int
}

// New starts to connect.
func New(env node.Env, o Options) (*Caller, error) {
	if len(o.Gateways) == 0 {
		return nil, errors.New("no gateway's address is given")
	}
	c := &Caller{env: env, opts: o, turn: env.Rand().IntN(len(o.Gateways))}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.workers = make(workers)
	c.subset = newSubset(o.Index, max(o.Callers, 1), len(o.Gateways))
	for i, name := range slices.Sorted(maps.Keys(o.Gateways)) {
		e := &endpoint{caller: c, name: name, addr: o.Gateways[name]}
		if err := e.connect(int(float64(o.WarmConns) * c.subset.share(i))); err != nil {
			c.Close()
			return nil, err
		}
		c.endpoints = append(c.endpoints, e)
		go e.watch()
	}
	return c, nil
}

// Close disconnects. Open queries end as if their connections had broken.
func (c *Caller) Close() {
	c.cancel()
	close(c.workers)
	for _, e := range c.endpoints {
		e.transport.close()
	}
}

// Settled reports whether every gateway is ready.
func (c *Caller) Settled() bool {
	return !slices.ContainsFunc(c.endpoints, func(e *endpoint) bool { return !e.ready.Load() })
}

// Send sends a query, whose ID is its key in hexadecimal. It ends by wire.GiveUpAfter its deadline, as the Go client's do.
func (c *Caller) Send(q *route.Query) {
	e := c.pick(q.To == route.Random)
	timeout := max(q.Due+wire.GiveUpAfter(q.Deadline)-c.env.Now(), 0)
	e.transport.start(newCall(q, cmp.Or(c.opts.Models[q.ModelVersion], modelName), time.Now().Add(timeout)))
}

// pick returns the subset's next gateway. One that isn't ready has its queries shared by all that are. If none is, it
// takes them all in turn, as balancers do.
func (c *Caller) pick(random bool) *endpoint {
	n := len(c.endpoints)
	turn := &c.turn
	if random {
		turn = new(c.env.Rand().IntN(n))
	} else if e := c.endpoints[c.subset.next()]; e.ready.Load() {
		return e
	}
	for range n + 1 {
		*turn = (*turn + 1) % n
		if c.endpoints[*turn].ready.Load() {
			break
		}
	}
	return c.endpoints[*turn]
}

// offLoopback reports whether the gateway at an address needs TLS and a token.
func offLoopback(addr string) (bool, error) {
	tcp, err := net.ResolveTCPAddr("tcp", addr)
	return err == nil && !auth.IsLoopback(tcp), err
}
