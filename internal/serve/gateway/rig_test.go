package gateway_test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"

	"larkspur/internal/serve/gateway"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/lab/calm"
	"larkspur/lab/tiny"
	"larkspur/lab/virtual/bubble"
)

// The tests that judge time run in virtual time: see bubble_test.go. The others run on hosts that stall for seconds. Long deadlines cover most of that. But a query with an ID is unavailable if a
// stall holds up the registrars' verdict, whatever its deadline. So it is sent again, though only if package calm saw such a stall.

const (
	longDeadline = 20 * time.Second
	// patience is how long a client reads. It is well over the longest wait in any test.
	patience = 5 * time.Minute
)

func TestMain(m *testing.M) {
	_ = flag.Set("test.parallel", "24") // the parallel tests only wait
	m.Run()
}

// starting spreads out the starts of clusters, which take far more CPU than their waits.
var starting = make(chan struct{}, 4)

func start(t testing.TB, o tiny.Options) *tiny.Cluster {
	if bubble.Of(t) == nil {
		starting <- struct{}{}
		defer func() { <-starting }()
	}
	o.Deadline = cmp.Or(o.Deadline, longDeadline)
	c := tiny.Start(t, o)
	calm.Await()
	return c
}

// stallExplains reports whether an error's text is one that a stall can cause, with the ID unspent.
func stallExplains(text string) bool {
	return slices.ContainsFunc([]string{"ID is new", "no dispatcher can", "not ready"}, func(cause string) bool { return strings.Contains(text, cause) })
}

// fetch makes a POST if there is a body. Headers come as name, value.
func fetch(t *testing.T, c *http.Client, url, body string, headers ...string) (code int, text string) {
	t.Helper()
	text = calm.Try(func() (string, bool) {
		code, text = fetchOnce(t, c, url, body, headers...)
		return text, code == http.StatusServiceUnavailable && stallExplains(text)
	})
	return code, text
}

var againAfterAStall = grpc.WithUnaryInterceptor(
	func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		return calm.Try(func() (error, bool) { //nolint:revive // the error is the result
			err := invoke(ctx, method, request, reply, conn, options...)
			return err, stallExplains(fmt.Sprint(err))
		})
	})

// askOn sends a query on a stream that has none open.
func askOn(stream pb.GRPCInferenceService_ModelStreamInferClient, query *pb.ModelInferRequest) (r *pb.ModelStreamInferResponse, err error) {
	r = calm.Try(func() (*pb.ModelStreamInferResponse, bool) {
		_ = stream.Send(query) // Recv has the cause
		r, err = stream.Recv()
		return r, stallExplains(r.GetErrorMessage())
	})
	return r, err
}

// served sends a query that should get a prediction. It is not for a copy that has been held up: sent again, that would be new.
func served(ask asker, id string) reply {
	return calm.Try(func() (reply, bool) {
		got := ask(id)
		return got, got == gotNoResponse
	})
}

// awaitDropped waits for what the gateway does once a transfer has stood still for too long.
func awaitDropped(t *testing.T, what string, holds func() bool) {
	t.Helper()
	calm.Within(t, gateway.TransferTimeout*3/2, what, holds)
}

// patient gives a query the long deadline, whatever its cluster's is.
func patient(query *pb.ModelInferRequest) *pb.ModelInferRequest {
	query.Parameters = map[string]*pb.InferParameter{"timeout": {ParameterChoice: &pb.InferParameter_Int64Param{Int64Param: longDeadline.Microseconds()}}}
	return query
}
