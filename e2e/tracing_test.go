package e2e

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"go.opentelemetry.io/otel/propagation"
	collector "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	otlp "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"larkspur/client"
	"larkspur/internal/base/config"
	"larkspur/internal/control/admin"
	"larkspur/internal/serve/gateway"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/lab/calm"
	"larkspur/lab/mockmodel"
)

// receiver is an OTLP collector. It also notes the traceparent of each request to the model server.
type receiver struct {
	sync.Mutex
	spans   []*otlp.Span
	atModel []string
}

func (r *receiver) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	var export collector.ExportTraceServiceRequest
	if body, err := io.ReadAll(request.Body); err != nil || proto.Unmarshal(body, &export) != nil {
		w.WriteHeader(http.StatusBadRequest)
	}
	r.Lock()
	defer r.Unlock()
	for _, resource := range export.GetResourceSpans() {
		for _, scope := range resource.GetScopeSpans() {
			r.spans = append(r.spans, scope.GetSpans()...)
		}
	}
}

// paths names each span under a parent by the way down to it, and the model server's requests likewise.
func (r *receiver) paths(trace, parent string) (paths []string) {
	r.Lock()
	spans, reached := r.spans, slices.Contains(r.atModel, "00-"+trace+"-"+parent+"-01")
	r.Unlock()
	if reached {
		paths = append(paths, "/server")
	}
	for _, s := range spans {
		if hex.EncodeToString(s.GetTraceId()) == trace && hex.EncodeToString(s.GetParentSpanId()) == parent {
			paths = append(paths, "/"+s.GetName())
			for _, below := range r.paths(trace, hex.EncodeToString(s.GetSpanId())) {
				paths = append(paths, "/"+s.GetName()+below)
			}
		}
	}
	return paths
}

