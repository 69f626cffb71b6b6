package modelclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	pb "larkspur/internal/serve/oip/inference"
)

const (
	// maxRedial is the longest wait before a server that is down is dialled again. gRPC's own grows to two minutes, for
	// which a restarted server would stay out of the pool.
	maxRedial = 250 * time.Millisecond
	// dialTimeout is long enough for a TLS handshake with a busy server.
	dialTimeout = 5 * time.Second
	// windowBytes lets any answer arrive without a pause. A fixed window also spares the pings that size a dynamic one.
	windowBytes = wire.MaxRowBytes
	// writeBufferBytes holds a batch of 1,000 rows of 256 bytes, so that it takes one write.
	writeBufferBytes = 256 << 10
)

// statuses gives the HTTP status that a server would have sent in place of each code. Any other code counts as 500.
var statuses = map[codes.Code]int{
	codes.InvalidArgument: http.StatusBadRequest, codes.OutOfRange: http.StatusBadRequest,
	codes.FailedPrecondition: http.StatusUnprocessableEntity, codes.NotFound: http.StatusNotFound,
	codes.Unauthenticated: http.StatusUnauthorized, codes.PermissionDenied: http.StatusForbidden,
	codes.ResourceExhausted: http.StatusTooManyRequests, codes.Unimplemented: http.StatusNotImplemented,
	codes.Unavailable: http.StatusServiceUnavailable, codes.Canceled: http.StatusServiceUnavailable, codes.Aborted: http.StatusServiceUnavailable,
}

// channel is the protocol's gRPC form.
type channel struct {
	*target
	conn    *grpc.ClientConn
	service pb.GRPCInferenceServiceClient
	setups  setupCache
}

func newGRPC(t *target) (*channel, error) {
	security, authority := insecure.NewCredentials(), t.host
	if t.tls != nil {
		security, authority = credentials.NewTLS(t.tls), t.tls.ServerName
	}
	redial := backoff.DefaultConfig
	redial.BaseDelay, redial.MaxDelay = maxRedial/4, maxRedial
	ch := &channel{target: t}
	var err error
	ch.conn, err = grpc.NewClient("passthrough:///model", grpc.WithAuthority(authority), grpc.WithTransportCredentials(security),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return t.dial(ctx) }),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: redial, MinConnectTimeout: dialTimeout}),
		grpc.WithStaticStreamWindowSize(windowBytes), grpc.WithStaticConnWindowSize(windowBytes), grpc.WithWriteBufferSize(writeBufferBytes),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(node.MaxFrame)), grpc.WithUnaryInterceptor(ch.intercept))
	ch.service = pb.NewGRPCInferenceServiceClient(ch.conn)
	return ch, err
}

func (*channel) forget() {} // each call has a stream of its own

// close doesn't wait. The library gives its farewell 5 s to be written, and the caller may be the worker's loop.
func (ch *channel) close() { go ch.conn.Close() } // it fails only if it is closed already

// intercept gives every call its token and a deadline, and gives its failure the form that it has in REST.
func (ch *channel) intercept(ctx context.Context, method string, in, out any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	ctx, cancel := limited(ctx)
	defer cancel()
	if value := *ch.authorization.Load(); value != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, "authorization", value)
	}
	var (
		server          peer.Peer // has an address once the call has had a connection
		header, trailer metadata.MD
	)
	err := invoke(ctx, method, in, out, conn, append(options, grpc.Peer(&server), grpc.Header(&header), grpc.Trailer(&trailer))...)
	switch s := status.Convert(err); {
	case err == nil:
		return nil
	case ctx.Err() != nil || s.Code() == codes.DeadlineExceeded:
		return unanswered(cmp.Or(whyEnded(ctx), context.DeadlineExceeded), server.Addr != nil)
	case server.Addr == nil:
		return unanswered(errors.New(s.Message()), false)
	case s.Code() == codes.Unavailable && len(header)+len(trailer) == 0:
		// The library says this for a closed connection, and a server says it when it is busy. Only the server sends headers.
		return unanswered(fmt.Errorf("%w: %s", io.ErrUnexpectedEOF, s.Message()), true)
	default:
		return answered(cmp.Or(statuses[s.Code()], http.StatusInternalServerError), s.Code().String()+": "+s.Message())
	}
}

func (ch *channel) greet(ctx context.Context) (serverInfo, error) {
	r, err := ch.service.ServerMetadata(ctx, &pb.ServerMetadataRequest{})
	return serverInfo{r.GetName(), r.GetExtensions()}, err
}

func (ch *channel) config(ctx context.Context) (c Config, err error) {
	r, err := ch.service.ModelConfig(ctx, &pb.ModelConfigRequest{Name: ch.model, Version: ch.version})
	c.MaxBatch, c.Stated = int(r.GetConfig().GetMaxBatchSize()), oip.ConfigFromProto(r.GetConfig())
	c.isTritons = r.GetConfig().GetName() != ""
	for _, in := range r.GetConfig().GetInput() {
		if in.GetOptional() {
			c.Optional = append(c.Optional, in.GetName())
		}
	}
	return c, err
}

func (ch *channel) describe(ctx context.Context) (oip.Metadata, error) {
	r, err := ch.service.ModelMetadata(ctx, &pb.ModelMetadataRequest{Name: ch.model, Version: ch.version})
	m := oip.MetadataFromProto(r)
	readContentTypesFromProto(&m, r)
	return m, err
}

func (ch *channel) ready(ctx context.Context) error {
	r, err := ch.service.ModelReady(ctx, &pb.ModelReadyRequest{Name: ch.model, Version: ch.version})
	if err == nil && !r.GetReady() {
		return errNotReady
	}
	return err
}

func (ch *channel) infer(ctx context.Context, request *oip.Request, traceparent string) (*oip.Response, error) {
	if err := request.CheckProto(); err != nil {
		return nil, err
	}
	if traceparent != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, "traceparent", traceparent)
	}
	message, err := ch.service.ModelInfer(ctx, nil, grpc.ForceCodecV2(gather(request)))
	if err != nil {
		return nil, err
	}
	response, err := oip.ResponseFromProto(message)
	if err != nil {
		return nil, unreadable(err)
	}
	if len(response.Outputs) == 0 {
		return nil, answered(http.StatusOK, noOutputs)
	}
	return response, nil
}
