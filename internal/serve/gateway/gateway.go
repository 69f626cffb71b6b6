package gateway

import (
	"cmp"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/health"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/memory"
	"larkspur/internal/base/node"
	"larkspur/internal/base/process"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/hostgate"
	"larkspur/internal/serve/ingress"
	"larkspur/internal/serve/predlog"
	"larkspur/internal/serve/tracing"
)

// Limits of one gateway. Those of one query are in package wire. Those on all requests together go through memory.Bound.
const (
	MaxBodyBytes = 32 << 20
	// MaxHeldBytes bounds the bodies of all open queries together, with what they take once decoded, and their answers.
	MaxHeldBytes = 256 << 20
	// MaxCallBytes bounds what calls take beside their bodies. It has room for MaxOpen unary ones.
	MaxCallBytes = 256 << 20
	MaxOpen      = 16384
	// MaxConns is for gRPC. HTTP/1.1 takes a connection for each open query, about 2,500 at a dispatcher's rating, and each
	// caller's pool is as large as its own peak.
	MaxConns, MaxRESTConns = 4096, 8192
	// maxPerConn is the most open calls on one HTTP/2 connection. A stream with as many open queries has its sender wait.
	maxPerConn = 1024

	// transferTimeout is how long a request may take to arrive, or a response may make no progress.
	transferTimeout = 10 * time.Second
	idleTimeout     = 2 * time.Minute
)

// Options configure a gateway.
type Options struct {
	HTTP, GRPC string // addresses to listen on; an empty one turns that protocol off
	// Credentials give the certificate and the token that a listener needs off loopback.
	Credentials *auth.Credentials
	Version     string // of this program
	// Process has the gateway's threads, clock and sockets. The default is process.OS.
	Process process.Process
	// NotReadyFor is how long Stop goes on serving after it has turned not ready, if anything has been asking.
	NotReadyFor time.Duration
	// TakeProbe, if set, is given each connection that brings a health probe without TLS to a port with TLS.
	TakeProbe func(net.Conn)
}

// Hooks are optional. The functions are called on the loop.
type Hooks struct {
	// Gate is the loop's, if another role on it has one already.
	Gate *hostgate.Gate
	// Tracer records a span for each sampled query. Without one, a caller's trace is only passed on.
	Tracer *tracing.Tracer
	// Log is the prediction log, or nil.
	Log *predlog.Log
	// Explain tells what became of the query with that key.
	Explain func(key uint64) []config.Explanation
	// Refused is told of queries that the gateway ended, and that no dispatcher has counted with that outcome.
	Refused func(outcome wire.Outcome, queries uint64)
	// Unfit is told which listed model they were for, if they were invalid because it doesn't take their inputs.
	Unfit func(id catalog.ModelID, queries uint64)
	// TenantRefused is told whose they were, by wire.Query.Sender, if they were refused for want of room.
	TenantRefused func(sender uint32, queries uint64)
}

// Dispatcher is what a gateway needs from the dispatcher beside it. The functions are called on its loop.
type Dispatcher struct {
	Addr           string
	ConfigSnapshot func() *config.Snapshot
	// Ingress owns the queries of the process.
	Ingress *ingress.Stage
	// Accept, if set, takes the gateway's connection to Addr, which then needs no socket.
	Accept func(node.Conn) node.Handler
	// SetIntake, if set, is told how much stock clients bring here, for the other gateways to balance by.
	SetIntake func(wire.Intake)
	// SetState, if set, is told what the other gateways steer stock clients by.
	SetState func(wire.GatewayState)
	// Ejected, if set, says that the host is unwell, and that stock clients would do better elsewhere.
	Ejected func() bool
	// Detour, if set, opens a backend that has other dispatchers reserve IDs, for when this host can't reach the registrars.
	Detour func() Backend
	Hooks
}

