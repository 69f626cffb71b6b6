package gateway_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/node"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/lab/tiny"
)

func TestAConnectionWithALongQueryOpenIsServedAfterAPause(t *testing.T) {
	t.Parallel()
	for _, protocol := range []string{"gRPC", "REST by HTTP/2"} {
		t.Run(protocol, func(t *testing.T) { inVirtualTime(t, func(t *testing.T) { servedAfterAPause(t, protocol) }) })
	}
}

func servedAfterAPause(t *testing.T, protocol string) {
	const deadline = time.Minute
	dir := t.TempDir()
	if err := auth.Generate(dir, "127.0.0.1"); err != nil {
		t.Fatal(err)
	}
	creds, _ := auth.Load(dir, node.Client)
	token := "Bearer " + creds.Token()
	dial := map[string]func(*testing.T, tiny.Dispatcher) func(id string) error{
		"gRPC": func(t *testing.T, d tiny.Dispatcher) func(string) error {
			service := dialGRPC(t, d, credentials.NewTLS(creds.ClientTLS(node.Dispatcher)))
			return func(id string) error {
				m := message(id)
				m.Parameters = map[string]*pb.InferParameter{"timeout": {ParameterChoice: &pb.InferParameter_Int64Param{Int64Param: deadline.Microseconds()}}}
				_, err := service.ModelInfer(metadata.AppendToOutgoingContext(t.Context(), "authorization", token), m)
				return err
			}
		},
		"REST by HTTP/2": func(t *testing.T, d tiny.Dispatcher) func(string) error {
			transport := &http.Transport{TLSClientConfig: creds.ClientTLS(node.Dispatcher), Protocols: new(http.Protocols)}
			transport.Protocols.SetHTTP2(true)
			return func(id string) error {
				if code, text := fetch(t, &http.Client{Transport: transport}, "https://"+d.HTTP+inferPath, body(id, deadline), "Authorization", token); code != http.StatusOK {
					return fmt.Errorf("%d %s", code, text)
				}
				return nil
			}
		},
	}[protocol]
	d := start(t, tiny.Options{BatchTime: 8 * time.Second, Deadline: deadline, Credentials: dir}).Dispatchers[0]
	ask, first := dial(t, d), make(chan error, 1)
	go func() { first <- ask("long") }()
	tiny.Eventually(t, "it is open", func() bool { open, _ := d.Gateway.Load(); return open == 1 })
	time.Sleep(500 * time.Millisecond)
	thaw := d.Freeze(t)
	time.Sleep(500 * time.Millisecond)
	thaw()
	if err := ask("new"); err != nil {
		t.Errorf("the first query after the pause got %v", err)
	}
	if err := <-first; err != nil {
		t.Errorf("the long query got %v", err)
	}
}
