package grpcgo

import (
	"time"

	core "github.com/envoyproxy/go-control-plane/envoy/config/core/v3"
	discovery "github.com/envoyproxy/go-control-plane/envoy/service/discovery/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"larkspur/internal/base/node"
)

// The channel to the xDS server has the library's own settings, and not the caller's.
const (
	// nextAddressAfter is how long one address has to connect before the next is tried beside it (gRFC A61).
	nextAddressAfter = 250 * time.Millisecond
	// A server that is silent for keepaliveAfter is pinged, and then has keepaliveTimeout to answer.
	keepaliveAfter, keepaliveTimeout = 5 * time.Minute, 20 * time.Second
)

var serverParams = grpc.ConnectParams{Backoff: backoff.DefaultConfig, MinConnectTimeout: 20 * time.Second}

// discoverer keeps a stream open to the first of the xDS servers that takes its connection, and passes on what that sends.
type discoverer struct {
	channel   *Channel
	resources resources

	racing      []*subchannel // those that have been tried, while no server is chosen
	nextAddress node.Timer
	server      *subchannel // nil until one is ready
	keepalive   node.Timer

	stream    *Call // nil between two
	named     bool  // it has had the node, which only the first request carries
	heard     bool  // it has brought a response
	failures  int   // streams in a row that haven't
	waits     bool  // for the back-off after one of those
	nextTry   node.Timer
	responses map[string]*discovery.DiscoveryResponse // its latest, by type
}

func discover(ch *Channel) {
	d := &discoverer{channel: ch, resources: newResources(ch.opts.Target)}
	d.nextAddress, d.keepalive = ch.loop.NewTimer(d.tryNextAddress), ch.loop.NewTimer(d.checkAlive)
	d.nextTry = ch.loop.NewTimer(func() {
		d.waits = false
		d.open()
	})
	d.open()
}

// open starts a stream, or the search for a server.
func (d *discoverer) open() {
	switch {
	case d.stream != nil || d.waits:
	case d.server != nil:
		d.stream = &Call{Method: discovery.AggregatedDiscoveryService_StreamAggregatedResources_FullMethodName, Handler: d, channel: d.channel}
		d.named, d.heard, d.responses = false, false, map[string]*discovery.DiscoveryResponse{}
		d.server.transport.open(d.stream)
		for _, kind := range resourceTypes {
			if len(d.resources.names[kind]) > 0 {
				d.request(kind)
			}
		}
	case len(d.racing) == 0:
		d.tryNextAddress()
	}
}

func (d *discoverer) tryNextAddress() {
	servers := d.channel.opts.Servers
	if len(d.racing) == len(servers) {
		return // each goes on trying by itself
	}
	var s *subchannel
	s = d.channel.connect(servers[len(d.racing)], serverParams, defaultWindow, func() { d.changed(s) })
	d.racing = append(d.racing, s)
	d.nextAddress.Set(d.channel.loop.Now() + nextAddressAfter)
}

func (d *discoverer) changed(s *subchannel) {
	switch {
	case s == d.server: // it is lost, and the next stream starts from the first address again
		d.server = nil
		d.keepalive.Set(node.Never)
		s.stop()
	case s.state == ready:
		for _, other := range d.racing {
			if other != s {
				other.stop()
			}
		}
		d.server, d.racing = s, nil
		d.nextAddress.Set(node.Never)
		d.checkAlive()
		d.open()
	case s == d.racing[len(d.racing)-1]:
		d.tryNextAddress()
	}
}

func (d *discoverer) checkAlive() {
	t := d.server.transport
	switch now := d.channel.loop.Now(); {
	case now < t.heard+keepaliveAfter:
		d.keepalive.Set(t.heard + keepaliveAfter)
	case now < t.heard+keepaliveAfter+keepaliveTimeout:
		_ = t.framer.WritePing(false, [8]byte{})
		t.list()
		d.keepalive.Set(now + keepaliveTimeout)
	default:
		t.close()
	}
}

// request subscribes to one type's resources, and acknowledges its latest response.
func (d *discoverer) request(kind string) {
	last := d.responses[kind]
	r := &discovery.DiscoveryRequest{TypeUrl: kind, ResourceNames: d.resources.names[kind], VersionInfo: last.GetVersionInfo(), ResponseNonce: last.GetNonce()}
	if !d.named {
		d.named, r.Node = true, &core.Node{Id: "larkspur-caller", Locality: &core.Locality{Zone: d.channel.opts.Zone}}
	}
	message, _ := proto.Marshal(r) // its strings are all UTF-8
	d.stream.Send(message)
}

// Message implements Handler.
func (d *discoverer) Message(b []byte) {
	response := unpack[discovery.DiscoveryResponse](b)
	d.heard, d.responses[response.GetTypeUrl()] = true, response
	d.resources.store(response)
	d.request(response.GetTypeUrl())
	levels, changed, complete := d.resources.resolve()
	for _, kind := range changed {
		d.request(kind)
	}
	if complete {
		d.channel.balancer.configure(levels)
	}
}

// Ended implements Handler. The balancer keeps its configuration.
func (d *discoverer) Ended(codes.Code, string) {
	loop, wait := d.channel.loop, time.Duration(0)
	if d.heard {
		d.failures = 0
	} else {
		wait = backOff(backoff.DefaultConfig, d.failures, loop.Rand())
		d.failures++
	}
	d.stream, d.waits = nil, true
	d.nextTry.Set(loop.Now() + wait)
}