func TestATraceReachesTheModelServerByEveryProtocol(t *testing.T) {
	u, got := newUser(t), new(receiver)
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	sink := httptest.NewServer(got)
	t.Cleanup(sink.Close)
	model, err := url.Parse(mockmodel.Start(t, mockmodel.Habits{}).URL)
	check(err)
	front := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.Out.URL.Scheme, r.Out.URL.Host = model.Scheme, model.Host
		got.Lock()
		defer got.Unlock()
		got.atModel = append(got.atModel, r.In.Header.Values("Traceparent")...)
	}})
	t.Cleanup(front.Close)
	u.env = []string{"OTEL_EXPORTER_OTLP_ENDPOINT=" + sink.URL, "OTEL_BSP_SCHEDULE_DELAY=50"}
	up := u.start("up", "testdata/mock.yaml", "--no-cloud", "--json")
	up.awaitText("credentials")
	var cluster admin.Target
	check(json.Unmarshal([]byte(up.stdout.String()), &cluster))
	u.start("worker", "--model", front.URL+model.Path, "--catalog=testdata/mock-catalog.yaml",
		"--dispatchers", cluster.Dispatchers[0].Addr, "--credentials", cluster.Credentials)
	u.await("an answer", func() bool { return u.start("query", "1", "--features=0.1,0", "--deadline=2s").exit() == 0 })

	const caller = "00f067aa0ba902b7"
	want := map[string]string{} // the path to the query's span, by trace
	var traces int
	var trace string // the latest
	traceparent := func(path, flags string) string {
		traces++
		trace = fmt.Sprintf("%032x", traces)
		want[trace] = path
		return "00-" + trace + "-" + caller + "-" + flags
	}
	// A query that was refused in a stall never reached the model, so its trace isn't wanted.
	forgetUnless := func(isAnswered bool) {
		if !isAnswered {
			delete(want, trace)
		}
	}
	request := &pb.ModelInferRequest{ModelName: gateway.Model, Inputs: []*pb.ModelInferRequest_InferInputTensor{
		{Name: "shopper", Datatype: "UINT64", Shape: []int64{1}, Contents: &pb.InferTensorContents{Uint64Contents: []uint64{7}}},
		{Name: "products", Datatype: "UINT64", Shape: []int64{1}, Contents: &pb.InferTensorContents{Uint64Contents: []uint64{1}}},
		{Name: "features", Datatype: "FP32", Shape: []int64{1, 2}, Contents: &pb.InferTensorContents{Fp32Contents: []float32{1, 2}}},
	}}
	post := func(addr, traceparent string) int {
		r, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+addr+"/v2/models/"+gateway.Model+"/infer", strings.NewReader(
			`{"inputs":[{"name":"shopper","datatype":"UINT64","shape":[1],"data":[7]},{"name":"products","datatype":"UINT64","shape":[1],"data":[1]},`+
				`{"name":"features","datatype":"FP32","shape":[1,2],"data":[1,2]}]}`))
		check(err)
		r.Header.Set("Traceparent", traceparent)
		response, err := http.DefaultClient.Do(r)
		check(err)
		check(response.Body.Close())
		return response.StatusCode
	}
	// One of the two cells has no machine, so its gateway passes queries to the other.
	for _, d := range cluster.Dispatchers {
		u.await("a gateway that ignores a malformed header", func() bool { return post(d.HTTP, "nonsense") == http.StatusOK })
		post(d.HTTP, traceparent("", "00"))
		forgetUnless(u.expectStatus("a query by REST", http.StatusOK, func() int { return post(d.HTTP, traceparent("/infer/query", "01")) }))

		conn, err := grpc.NewClient(d.GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()))
		check(err)
		t.Cleanup(func() { _ = conn.Close() })
		stub := pb.NewGRPCInferenceServiceClient(conn)
		forgetUnless(u.expectError("a query by gRPC", nil, func() error {
			_, err := stub.ModelInfer(metadata.AppendToOutgoingContext(t.Context(), "traceparent", traceparent("/infer/query", "01")), request)
			return err
		}))
		stream, err := stub.ModelStreamInfer(metadata.AppendToOutgoingContext(t.Context(), "traceparent", traceparent("/infer/query", "01")))
		check(err)
		exchange := func(r *pb.ModelInferRequest) {
			query := calm.Begin()
			check(stream.Send(r))
			answer, err := stream.Recv()
			check(err)
			forgetUnless(!printedRefusal.MatchString(answer.GetErrorMessage()) || !query.Excuses(t))
		}
		exchange(request)
		own := proto.CloneOf(request)
		own.Parameters = map[string]*pb.InferParameter{
			"traceparent": {ParameterChoice: &pb.InferParameter_StringParam{StringParam: traceparent("/infer/query", "01")}},
		}
		exchange(own)
	}
	c, err := client.Dial(t.Context(), client.Config{Addrs: []string{cluster.Dispatchers[0].Addr}, Deadline: time.Second})
	check(err)
	defer c.Close()
	ctx := propagation.TraceContext{}.Extract(t.Context(), propagation.MapCarrier{"traceparent": traceparent("/query", "01")})
	forgetUnless(u.expectError("a query by the Go client", nil, func() error {
		_, err := c.Score(ctx, client.Query{Products: []uint64{1}, Features: []float32{1, 2}})
		return err
	}))

	for trace, path := range want {
		for _, below := range []string{"/batch/model", "/batch/server"} {
			u.await("the span "+path+below+" of trace "+trace, func() bool { return path == "" || slices.Contains(got.paths(trace, caller), path+below) })
		}
	}
	for trace, path := range want {
		if paths := got.paths(trace, caller); path == "" && len(paths) > 0 {
			t.Errorf("an unsampled trace has %v", paths)
		}
	}

	var slow []config.SlowQuery
	traced := -1
	u.await("a slow query with a trace", func() bool {
		post(cluster.Dispatchers[0].HTTP, traceparent("/infer/query", "01"))
		check(json.Unmarshal([]byte(u.start("slowest", "--json", "--limit=100").succeed()), &slow))
		traced = slices.IndexFunc(slow, func(q config.SlowQuery) bool { return q.Recorded && want[q.TraceID] != "" })
		return traced >= 0
	})
	if text := u.start("explain", "--key", slow[traced].Key).succeed(); !strings.Contains(text, "trace: "+slow[traced].TraceID) || !strings.Contains(text, "MACHINE") {
		t.Errorf("it is explained as:\n%s", text)
	}
}
