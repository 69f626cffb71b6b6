package stock

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"larkspur/internal/base/auth"
	pb "larkspur/internal/serve/oip/inference"
)

const (
	// windowBytes is HTTP/2's flow-control window. A fixed one spares the pings with which grpc-go would size it.
	windowBytes = 16 << 20
	// maxRedial bounds the wait between tries to connect. grpc-go's own two minutes would outlast any restart.
	maxRedial = 250 * time.Millisecond
)

// channel is a gRPC channel that the dispatchers steer by xDS. The two gRPC transports share it.
type channel struct {
	caller  *Caller
	conn    *grpc.ClientConn
	client  pb.GRPCInferenceServiceClient
	ctx     context.Context // has the token
	nowhere *endpoint       // stands for the gateway of a call that reached none
	ready   atomic.Bool
}

func newChannel(c *Caller) (*channel, error) {
	// Nothing may wait on a parent, which would put every call of the process through one lock.
	ch := &channel{caller: c, ctx: context.Background(), nowhere: &endpoint{caller: c}}
	if c.bearer != "" {
		ch.ctx = metadata.AppendToOutgoingContext(ch.ctx, "authorization", c.bearer)
	}
	target, resolver, err := c.resolver()
	if err != nil {
		return nil, err
	}
	options := []grpc.DialOption{
		grpc.WithResolvers(resolver), grpc.WithTransportCredentials(c.security()), grpc.WithDisableRetry(),
		grpc.WithContextDialer(ch.dial), grpc.WithConnectParams(connectParams()),
		grpc.WithStaticStreamWindowSize(windowBytes), grpc.WithStaticConnWindowSize(windowBytes),
	}
	if c.tls == nil { // a gatheringConn is buffer enough, which saves a copy. TLS would make a record of each frame's header
		options = append(options, grpc.WithWriteBufferSize(0))
	}
	ch.conn, err = grpc.NewClient(target, options...)
	if err != nil {
		return nil, err
	}
	ch.client = pb.NewGRPCInferenceServiceClient(ch.conn)
	go ch.awaitReady()
	return ch, nil
}

// target returns the caller's xDS target. The callers of one are taken to have like loads, so each tenant has its own.
func (c *Caller) target() string { return fmt.Sprintf("tenant-%.8s", auth.Hash(c.opts.Token)) }

func connectParams() grpc.ConnectParams {
	redial := backoff.DefaultConfig
	redial.BaseDelay, redial.MaxDelay = maxRedial/4, maxRedial
	return grpc.ConnectParams{Backoff: redial, MinConnectTimeout: dialTimeout}
}

func (c *Caller) security() credentials.TransportCredentials {
	if c.tls == nil {
		return insecure.NewCredentials()
	}
	return credentials.NewTLS(c.tls)
}

func (ch *channel) awaitReady() {
	for ticks := time.Tick(probeEvery); !ch.ready.Load() && ch.caller.ctx.Err() == nil; <-ticks {
		ctx, cancel := context.WithTimeout(ch.caller.ctx, dialTimeout)
		answer, _ := ch.client.ServerReady(ctx, &pb.ServerReadyRequest{}) // a failure reads as not ready
		cancel()
		ch.ready.Store(answer.GetReady())
	}
}

func (ch *channel) settled() bool { return ch.ready.Load() }

func (ch *channel) close() { _ = ch.conn.Close() } // it fails only if it is closed already

func (ch *channel) dial(ctx context.Context, addr string) (net.Conn, error) {
	known := ch.caller.endpoints
	e := &endpoint{caller: ch.caller, name: addr, addr: addr}
	if i := slices.IndexFunc(known, func(e *endpoint) bool { return e.addr == addr }); i >= 0 {
		e = known[i]
	}
	conn, err := e.dial(ctx)
	if err != nil {
		return nil, err
	}
	return namedConn{&gatheringConn{Conn: conn}, namedAddr{conn.RemoteAddr(), e}}, nil
}

// endpointOf returns the gateway that the channel picked for a call.
func (ch *channel) endpointOf(picked *peer.Peer) *endpoint {
	if picked != nil {
		if addr, ok := picked.Addr.(namedAddr); ok {
			return addr.endpoint
		}
	}
	return ch.nowhere
}

// namedConn has a remote address that names its gateway, since the address is all that grpc-go tells of a pick.
type namedConn struct {
	net.Conn
	remote namedAddr
}

type namedAddr struct {
	net.Addr
	endpoint *endpoint
}

func (c namedConn) RemoteAddr() net.Addr { return c.remote }