// Gateway is the two listeners, the fronts that serve their connections, and what those share.
type Gateway struct {
	opts       Options
	process    process.Process
	born       time.Time // see uptime
	rest, grpc *listener // nil if turned off
	fronts     []*front
	threads    threads
	decoders   turns     // of large bodies
	running    sync.Once // the fronts are started, or never will be

	// env is the backend's loop, on which the forwarder runs.
	env       node.Env
	hooks     Hooks
	gate      *hostgate.Gate
	forwarder *forwarder
	routes    *http.ServeMux
	services  services
	health    *health.Server

	// state is the backend's latest. It is replaced whole, by publish.
	state           atomic.Pointer[State]
	tenants         tenants
	senders         senders
	probes          probes
	steering        steering
	statistics      statistics // of the default model
	otherStatistics sync.Map   // *statistics, by name
	inquiries       inquiries
	leaving         atomic.Bool // set by Stop
	draining        atomic.Bool // it takes no more queries
	// open is the queries that have been admitted, and held is their bytes. MaxOpen and MaxHeldBytes bound them.
	open, held     atomic.Int64
	advanced       atomic.Int64                 // bytes; see meter
	unread         atomic.Int64                 // queries that are arriving, or being decoded
	served         atomic.Int64                 // connections that the fronts have, from before a stop
	calls, lasting atomic.Int64                 // bytes: of all calls, and what they have grown by
	refusals       [wire.Outcomes]atomic.Uint64 // since the last report
	unfit          unfitQueries
}

// newGateway returns a gateway with no listeners or fronts.
func newGateway(o Options) *Gateway {
	p := cmp.Or[process.Process](o.Process, process.OS{})
	g := &Gateway{opts: o, process: p, born: p.Now(), health: health.NewServer(), gate: hostgate.New()}
	g.statistics.versions = map[string]*counts{}
	for i := range g.tenants.groups {
		g.tenants.groups[i].id = hostgate.FirstSender + uint64(i)
	}
	g.senders.byID = map[uint32]*sender{}
	g.decoders.process, g.inquiries.process = p, p
	return g
}

func (g *Gateway) now() time.Time { return g.process.Now() }

func (g *Gateway) since(t time.Time) time.Duration { return g.now().Sub(t) }

// uptime is the clock that connections are compared by. It starts at an hour, so that 0 lies long in the past.
func (g *Gateway) uptime() time.Duration { return g.since(g.born) + time.Hour }

// Listen binds the addresses, which the dispatcher must know before it starts. Serve then answers on them.
func Listen(o Options) (_ *Gateway, err error) {
	g := newGateway(o)
	g.publish(State{})
	g.rest, err = g.listen(o.HTTP, memory.Bound(MaxRESTConns), "h2", "http/1.1")
	if err != nil {
		err = fmt.Errorf("REST gateway: %w", err)
	} else {
		g.grpc, err = g.listen(o.GRPC, memory.Bound(MaxConns), "h2")
		if err != nil {
			err = fmt.Errorf("gRPC gateway: %w", err)
		} else if g.rest != nil || g.grpc != nil {
			err = g.newFronts()
		}
	}
	if err != nil {
		g.Close()
		return nil, err
	}
	return g, nil
}

// Addrs returns the bound addresses.
func (g *Gateway) Addrs() (rest, grpc string) { return g.rest.addr(), g.grpc.addr() }

// Serve starts to answer, from the pool that the dispatcher belongs to. Call it on the dispatcher's loop.
func (g *Gateway) Serve(env node.Env, d Dispatcher) {
	if g.rest != nil || g.grpc != nil {
		p := newPool(env, d)
		if d.Explain != nil {
			d.Explain = p.explain
		}
		g.ServeBackend(env, p, d.Hooks)
		g.steer(p)
	}
}

// ServeBackend starts to answer from any backend. Call it on the backend's loop.
func (g *Gateway) ServeBackend(env node.Env, b Backend, h Hooks) {
	g.env, g.hooks = env, h
	if h.Gate == nil {
		g.gate.Attach(env)
	} else {
		g.gate = h.Gate
	}
	g.forwarder = newForwarder(env, b, g.publish)
	g.forwarder.gate = g.gate
	for _, l := range g.listeners() {
		g.forwarder.doors, l.turnedAway = append(g.forwarder.doors, &l.door), &g.refusals[wire.Unavailable]
	}
	g.routes, g.services = g.newRoutes(), g.newServices()
	node.Every(env, reportEvery, g.reportRefusals)
	g.running.Do(func() {
		g.startFronts()
		for _, l := range g.listeners() {
			g.process.Go(func() { g.accept(l) })
		}
	})
}

