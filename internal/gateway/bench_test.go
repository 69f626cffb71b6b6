package gateway_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"testing"

	"google.golang.org/grpc/credentials/insecure"

	"larkspur/client"
	"larkspur/internal/lab/tiny"
	"larkspur/internal/oip"
	pb "larkspur/internal/oip/inference"
)

// BenchmarkInterfaces times one query after another through each interface, on machines that take next to no time.
// Requests are encoded beforehand and responses aren't decoded from JSON, so it shows the servers' share.
func BenchmarkInterfaces(b *testing.B) {
	d := tiny.Start(b, tiny.Options{}).Dispatchers[0]
	service := dialGRPC(b, d, insecure.NewCredentials())
	stream, _ := service.ModelStreamInfer(b.Context())
	conn, err := client.Dial(b.Context(), client.Config{Addrs: []string{d.Addr}, Deadline: tiny.Deadline})
	if err != nil {
		b.Fatal(err)
	}
	defer conn.Close()
	for _, n := range []int{10, 250, 10_000} {
		ids := make([]uint64, n)
		for i := range ids {
			ids[i] = rand.Uint64N(1e9)
		}
		raw, _ := binary.Append(nil, binary.LittleEndian, ids)
		inputs := []oip.Tensor{
			{Name: "shopper", Datatype: oip.Uint64, Shape: []int64{1}, Raw: raw[:8]},
			{Name: "products", Datatype: oip.Uint64, Shape: []int64{int64(n)}, Raw: raw},
		}
		request := &pb.ModelInferRequest{ModelName: "ranker"}
		for _, t := range inputs {
			request.Inputs = append(request.Inputs, &pb.ModelInferRequest_InferInputTensor{Name: t.Name, Datatype: string(t.Datatype), Shape: t.Shape})
			request.RawInputContents = append(request.RawInputContents, t.Raw)
		}
		run := func(name string, query func() error) {
			b.Run(fmt.Sprint(name, "/", n), func(b *testing.B) {
				for b.Loop() {
					if err := query(); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
		run("go", func() error {
			_, err := conn.Score(b.Context(), client.Query{Products: ids})
			return err
		})
		run("json", poster(b, d, &oip.Request{Inputs: inputs}))
		run("binary", poster(b, d, &oip.Request{Inputs: inputs, Binary: true}))
		run("grpc", func() error {
			_, err := service.ModelInfer(b.Context(), request)
			return err
		})
		run("stream", func() error {
			_ = stream.Send(request) // Recv reports a failure
			r, err := stream.Recv()
			if r.GetErrorMessage() != "" {
				return fmt.Errorf("%s", r.GetErrorMessage())
			}
			return err
		})
	}
}

func poster(b *testing.B, d tiny.Dispatcher, r *oip.Request) func() error {
	header := http.Header{}
	body := r.Write(header)
	return func() error {
		request, _ := http.NewRequestWithContext(b.Context(), http.MethodPost, "http://"+d.HTTP+inferPath, bytes.NewReader(body))
		request.Header = header
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer func() { _ = response.Body.Close() }()
		if _, err = io.Copy(io.Discard, response.Body); response.StatusCode != http.StatusOK {
			return fmt.Errorf("got %s", response.Status)
		}
		return err
	}
}
