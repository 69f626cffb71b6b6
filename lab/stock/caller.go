// Package stock sends load as a service without our Go client would: by grpc-go or net/http, to the dispatchers' gateways.
//
// A Caller stands for one calling process, and never retries. By gRPC it has one channel, which the dispatchers steer through
// grpc-go's own xDS. By REST it has a pool of HTTP/1.1 connections to each dispatcher, and plays the balancer in front of them.
// With Options.Simulation it does the same in virtual time.
package stock

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"maps"
	"net"
	"slices"
	"strings"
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
	// Gateways has each dispatcher's address for the protocol, by the dispatcher's name. See also PlainScheme.
	Gateways map[string]string
	// Index says which of Callers callers with like loads this is, from 0. With Callers 0 it is the only one.
	Index, Callers int
	// Zone is the caller's, or empty.
	Zone string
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
	// Simulation is nil in real time. With it, Credentials, Reach, Writes and Passed are not used.
	Simulation *Simulation
	// Done is called once for each query, and Stray with each further answer to one. Both run on the Env's goroutine.
	// A result is Local if the call timed out or its connection broke. Its outcome is then wire.DeadlineExceeded.
	Done, Stray func(*route.Result)
}

// transport is one protocol's client for the whole cluster.
type transport interface {
	// start sends a query without blocking, and later passes its one result to endpoint.finish. Before it returns, it encodes
	// the request or calls keep.
	start(*call)
	// settled reports whether the load may begin.
	settled() bool
	close()
}

// Caller sends queries. Call its methods on the Env's goroutine.
type Caller struct {
	env       node.Env
	opts      Options
	post      func(func()) // hands a result to the Env's goroutine
	now       func() time.Time
	ctx       context.Context // ends at Close
	cancel    func()
	workers   workers
	endpoints []*endpoint // by name
	tls       *tls.Config // nil on loopback
	bearer    string      // the Authorization header, or ""
	plain     bool        // see PlainScheme
	transport transport
}

// New starts to connect.
func New(env node.Env, o Options) (*Caller, error) {
	if len(o.Gateways) == 0 {
		return nil, errors.New("no gateway's address is given")
	}
	c := &Caller{env: env, opts: o, post: env.Post, now: time.Now, workers: make(workers)}
	for _, name := range slices.Sorted(maps.Keys(o.Gateways)) {
		hostPort, plain := strings.CutPrefix(o.Gateways[name], PlainScheme)
		c.plain = c.plain || plain
		addr, err := net.ResolveTCPAddr("tcp", hostPort)
		if err != nil {
			return nil, err
		}
		if !auth.IsLoopback(addr) {
			c.tls, c.bearer = o.Credentials.ClientTLS(node.Dispatcher), "Bearer "+o.Credentials.Token()
		}
		c.endpoints = append(c.endpoints, &endpoint{caller: c, name: name, addr: addr.String()})
	}
	if o.Token != "" {
		c.bearer = "Bearer " + o.Token
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	if o.Simulation != nil {
		c.simulate()
		return c, nil
	}
	var err error
	switch o.Protocol {
	case catalog.GRPC:
		c.transport, err = newUnary(c)
	case catalog.GRPCStream:
		c.transport, err = newStreaming(c)
	default:
		c.transport = newBalancer(c)
	}
	if err != nil {
		c.cancel()
		return nil, err
	}
	return c, nil
}

// Close disconnects. Open queries end as if their connections had broken.
func (c *Caller) Close() {
	c.cancel()
	close(c.workers)
	c.transport.close()
}

// Settled reports whether the gateways are ready for the load.
func (c *Caller) Settled() bool { return c.transport.settled() }

// Send sends a query, whose ID is its key in hexadecimal. It ends by wire.GiveUpAfter its deadline, as the Go client's do.
func (c *Caller) Send(q *route.Query) {
	timeout := max(q.Due+wire.GiveUpAfter(q.Deadline)-c.env.Now(), 0)
	call := newCall(q, cmp.Or(c.opts.Models[q.ModelVersion], modelName), c.now().Add(timeout))
	if s := c.opts.Simulation; call.hollow {
		call.addTensors(c.filler(4*s.Features*q.Rows.Count), s.Features, wire.FP32, c.filler(s.RequestBytes))
	}
	call.anywhere = q.To == route.Random
	c.transport.start(call)
}
