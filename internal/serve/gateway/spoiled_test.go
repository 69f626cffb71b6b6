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
	"larkspur/lab/known"
	"larkspur/lab/tiny"
)

func TestKnownIssueClientsLeaveASpoiledConnectionThoughALongQueryIsOpenOnIt(t *testing.T) {
	known.Issue(t, "only a GOAWAY would tell them, and on that grpcio moves held requests to a new connection, and httpx gives up its open ones")
	for _, protocol := range []string{"gRPC", "REST by HTTP/2"} {
		t.Run(protocol, func(t *testing.T) { leavesASpoiledConnection(t, protocol) })
	}
}

func leavesASpoiledConnection(t *testing.T, protocol string) {
	t.Parallel()
	const long = time.Minute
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
				m.Parameters = map[string]*pb.InferParameter{"timeout": {ParameterChoice: &pb.InferParameter_Int64Param{Int64Param: long.Microseconds()}}}
				_, err := service.ModelInfer(metadata.AppendToOutgoingContext(t.Context(), "authorization", token), m)
				return err
			}
		},
		"REST by HTTP/2": func(t *testing.T, d tiny.Dispatcher) func(string) error {
			transport := &http.Transport{TLSClientConfig: creds.ClientTLS(node.Dispatcher), Protocols: new(http.Protocols)}
			transport.Protocols.SetHTTP2(true)
			return func(id string) error {
				if code, text := fetch(t, &http.Client{Transport: transport}, "https://"+d.HTTP+inferPath, body(id, long), "Authorization", token); code != http.StatusOK {
					return fmt.Errorf("%d %s", code, text)
				}
				return nil
			}
		},
	}[protocol]
	d := tiny.Start(t, tiny.Options{BatchTime: 8 * time.Second, Deadline: long, Credentials: dir}).Dispatchers[0]
	ask, first := dial(t, d), make(chan error, 1)
	go func() { first <- ask("long") }()
	tiny.Eventually(t, "it is open", func() bool { open, _ := d.Gateway.Load(); return open == 1 })
	time.Sleep(500 * time.Millisecond)
	thaw := d.Freeze(t)
	time.Sleep(500 * time.Millisecond)
	thaw()
	for i := 0; ; i++ {
		time.Sleep(300 * time.Millisecond)
		if len(first) > 0 {
			t.Fatalf("new queries were refused until the long one ended, with %v", <-first)
		} else if ask(fmt.Sprint("new", i)) == nil {
			break
		}
	}
	if err := <-first; err != nil {
		t.Errorf("the long query got %v", err)
	}
}
