package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"larkspur/internal/base/process"
	"larkspur/internal/base/sets"

	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
)

// probeMemory is longer than the time between any usual balancer's probes.
const probeMemory = time.Minute

// probes notes whether anything follows the gateway's readiness. If nothing does, a stop has no one to wait for.
type probes struct {
	last     atomic.Pointer[time.Time]
	mu       sync.Mutex
	watchers sets.Ordered[process.Signal]
}

func (p *probes) note(now time.Time) { p.last.Store(&now) }

func (p *probes) any(now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	last := p.last.Load()
	return p.watchers.Len() > 0 || (last != nil && now.Sub(*last) < probeMemory)
}

// watch has the signal raised whenever the health may have changed, until stop is called.
func (p *probes) watch(changed process.Signal) (stop func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.watchers.Add(changed)
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.watchers.Remove(changed)
	}
}

func (p *probes) wakeWatchers() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for changed := range p.watchers.All {
		changed.Raise()
	}
}

// probe is Ready, for a client that asks.
func (g *Gateway) probe() bool {
	g.probes.note(g.now())
	return g.Ready()
}

// probedHealth is the standard health service, with its callers noted.
type probedHealth struct {
	*health.Server
	g *Gateway
}

func (h probedHealth) Check(ctx context.Context, r *grpc_health_v1.HealthCheckRequest) (*grpc_health_v1.HealthCheckResponse, error) {
	h.g.probes.note(h.g.now())
	return h.Server.Check(ctx, r)
}

// Watch sends the status, and then each change of it. The library's own blocks on a channel, which a process.Process can't see.
func (h probedHealth) Watch(r *grpc_health_v1.HealthCheckRequest, stream grpc_health_v1.Health_WatchServer) error {
	ctx := stream.Context()
	changed := ctx.Value(changedKey{}).(process.Signal)
	defer h.g.probes.watch(changed)()
	for sent := grpc_health_v1.HealthCheckResponse_ServingStatus(-1); ctx.Err() == nil; {
		answer, err := h.Server.Check(ctx, r)
		if err != nil {
			answer = &grpc_health_v1.HealthCheckResponse{Status: grpc_health_v1.HealthCheckResponse_SERVICE_UNKNOWN}
		}
		if answer.GetStatus() == sent {
			changed.Wait(process.Forever)
			continue
		}
		sent = answer.GetStatus()
		if err := stream.Send(answer); err != nil {
			return err
		}
	}
	return ctx.Err()
}
