package gateway_test

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"larkspur/client"
	"larkspur/internal/base/auth"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/oip"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/lab/tiny"
)

// BenchmarkInterfaces times one query after another through each interface, on machines that take next to no time.
// Requests are encoded beforehand and responses aren't decoded from JSON, so it shows the servers' share.
func BenchmarkInterfaces(b *testing.B) {
	t := target{Dispatcher: tiny.Start(b, tiny.Options{}).Dispatchers[0].Dispatcher}
	for _, products := range []int{10, 250, 10_000} {
		for _, protocol := range []string{"go", "json", "binary", "grpc", "stream"} {
			b.Run(fmt.Sprint(protocol, "/", products), func(b *testing.B) {
				for query := t.connect(b, protocol, products); b.Loop(); {
					must(b, query())
				}
			})
		}
	}
}

const (
	// targetEnv makes BenchmarkThroughput the caller of the cluster that it names.
	targetEnv = "LARKSPUR_BENCH_TARGET"
	callers   = 128
)

// BenchmarkThroughput counts the queries of 250 products that a cluster answers for each second of its CPU time, that
// of its registrars and workers included. The callers run in a copy of this program, so theirs is left out.
func BenchmarkThroughput(b *testing.B) {
	for _, security := range []string{"plain", "tls"} {
		for _, protocol := range []string{"json", "binary", "grpc"} {
			b.Run(security+"-"+protocol, func(b *testing.B) {
				var t target
				if text := os.Getenv(targetEnv); text != "" {
					must(b, json.Unmarshal([]byte(text), &t))
					callAtOnce(b, t.connect(b, protocol, 250))
					return
				}
				if security == "tls" {
					t.Credentials = b.TempDir()
					must(b, auth.Generate(t.Credentials, "127.0.0.1"))
				}
				t.Dispatcher = tiny.Start(b, tiny.Options{Credentials: t.Credentials}).Dispatchers[0].Dispatcher
				text, _ := json.Marshal(t)
				caller := exec.Command(os.Args[0], "-test.run=-", "-test.bench="+b.Name(), fmt.Sprintf("-test.benchtime=%dx", b.N))
				caller.Env = append(os.Environ(), targetEnv+"="+string(text))
				b.ResetTimer()
				before := cpuTime(b)
				if out, err := caller.CombinedOutput(); err != nil || !strings.Contains(string(out), "ns/op") {
					b.Fatalf("%v: %s", err, out)
				}
				b.ReportMetric(float64(b.N)/(cpuTime(b)-before).Seconds(), "queries/cpu-s")
			})
		}
	}
}

func callAtOnce(b *testing.B, query func() error) {
	var sent atomic.Int64
	var all errgroup.Group
	for range callers {
		all.Go(func() (err error) {
			for err == nil && sent.Add(1) <= int64(b.N) {
				err = query()
			}
			return err
		})
	}
	must(b, all.Wait())
}

func cpuTime(b *testing.B) time.Duration {
	var used syscall.Rusage
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &used))
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}

func must(b *testing.B, err error) {
	if err != nil {
		b.Helper()
		b.Fatal(err)
	}
}

// target is a dispatcher, and the folder of credentials if it asks for TLS.
type target struct {
	Dispatcher  config.Dispatcher
	Credentials string
}

// connect returns a function that sends one query. But for a stream's, many goroutines may call it at once.
func (t target) connect(b *testing.B, protocol string, products int) func() error {
	ids := make([]uint64, products)
	for i := range ids {
		ids[i] = rand.Uint64N(1e9)
	}
	raw, _ := binary.Append(nil, binary.LittleEndian, ids)
	inputs := []oip.Tensor{
		{Name: "shopper", Datatype: oip.Uint64, Shape: []int64{1}, Raw: raw[:8]},
		{Name: "products", Datatype: oip.Uint64, Shape: []int64{int64(products)}, Raw: raw},
	}
	switch protocol {
	case "json", "binary":
		return t.overREST(b, &oip.Request{Inputs: inputs, Binary: protocol == "binary"})
	case "grpc", "stream":
		return t.overGRPC(b, inputs, protocol == "stream")
	}
	conn, err := client.Dial(b.Context(), client.Config{Addrs: []string{t.Dispatcher.Addr}, Deadline: tiny.Deadline})
	must(b, err)
	b.Cleanup(func() { conn.Close() })
	return func() error {
		_, err := conn.Score(b.Context(), client.Query{Products: ids})
		return err
	}
}

// trust returns nothing on loopback.
func (t target) trust(b *testing.B) (config *tls.Config, authorization string) {
	if t.Credentials == "" {
		return nil, ""
	}
	creds, err := auth.Load(t.Credentials, node.Client)
	must(b, err)
	return creds.ClientTLS(node.Dispatcher), "Bearer " + creds.Token()
}

func (t target) overREST(b *testing.B, r *oip.Request) func() error {
	url, header := "http://"+t.Dispatcher.HTTP+inferPath, http.Header{}
	config, authorization := t.trust(b)
	if config != nil {
		url = "https://" + t.Dispatcher.HTTP + inferPath
		header.Set("Authorization", authorization)
	}
	body, c := r.Write(header), http.Client{Transport: &http.Transport{TLSClientConfig: config, MaxIdleConnsPerHost: callers}}
	b.Cleanup(c.CloseIdleConnections)
	return func() error {
		request, _ := http.NewRequestWithContext(b.Context(), http.MethodPost, url, bytes.NewReader(body))
		request.Header = header
		response, err := c.Do(request)
		if err != nil {
			return err
		}
		defer func() { _ = response.Body.Close() }()
		_, err = io.Copy(io.Discard, response.Body)
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("got %s", response.Status)
		}
		return err
	}
}

func (t target) overGRPC(b *testing.B, inputs []oip.Tensor, streamed bool) func() error {
	request := &pb.ModelInferRequest{ModelName: "ranker"}
	for _, in := range inputs {
		request.Inputs = append(request.Inputs, &pb.ModelInferRequest_InferInputTensor{Name: in.Name, Datatype: string(in.Datatype), Shape: in.Shape})
		request.RawInputContents = append(request.RawInputContents, in.Raw)
	}
	ctx, creds := b.Context(), insecure.NewCredentials()
	if config, authorization := t.trust(b); config != nil {
		ctx, creds = metadata.AppendToOutgoingContext(ctx, "authorization", authorization), credentials.NewTLS(config)
	}
	service := dialGRPC(b, tiny.Dispatcher{Dispatcher: t.Dispatcher}, creds)
	if !streamed {
		return func() error {
			_, err := service.ModelInfer(ctx, request)
			return err
		}
	}
	stream, err := service.ModelStreamInfer(ctx)
	must(b, err)
	return func() error {
		_ = stream.Send(request) // Recv reports a failure
		r, err := stream.Recv()
		if r.GetErrorMessage() != "" {
			return errors.New(r.GetErrorMessage())
		}
		return err
	}
}