func (g *Gateway) listeners() []*listener {
	return slices.DeleteFunc([]*listener{g.rest, g.grpc}, func(l *listener) bool { return l == nil })
}

func (g *Gateway) conns() []*conn { return append(g.rest.open(), g.grpc.open()...) }

// Accepting reports whether the gateway is turned off, or can take queries. Call it on the loop.
func (g *Gateway) Accepting() bool {
	return g.forwarder == nil || g.state.Load().Accepting
}

// Stop turns not ready, and gives balancers time to notice. Then it takes no more queries, answers those that are open,
// and calls done on the loop. Call it once, on the loop.
func (g *Gateway) Stop(done func()) { g.StopWith(func(done func()) { done() }, done) }

// StopWith is Stop that also stops the dispatcher beside it. That begins as soon as the backend has the gateway's last query,
// and not once it is answered: meanwhile the dispatcher would go on taking others' queries.
func (g *Gateway) StopWith(stopDispatcher func(done func()), done func()) {
	if g.env == nil {
		stopDispatcher(done)
		return
	}
	g.leaving.Store(true)
	g.health.Shutdown()
	g.probes.wakeWatchers()
	g.process.Go(func() {
		probed := g.probes.any(g.now())
		g.serveNotice(g.noticeTime(probed))
		for _, l := range g.listeners() {
			// A balancer whose probes were refused would take the server for dead, and cut its streams.
			if l != g.rest || !probed {
				_ = l.Close()
			}
		}
		g.warnCallers()
		g.draining.Store(true)
		for _, f := range g.fronts {
			f.drain()
		}
		g.awaitZero(&g.unread)
		stopped := g.process.NewSignal()
		g.env.Post(func() { stopDispatcher(stopped.Raise) })
		g.awaitZero(&g.served) // each closes once its client can have read its last answer
		g.Close()
		stopped.Wait(process.Forever)
		g.env.Post(func() {
			g.forwarder.close()
			done()
		})
	})
}

// serveNotice returns after that long. Towards the end, when balancers have noticed, it has its HTTP/1.1 callers connect again.
func (g *Gateway) serveNotice(notice time.Duration) {
	moving := notice / 3
	process.Sleep(g.process, notice-moving)
	for _, f := range g.fronts {
		f.loop.Post(func() { f.server.Retire(moving / 2) })
	}
	process.Sleep(g.process, moving)
}

// warnCallers returns once the requests that callers had on their way have come, or after longestWarning.
func (g *Gateway) warnCallers() {
	const longestWarning = 3 * time.Second
	var unheeded atomic.Int64
	for _, f := range g.fronts {
		unheeded.Add(1)
		f.loop.Post(func() {
			f.server.Warn()
			var look node.Timer
			look = f.loop.NewTimer(func() {
				if f.server.Heeded() {
					unheeded.Add(-1)
				} else {
					look.Set(f.loop.Now() + reviewEvery)
				}
			})
			look.Set(f.loop.Now())
		})
	}
	for began := g.now(); unheeded.Load() > 0 && g.since(began) < longestWarning; {
		process.Sleep(g.process, reviewEvery)
	}
}

func (g *Gateway) awaitZero(n *atomic.Int64) {
	for n.Load() > 0 {
		process.Sleep(g.process, reviewEvery)
	}
}

func (g *Gateway) stopListening() {
	for _, l := range g.listeners() {
		_ = l.Close() // it may be closed already
	}
}

// Close drops the listeners and every connection at once.
func (g *Gateway) Close() {
	g.stopListening()
	g.running.Do(func() {
		for _, f := range g.fronts {
			f.loop.Close()
		}
	})
	for _, c := range g.conns() {
		c.close()
	}
	for _, f := range g.fronts {
		f.close()
	}
}
