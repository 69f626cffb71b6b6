package pipeline_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"larkspur/client"
	"larkspur/internal/base/tensor"
	"larkspur/internal/serve/oip"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/lab/tiny"
	"larkspur/lab/virtual/bubble"
)

// longDeadline is for the tests that judge no time.
const longDeadline = 20 * time.Second

// withModelServers plays a test in virtual time, where no stall of the host can make a server seem slow or broken.
func withModelServers(t *testing.T, play func(*testing.T)) {
	t.Parallel()
	bubble.TestProcesses(t, play)
}

// caller sends a request by one protocol.
type caller func(oip.Request) (*oip.Response, error)

// callersOf returns a caller for each way into a cluster.
func callersOf(t *testing.T, c *tiny.Cluster) map[string]caller {
	proxyREST, proxyGRPC := c.AddProxy()
	all := map[string]caller{
		"REST": byREST(t, c.Dispatchers[0].HTTP), "gRPC": byGRPC(t, c.Dispatchers[1].GRPC), "a stream": byStream(t, c.Dispatchers[0].GRPC),
		"the proxy's REST": byREST(t, proxyREST), "the proxy's gRPC": byGRPC(t, proxyGRPC), "the Go client": byGoClient(t, c),
	}
	return all
}

func byREST(t *testing.T, addr string) caller {
	return func(r oip.Request) (*oip.Response, error) {
		header := http.Header{}
		r.Binary = true
		request, _ := http.NewRequestWithContext(context.Background(), http.MethodPost, "http://"+addr+"/v2/models/"+r.Model+"/infer", bytes.NewReader(r.Write(header)))
		request.Header = header
		response, err := bubble.HTTP(t).Do(request)
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if err != nil || response.StatusCode != http.StatusOK {
			return nil, errors.Join(err, errors.New(strings.ReplaceAll(string(body), `\"`, `"`)))
		}
		return oip.ReadResponse(response.Header, body)
	}
}

func dial(t *testing.T, addr string) pb.GRPCInferenceServiceClient {
	conn, err := bubble.NewChannel(t, addr, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return pb.NewGRPCInferenceServiceClient(conn)
}

func byGRPC(t *testing.T, addr string) caller {
	service := dial(t, addr)
	return func(r oip.Request) (*oip.Response, error) {
		response, err := service.ModelInfer(t.Context(), r.Proto())
		if err != nil {
			return nil, err
		}
		return oip.ResponseFromProto(response)
	}
}

func byStream(t *testing.T, addr string) caller {
	stream, err := dial(t, addr).ModelStreamInfer(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return func(r oip.Request) (*oip.Response, error) {
		_ = stream.Send(r.Proto()) // Recv has the cause
		response, err := stream.Recv()
		if err != nil || response.GetErrorMessage() != "" {
			return nil, errors.Join(err, errors.New(response.GetErrorMessage()))
		}
		return oip.ResponseFromProto(response.GetInferResponse())
	}
}

// byGoClient gives its results the form of a stock client's.
func byGoClient(t *testing.T, c *tiny.Cluster) caller {
	conn, err := client.Dial(bubble.ForClient(t), client.Config{Addrs: []string{c.Dispatchers[0].Addr}, Deadline: longDeadline})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(conn.Close)
	return func(r oip.Request) (*oip.Response, error) {
		q := client.Query{ID: r.ID, Model: r.Model, Inputs: r.Inputs, Outputs: r.Outputs, TopK: r.Top, Parameters: r.Parameters}
		if products, err := client.Values[uint64](r.Inputs, "products"); err == nil {
			q.Inputs, q.Products = nil, products
			q.Features, _ = client.Values[float32](r.Inputs, "features") // none is a ranking query too
		}
		result, err := conn.Score(t.Context(), q)
		response := &oip.Response{Outputs: result.Outputs}
		if result.Scores != nil {
			response.Outputs = []oip.Tensor{client.NewTensor(tensor.Scores, result.Scores, len(result.Scores))}
		}
		if result.Positions != nil {
			response.Outputs = append(response.Outputs, positionsTensor(result.Positions))
		}
		var stages []string
		for _, s := range result.Stages {
			stages = append(stages, fmt.Sprintf("%s/%s:%d", s.Model, s.ModelVersion, s.Scored))
		}
		response.Parameters = []oip.Parameter{
			{Name: "stages", Value: strings.Join(stages, ",")}, {Name: "fallback", Value: fmt.Sprint(result.FellBack)},
			{Name: "scored_by", Value: result.Model + "/" + result.ModelVersion},
		}
		return response, err
	}
}

func positionsTensor(positions []int) oip.Tensor {
	var narrow []int32
	for _, position := range positions {
		narrow = append(narrow, int32(position))
	}
	return client.NewTensor(tensor.Positions, narrow, len(narrow))
}

func parameter(r *oip.Response, name string) string {
	for _, p := range r.Parameters {
		if p.Name == name {
			return p.Value
		}
	}
	return ""
}
