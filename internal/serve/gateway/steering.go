package gateway

import (
	"net/netip"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"

	"larkspur/internal/base/config"
	"larkspur/internal/base/httploop"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
	"larkspur/internal/serve/xds"
)

// steerAwayWithin is time enough for the other dispatchers to hear that a gateway isn't ready, and for their callers to act on it.
const steerAwayWithin = 5 * lookEvery

// erringFor is how long a gateway says that it is erring after the last such failure. It covers several heartbeats.
const erringFor = time.Second

// steering tells stock gRPC callers where to send their queries: by xDS, and by ORCA's trailer.
type steering struct {
	server    xds.Server
	addresses xds.Addresses
	// loadReport is a new one every lookEvery, and each connection is sent each at most once. A trailer on every answer
	// would tell the caller no more, and cost it a parse.
	loadReport atomic.Pointer[httploop.Field]
	// othersReady says that callers have another gateway to go to.
	othersReady atomic.Bool
	// erred says that a caller has had enough failures in a row to eject this gateway, since the last look.
	erred atomic.Bool
	// cancelled has the hosts that may do so for calls that they have cancelled.
	cancelled atomic.Uint64
	// awaitsView says that this is a dispatcher's gateway, which can't serve xDS yet. sentOn is when each group of hosts last asked it to.
	awaitsView atomic.Bool
	sentOn     [senderGroups]atomic.Pointer[time.Time]
}

// sendOnFor outlasts a library's first few waits before it asks again.
const sendOnFor = 30 * time.Second

// sendOn reports whether a host should look for another xDS server. A library stays with the first address of a name
// that takes its connection, however its streams end there. So that host's next connections are refused too.
func (s *steering) sendOn(host netip.Addr, now time.Time) bool {
	s.sentOn[hostGroup(host)].Store(&now)
	return s.awaitsView.Load()
}

// sendsOn reports whether a new connection is one of those.
func (s *steering) sendsOn(host netip.Addr, now time.Time) bool {
	if !s.awaitsView.Load() {
		return false
	}
	asked := s.sentOn[hostGroup(host)].Load()
	return asked != nil && now.Sub(*asked) < sendOnFor
}

// steer follows the cluster through the gateway's router, which is connected to every dispatcher. Call it on their loop.
func (g *Gateway) steer(p *pool) {
	s, d, router := &g.steering, p.dispatcher, p.router
	s.awaitsView.Store(true)
	var erringUntil time.Duration
	var cancelling [cancellingLooks]uint64 // at this look, and at each of the next
	node.Every(g.env, lookEvery, func() {
		hosts := s.cancelled.Swap(0)
		for i := range cancellingLooks - 1 {
			cancelling[i] = cancelling[i+1] | hosts
		}
		cancelling[cancellingLooks-1] = hosts
		if s.erred.Swap(false) {
			erringUntil = g.env.Now() + erringFor
		}
		if d.SetState != nil {
			d.SetState(wire.GatewayState{Ready: g.Ready(), Erring: g.env.Now() < erringUntil, Cancelling: cancelling[0]})
		}
		if snapshot := d.ConfigSnapshot(); snapshot != nil {
			s.update(g.env.Self().Name, snapshot, router.Heard(), p.ingress.Reachable(), g.now())
		}
		steers := s.server.HasSessions()
		router.WatchClosely(steers)
		if steers {
			// The heartbeats start from this loop, so they stop if it hangs while the fronts still run.
			for _, f := range g.fronts {
				f.loop.Post(f.pollDiscoveries)
			}
		}
	})
}

func (s *steering) update(self string, snapshot *config.Snapshot, heard map[string]route.Heard, hasRegistrars bool, now time.Time) {
	view := &xds.View{Self: self, Snapshot: snapshot}
	places := map[netip.AddrPort]int{} // in view.Gateways
	othersReady, cancelling := false, map[string]uint64{}
	for _, d := range snapshot.Membership.Dispatchers {
		addr, ok := s.addresses.Resolve(d.GRPC, now)
		if !ok {
			continue
		}
		w := describeGateway(d, addr, heard)
		if hosts := heard[d.Name].Gateway.Cancelling; hosts != 0 {
			cancelling[d.Name] = hosts
		}
		if d.Name == self && len(heard) == 1 && !hasRegistrars { // it is likelier to be cut off than to be the last one left
			w.Health = xds.NotReady
		}
		othersReady = othersReady || (d.Name != self && w.Health == xds.Ready)
		// A new dispatcher may have the address of a dead one that is still listed. A library rejects a list that repeats one.
		if i, taken := places[addr]; !taken {
			places[addr] = len(view.Gateways)
			view.Gateways = append(view.Gateways, w)
		} else if w.Health != xds.Silent {
			view.Gateways[i] = w
		}
	}
	s.othersReady.Store(othersReady)
	s.server.SetCancelling(cancelling)
	if len(view.Gateways) > 0 {
		s.server.Update(view, now)
		s.awaitsView.Store(false)
	}
	if report := s.server.LoadReport(); report != "" {
		// It is kept out of HPACK's table, where its changing values would push out the fields of every answer.
		s.loadReport.Store(&httploop.Field{Name: xds.LoadTrailer, Value: report, Sensitive: true})
	}
}

func describeGateway(d config.Dispatcher, addr netip.AddrPort, heard map[string]route.Heard) xds.Gateway {
	w := xds.Gateway{Name: d.Name, Zone: d.Zone, Addr: addr}
	said, answers := heard[d.Name]
	w.Erring = said.Gateway.Erring
	switch {
	case !answers:
		w.Health = xds.Silent
	case !said.Gateway.Ready:
		w.Health = xds.NotReady
	}
	if said.Weight > route.LastResort {
		w.Weight = said.Weight
	}
	return w
}

// noticeTime is how long a stopping gateway goes on serving once it has turned not ready. It can't tell which of its gRPC
// callers another dispatcher steers.
func (g *Gateway) noticeTime(probed bool) (wait time.Duration) {
	if g.steering.othersReady.Load() && len(g.grpc.open()) > 0 {
		wait = steerAwayWithin
	}
	if probed {
		wait = max(wait, g.opts.NotReadyFor)
	}
	return wait
}

// noteStatus takes the status that a gRPC call ends with.
func (c *conn) noteStatus(code codes.Code) {
	if code == codes.OK || !c.known.Load() {
		c.failedInRow = 0
		return
	}
	c.failedInRow++
	if erred := &c.front.g.steering.erred; !erred.Load() && xds.MayEject(c.failedInRow, c.front.g.uptime()-time.Duration(c.used.Load())) {
		erred.Store(true)
	}
}

// appendLoadReport adds ORCA's trailer to a call's, unless its connection has had the latest.
func (c *conn) appendLoadReport(trailers []httploop.Field) []httploop.Field {
	latest := c.front.g.steering.loadReport.Load()
	if latest == c.loadReport {
		return trailers
	}
	c.loadReport = latest
	return append(trailers, *latest)
}
