package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/catalog"
	"larkspur/internal/base/health"
	"larkspur/internal/base/lifetime"
	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/internal/control/admin"
	"larkspur/internal/serve/gateway"
	"larkspur/internal/serve/proxy"
)

func init() {
	register("proxy", groupRole, "Serve REST and gRPC on a caller's own host, with the Go client's failover.", &proxyCmd{})
}

// proxyWarnEvery is how often a proxy says that it reaches no dispatcher.
const proxyWarnEvery = 5 * time.Second

type proxyCmd struct {
	nodeFlags
	Dispatchers []string `env:"LARKSPUR_DISPATCHERS" placeholder:"ADDR" help:"Some dispatchers' addresses for the Go client. Default: those of the running 'larkspur up'."`
	Zone        string   `env:"LARKSPUR_ZONE" placeholder:"NAME" help:"The zone that this host is in, as the dispatchers name it. Queries stay there while it has room."`
	HTTP        string   `default:"127.0.0.1:8000" help:"Where to serve REST, on loopback. Empty turns it off."`
	GRPC        string   `default:"127.0.0.1:8001" help:"Where to serve gRPC, on loopback. Empty turns it off."`
}

func (c *proxyCmd) Run(ctx context.Context) error {
	if c.HTTP == "" && c.GRPC == "" {
		return errors.New("--http and --grpc can't both be empty")
	}
	if err := catalog.CheckZone(c.Zone); c.Zone != "" && err != nil {
		return fmt.Errorf("--zone: %w", err)
	}
	for _, addr := range []string{c.HTTP, c.GRPC} {
		if tcp, err := net.ResolveTCPAddr("tcp", addr); addr != "" && err == nil && !auth.IsLoopback(tcp) {
			return fmt.Errorf("%s is off loopback, and whoever reaches a proxy sends with its token: run one on each caller's host", addr)
		}
	}
	if len(c.Dispatchers) == 0 {
		up, err := admin.Discover(nil)
		if err != nil {
			return errors.New("name some dispatchers with --dispatchers, since there isn't exactly one `larkspur up` running")
		}
		for _, d := range up.Dispatchers {
			c.Dispatchers = append(c.Dispatchers, d.Addr)
		}
		c.Credentials = cmp.Or(c.Credentials, up.Credentials)
	}
	c.need = gatewayNeed
	lifetime.Claim("proxy " + c.HTTP + " " + c.GRPC)
	return c.run(ctx, node.Client, 0, func(loop *netloop.Loop) (running, error) {
		g, err := gateway.Listen(gateway.Options{HTTP: c.HTTP, GRPC: c.GRPC, Version: version()})
		if err != nil {
			return running{}, err
		}
		backend := proxy.New(loop, c.Dispatchers, c.Zone)
		backend.ClosesLast = true
		g.ServeBackend(loop, backend, gateway.Hooks{})
		node.Every(loop, proxyWarnEvery, func() {
			if err := backend.Err(); err != nil {
				loop.Log().Warn("no dispatcher can be reached", "error", err)
			}
		})
		rest, grpc := g.Addrs()
		obstacle := func() string { return unless(g.Ready(), "no dispatcher that it reaches has a machine") }
		return running{Addrs: map[string]string{"http": rest, "grpc": grpc}, Stop: g.Stop, Health: health.Role{Obstacle: obstacle}}, nil
	})
}
