package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/health"
	"larkspur/internal/base/lifetime"
	"larkspur/internal/base/memory"
	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/colocate"
	"larkspur/internal/serve/dispatch"
	"larkspur/internal/serve/gateway"
	"larkspur/internal/serve/tracing/export"
)

func init() {
	register("dispatcher", groupRole, "Admit queries, and match them to machines.", &dispatcherCmd{})
}

type dispatcherCmd struct {
	nodeFlags
	predictionLogFlags
	Listen       string        `default:"127.0.0.1:7100" help:"Where workers and the client library connect."`
	HTTP         string        `help:"Where to serve the Open Inference Protocol over REST."`
	GRPC         string        `help:"Where to serve the Open Inference Protocol over gRPC."`
	Advertise    string        `placeholder:"HOST" help:"The name by which others reach this host. Default: the address that it listens on, or if that is every interface, the one that leads to the controllers."`
	Zone         string        `placeholder:"NAME" help:"The zone that this host is in, as the catalog names it. Its cell then gets that zone's machines."`
	Controllers  []string      `required:"" placeholder:"ADDR" help:"Every controller's address."`
	NotReadyFor  time.Duration `default:"5s" help:"On SIGTERM, serve for this long after turning not ready, so that balancers notice. It is skipped if nothing has probed readiness for a minute."`
	OTLPEndpoint string        `name:"otlp-endpoint" placeholder:"URL" help:"Export traces to this OpenTelemetry collector, such as http://127.0.0.1:4318. Default: as the OTEL_* variables say, or else none."`
	MaxTraces    int           `default:"100" env:"LARKSPUR_MAX_TRACES" help:"The most traces a second to record, of those that callers have sampled."`
	Pace         time.Duration `default:"${pace}" env:"LARKSPUR_DISPATCHER_PACE" hidden:"" help:"The shortest turn under load."`

	outward string // see outwardHost; empty until it is needed
}

func (c *dispatcherCmd) Run(ctx context.Context) error {
	c.usualName = nameAt(c.Listen)
	if err := catalog.CheckZone(c.Zone); c.Zone != "" && err != nil {
		return fmt.Errorf("--zone: %w", err)
	}
	if c.Advertise != "" && isWildcard(c.Advertise) {
		return fmt.Errorf("--advertise: other hosts can't dial %q; give this host's name or address, or leave the flag out", c.Advertise)
	}
	out := json.NewEncoder(roleOut)
	flushTraces, stopLog := func() {}, func() {}
	defer func() { flushTraces() }()
	defer func() { stopLog() }()
	var mustRestart error
	c.need = gatewayNeed
	lifetime.Claim("dispatcher " + c.Listen)
	err := c.run(ctx, node.Dispatcher, c.Pace, func(loop *netloop.Loop) (running, error) {
		warmBytes := memory.Bound(96 << 20)
		warmHeap(warmBytes, warmBytes)
		tracer, flush, err := export.Start(ctx, export.Options{
			Endpoint: c.OTLPEndpoint, MaxPerSecond: c.MaxTraces, Node: c.Name, Version: version(), Log: loop.Log(),
		})
		if err != nil {
			return running{}, err
		}
		flushTraces = flush
		predictions, stop, err := c.startLog(loop)
		if err != nil {
			return running{}, err
		}
		stopLog = stop
		g, err := gateway.Listen(gateway.Options{
			HTTP: c.HTTP, GRPC: c.GRPC, Credentials: loop.Credentials(), Version: version(), NotReadyFor: c.NotReadyFor,
			TakeProbe: c.probes.Take,
		})
		if err != nil {
			return running{}, err
		}
		rest, grpc := g.Addrs()
		d, err := dispatch.New(loop, dispatch.Options{
			Listen: c.Listen, Advertise: c.advertise, HTTP: c.advertise(rest), GRPC: c.advertise(grpc), Controllers: c.Controllers,
			SendTimings: c.ControlPipe, Tracer: tracer, Zone: c.Zone,
			OnVersion: func(version uint64, hash string) { _ = out.Encode(map[string]any{"version": version, "hash": hash}) },
			MustRestart: func(why error) {
				mustRestart = why
				loop.Stop()
			},
		})
		if err != nil {
			return running{}, err
		}
		d.Ingress().Log = predictions
		colocate.Serve(loop, g, d, tracer)
		var waiting node.Timer
		waiting = node.Every(loop, 10*time.Millisecond, func() {
			if d.Ready() && g.Accepting() {
				waiting.Set(node.Never)
				_ = out.Encode(map[string]bool{"ready": true})
			}
		})
		return running{
			Addrs:  map[string]string{"addr": d.Addr(), "http": c.advertise(rest), "grpc": c.advertise(grpc)},
			Stop:   func(done func()) { colocate.Stop(g, d, done) },
			Health: health.Role{Obstacle: func() string { return c.obstacle(d, g) }, Probed: g.NoteProbe},
		}, nil
	})
	return cmp.Or(err, mustRestart)
}

// obstacle says why callers shouldn't be sent here, or returns "".
func (c *dispatcherCmd) obstacle(d *dispatch.Dispatcher, g *gateway.Gateway) string {
	hasGateway := c.HTTP != "" || c.GRPC != ""
	switch {
	case d.ConfigSnapshot() == nil:
		return fmt.Sprintf("no leader at %v has sent a configuration: check that this names every controller, and that one leads", c.Controllers)
	case hasGateway && g.Ready():
		return ""
	case !d.Ready():
		return "it reaches no majority of voting registrars"
	case d.Ejected():
		return "it is slower than the other dispatchers, or cut off from them"
	}
	return unless(!hasGateway, "no dispatcher that it reaches has a machine")
}

// nameAt returns a name that a dispatcher gets again when it restarts at this address, so that it takes its old place
// among the cluster's members. It is empty if the system picks the port.
func nameAt(listen string) string {
	ip, port, err := net.SplitHostPort(listen)
	if err != nil || port == "" || port == "0" {
		return ""
	}
	hostname, _ := os.Hostname() // the address alone will do
	if isWildcard(ip) {
		return hostname + "-" + port
	}
	return hostname + "-" + ip + "-" + port
}

// advertise returns the address that others should dial to reach one that this process has bound.
func (c *dispatcherCmd) advertise(bound string) string {
	host, port, err := net.SplitHostPort(bound)
	switch {
	case err != nil: // the listener is turned off
		return bound
	case c.Advertise != "":
		host = c.Advertise
	case isWildcard(host):
		if c.outward == "" {
			c.outward = outwardHost(c.Controllers)
		}
		host = c.outward
	}
	return net.JoinHostPort(host, port)
}
