package gateway_test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"net/http"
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
// stall holds up the registrars' verdict, whatever its deadline. If package calm saw such a stall, the rest of the test is not judged.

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
	calm.Begin() // so that the witness sees the cluster from its start
	return tiny.Start(t, o)
}

// skipAfterAStall ends a test whose request was unavailable for a cause that the host's stalls explain.
func skipAfterAStall(t testing.TB, request calm.Span, text string) {
	t.Helper()
	// A node must be silent for over a second to be given up.
	isCutOff := func() bool { return !request.WithAftermath().Judges(t, "a refusal", 600*time.Millisecond) }
	switch {
	case t.Context().Err() != nil: // the test has ended, and left this call behind
	case strings.Contains(text, "ID is new") && request.Excuses(t),
		(strings.Contains(text, "no dispatcher can") || strings.Contains(text, "not ready")) && isCutOff():
		calm.SkipRest(t)
	}
}

// fetch makes a POST if there is a body. Headers come as name, value.
func fetch(t *testing.T, c *http.Client, url, body string, headers ...string) (code int, text string) {
	t.Helper()
	request := calm.Begin()
	code, text = fetchOnce(t, c, url, body, headers...)
	if code == http.StatusServiceUnavailable {
		skipAfterAStall(t, request, text)
	}
	return code, text
}

// skippingAfterAStall calls skipAfterAStall for each unary call.
func skippingAfterAStall(t testing.TB) grpc.DialOption {
	return grpc.WithUnaryInterceptor(
		func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			call := calm.Begin()
			err := invoke(ctx, method, request, reply, conn, options...)
			skipAfterAStall(t, call, fmt.Sprint(err))
			return err
		})
}

// askOn sends a query on a stream that has none open.
func askOn(stream pb.GRPCInferenceService_ModelStreamInferClient, query *pb.ModelInferRequest) (*pb.ModelStreamInferResponse, error) {
	_ = stream.Send(query) // Recv has the cause
	return stream.Recv()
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

// pollAs sends a query for a test that waits for a status, and so expects refusals meanwhile.
func pollAs(t *testing.T, url, id, token string) int {
	code, _ := fetchOnce(t, http.DefaultClient, url+inferPath, body(id, 0), "Authorization", "Bearer "+token)
	return code
}
