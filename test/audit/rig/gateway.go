package rig

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/stats"

	"larkspur/client"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/test/audit/judge"
)

// interfaces are the ways to send a query. The first two are separate instances of the Go client.
var interfaces = []string{"go-a", "go-b", "json", "binary", "unary", "stream"}

// gateway is a stock client's view of one dispatcher.
type gateway struct {
	*Node
	token string // a tenant's, or none
	web   *http.Client
	conn  *grpc.ClientConn
	rpc   pb.GRPCInferenceServiceClient

	heard   atomic.Int64            // when it last answered a probe
	backlog atomic.Pointer[backlog] // of the latest stream

	mu     sync.Mutex
	stream *stream
}

func (n *Node) dialGRPC(more ...grpc.DialOption) *grpc.ClientConn {
	retry := grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1, MaxDelay: time.Second}, MinConnectTimeout: 20 * time.Second}
	more = append(more, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithConnectParams(retry), grpc.WithNoProxy(), grpc.WithStatsHandler(attempts{}))
	return must(grpc.NewClient("passthrough:///"+n.grpc, more...))
}

// connectedKey holds, in an attempt's context, the function to call whenever it is put on an open connection.
type connectedKey struct{}

func connected(ctx context.Context) {
	if note, ok := ctx.Value(connectedKey{}).(func()); ok {
		note()
	}
}

// attempts hears of each try that gRPC makes of a call.
type attempts struct{}

func (attempts) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context   { return ctx }
func (attempts) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }
func (attempts) HandleConn(context.Context, stats.ConnStats)                       {}
func (attempts) HandleRPC(ctx context.Context, s stats.RPCStats) {
	if _, ok := s.(*stats.OutHeader); ok {
		connected(ctx)
	}
}

func (l *load) addGateway(n *Node) {
	g := n.connect("")
	l.mu.Lock()
	defer l.mu.Unlock()
	l.gateways = append(l.gateways, g)
}

// connect opens a stock client's connections to a dispatcher or a proxy, and probes it until the case ends.
func (n *Node) connect(token string) *gateway {
	g := &gateway{Node: n, token: token, web: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 512}}}
	g.conn = n.dialGRPC(grpc.WithContextDialer(g.dialTapped))
	g.rpc = pb.NewGRPCInferenceServiceClient(g.conn)
	g.conn.Connect()
	g.probe()
	go func() {
		for ; n.cluster.ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			g.probe()
		}
		g.web.CloseIdleConnections()
		_ = g.conn.Close()
	}()
	return g
}

// probe asks as a balancer would.
func (g *gateway) probe() {
	ctx, cancel := context.WithTimeout(g.cluster.ctx, 2*Deadline)
	defer cancel()
	ready, err := g.rpc.ServerReady(ctx, &pb.ServerReadyRequest{})
	if err == nil {
		g.heard.Store(int64(g.cluster.now()))
	}
	g.healthy.Store(ready.GetReady())
}

// deadAfter is how long a balancer keeps a gateway that answers no probe. It is longer than a graceful restart.
const deadAfter = 2 * time.Second

// pick returns a healthy gateway other than the one named. Failing that it returns one that isn't dead, or any.
func (l *load) pick(except string, r *rand.Rand) *gateway {
	l.mu.Lock()
	defer l.mu.Unlock()
	choices := slices.DeleteFunc(slices.Clone(l.gateways), func(g *gateway) bool { return !g.healthy.Load() || g.Name == except })
	if len(choices) == 0 {
		choices = slices.DeleteFunc(slices.Clone(l.gateways), func(g *gateway) bool { return l.cluster.now()-time.Duration(g.heard.Load()) > deadAfter })
	}
	if len(choices) == 0 {
		choices = l.gateways
	}
	return choices[r.Uint64()%uint64(len(choices))]
}

func (g *gateway) ask(ctx context.Context, via string, q *query) reply {
	switch via {
	case "unary":
		return g.unary(ctx, q)
	case "stream":
		return g.streamed(ctx, q)
	}
	body, jsonLength := q.restBody(via == "binary")
	return g.post(ctx, q, body, jsonLength)
}

var clientErrors = map[error]judge.Outcome{
	client.ErrOverloaded: judge.Overloaded, client.ErrDeadlineExceeded: judge.DeadlineExceeded, client.ErrDuplicate: judge.Duplicate,
	client.ErrUnavailable: judge.Unavailable, client.ErrInvalid: judge.Invalid, client.ErrModel: judge.ModelError,
}

func askLibrary(ctx context.Context, c *client.Client, q *query) reply {
	ask := client.Query{ID: q.name(), Model: q.model, ModelVersion: q.version, Shopper: q.shopper, Deadline: q.deadline}
	if rows := len(q.products); q.tensors {
		ask.Inputs = []client.Tensor{client.NewTensor("shopper", q.shoppers(), rows), client.NewTensor("products", q.products, rows), client.NewTensor("features", q.features, rows, 1)}
	} else {
		ask.Products, ask.Features64 = q.products, q.features
	}
	result, err := c.Score(ctx, ask)
	if err == nil {
		r := reply{id: result.ID, scores: result.Scores64, model: result.Model + "/" + result.ModelVersion, dispatcher: result.Dispatcher, version: result.Version}
		if q.tensors {
			r.scores, _ = client.Values[float64](result.Outputs, "scores") // none are wrong ones
		} else if r.scores == nil {
			r.scores = widen(result.Scores)
		}
		return r
	}
	if failure := new(client.Error); errors.As(err, &failure) {
		if outcome, ok := clientErrors[failure.Kind]; ok {
			return reply{id: failure.ID, outcome: outcome, dispatcher: failure.Dispatcher, local: failure.Local, text: failure.Cause}
		}
	}
	return broken(ctx, err)
}
