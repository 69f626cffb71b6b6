package oipbackend_test

import (
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"larkspur/client"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/lab/virtual/bubble"
)

// A cluster takes a model server that its host holds up for a slow or broken one, and rightly refuses queries then. So these tests
// have their clusters, servers and clients in a virtual world: see package bubble. The helpers find that by the test's *testing.T.

// patience is the deadline wherever that isn't a test's subject.
const patience = 20 * time.Second

// excused is the time that the pool has to follow a fault.
const excused = 10 * time.Second

// inVirtualTime plays a test in a world of its own, beside the other tests.
func inVirtualTime(t *testing.T, play func(*testing.T)) {
	t.Helper()
	t.Parallel()
	bubble.TestProcesses(t, play)
}

// runInVirtualTime is t.Run for such a test.
func runInVirtualTime(t *testing.T, name string, play func(*testing.T)) {
	t.Run(name, func(t *testing.T) { inVirtualTime(t, play) })
}

func dial(t testing.TB, addr string, deadline time.Duration) *client.Client {
	c, err := client.Dial(bubble.ForClient(t), client.Config{Addrs: []string{addr}, Deadline: deadline})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func dialGRPC(t testing.TB, addr string) pb.GRPCInferenceServiceClient {
	conn, err := bubble.NewChannel(t, addr, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	return pb.NewGRPCInferenceServiceClient(conn)
}
