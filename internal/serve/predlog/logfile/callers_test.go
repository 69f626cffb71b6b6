package logfile_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"larkspur/client"
	"larkspur/internal/base/tensor"
	"larkspur/internal/serve/oip"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/internal/serve/predlog"
	"larkspur/lab/tiny"
	"larkspur/lab/virtual/bubble"
)

// caller sends requests by one protocol, one at a time.
type caller struct {
	protocol string
	call     func(oip.Request) (*oip.Response, error)
}

// callersOf returns a caller for each way into a cluster.
func callersOf(t *testing.T, c *tiny.Cluster) []caller {
	proxyREST, _ := c.AddProxy()
	return []caller{
		{predlog.Native, byGoClient(t, c)},
		{predlog.REST, byREST(t, c.Dispatchers[0].HTTP, false)}, {predlog.REST, byREST(t, c.Dispatchers[1].HTTP, true)},
		{predlog.GRPC, byGRPC(t, c.Dispatchers[1].GRPC)}, {predlog.GRPC, byStream(t, c.Dispatchers[0].GRPC)},
		{predlog.Proxy, byREST(t, proxyREST, true)},
	}
}

func byREST(t *testing.T, addr string, binary bool) func(oip.Request) (*oip.Response, error) {
	return func(r oip.Request) (*oip.Response, error) {
		header, url := http.Header{}, "http://"+addr+"/v2/models/"+r.Model
		if r.Version != "" {
			url += "/versions/" + r.Version
		}
		r.Binary = binary
		request, _ := http.NewRequestWithContext(context.Background(), http.MethodPost, url+"/infer", bytes.NewReader(r.Write(header)))
		request.Header = header
		response, err := bubble.HTTP(t).Do(request)
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if err != nil || response.StatusCode != http.StatusOK {
			return nil, errors.Join(err, errors.New(string(body)))
		}
		return oip.ReadResponse(response.Header, body)
	}
}

func dial(t *testing.T, addr string) pb.GRPCInferenceServiceClient {
	conn, err := grpc.NewClient("passthrough:///"+addr, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) { return bubble.Dial(ctx, t, addr) }))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return pb.NewGRPCInferenceServiceClient(conn)
}

func byGRPC(t *testing.T, addr string) func(oip.Request) (*oip.Response, error) {
	service := dial(t, addr)
	return func(r oip.Request) (*oip.Response, error) {
		response, err := service.ModelInfer(t.Context(), r.Proto())
		if err != nil {
			return nil, err
		}
		return oip.ResponseFromProto(response)
	}
}

func byStream(t *testing.T, addr string) func(oip.Request) (*oip.Response, error) {
	service := dial(t, addr)
	var stream pb.GRPCInferenceService_ModelStreamInferClient
	return func(r oip.Request) (_ *oip.Response, err error) {
		if stream == nil {
			stream, err = service.ModelStreamInfer(t.Context())
		}
		if err != nil {
			return nil, err
		}
		_ = stream.Send(r.Proto()) // Recv has the cause
		response, err := stream.Recv()
		if err != nil || response.GetErrorMessage() != "" {
			stream = nil
			return nil, errors.Join(err, errors.New(response.GetErrorMessage()))
		}
		return oip.ResponseFromProto(response.GetInferResponse())
	}
}

// byGoClient gives its results the form of a stock client's.
func byGoClient(t *testing.T, c *tiny.Cluster) func(oip.Request) (*oip.Response, error) {
	conn, err := client.Dial(bubble.ForClient(t), client.Config{Addrs: []string{c.Dispatchers[0].Addr}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(conn.Close)
	return func(r oip.Request) (*oip.Response, error) {
		q := client.Query{ID: r.ID, Model: r.Model, ModelVersion: r.Version, Inputs: r.Inputs, TopK: r.Top, Parameters: r.Parameters, Deadline: r.Timeout}
		if isRanking(&r) {
			q.Inputs, q.Shopper, q.Products = nil, values[uint64](r.Inputs, "shopper")[0], values[uint64](r.Inputs, "products")
			q.Features, q.RequestBytes = values[float32](r.Inputs, "features"), values[uint8](r.Inputs, "request_bytes")
		}
		result, err := conn.Score(t.Context(), q)
		response := &oip.Response{ID: result.ID, Outputs: result.Outputs, Parameters: slices.Collect(result.Parameters.All())}
		if result.Scores != nil {
			response.Outputs = []oip.Tensor{client.NewTensor(tensor.Scores, result.Scores, len(result.Scores))}
		}
		if n := len(result.Positions); n > 0 {
			response.Outputs = append(response.Outputs, client.NewTensor(tensor.Positions, listOf(n, func(i int) int32 { return int32(result.Positions[i]) }), n))
		}
		stages := listOf(len(result.Stages), func(i int) string {
			s := result.Stages[i]
			return fmt.Sprintf("%s/%s:%d", s.Model, s.ModelVersion, s.Scored)
		})
		response.Parameters = append(response.Parameters,
			oip.Parameter{Name: "stages", Value: strings.Join(stages, ",")}, oip.Parameter{Name: "fallback", Value: fmt.Sprint(result.FellBack)},
			oip.Parameter{Name: "scored_by", Value: result.Model + "/" + result.ModelVersion}, oip.Parameter{Name: "shrunk", Value: fmt.Sprint(result.Short)})
		return response, err
	}
}

func isRanking(r *oip.Request) bool { return tensor.Find(r.Inputs, "products") != nil }

func values[T client.Element](tensors []oip.Tensor, name string) []T {
	list, _ := client.Values[T](tensors, name) // nil if there is none
	return list
}

func listOf[T any](n int, item func(i int) T) (list []T) {
	for i := range n {
		list = append(list, item(i))
	}
	return list
}

func parameter(r *oip.Response, name string) string {
	for _, p := range r.Parameters {
		if p.Name == name {
			return p.Value
		}
	}
	return ""
}
