package e2e

import (
	"context"
	"encoding/json"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/xds"

	"larkspur/internal/control/admin"
	pb "larkspur/internal/serve/oip/inference"
)

// steeredCall is how one call ended.
type steeredCall struct {
	sent    time.Duration
	gateway string
	err     error
}

// callFor makes 200 calls a second, each with a timeout of two deadlines. Those of the first second have steered.yaml's deadline.
// The later ones have so long a one that no stall of the host fails them, but a frozen gateway still does.
func callFor(conn *grpc.ClientConn, span time.Duration) []steeredCall {
	const gap, shortDeadline, longDeadline = 5 * time.Millisecond, 100 * time.Millisecond, 2 * time.Second
	ids := func(name string) *pb.ModelInferRequest_InferInputTensor {
		return &pb.ModelInferRequest_InferInputTensor{Name: name, Datatype: "UINT64", Shape: []int64{1}, Contents: &pb.InferTensorContents{Uint64Contents: []uint64{7}}}
	}
	inputs := []*pb.ModelInferRequest_InferInputTensor{ids("shopper"), ids("products")}
	calls, began := make([]steeredCall, span/gap), time.Now()
	var wg sync.WaitGroup
	for i := range calls {
		time.Sleep(time.Until(began.Add(time.Duration(i) * gap)))
		wg.Go(func() {
			calls[i].sent = time.Since(began)
			deadline := shortDeadline
			if calls[i].sent >= time.Second {
				deadline = longDeadline
			}
			request := &pb.ModelInferRequest{ModelName: "ranker", Inputs: inputs, Parameters: map[string]*pb.InferParameter{
				"timeout": {ParameterChoice: &pb.InferParameter_Int64Param{Int64Param: deadline.Microseconds()}},
			}}
			ctx, cancel := context.WithTimeout(context.Background(), 2*deadline)
			defer cancel()
			var picked peer.Peer
			_, calls[i].err = pb.NewGRPCInferenceServiceClient(conn).ModelInfer(ctx, request, grpc.Peer(&picked))
			if picked.Addr != nil {
				calls[i].gateway = picked.Addr.String()
			}
		})
	}
	wg.Wait()
	return calls
}

func TestAFrozenDispatcherCostsXDSCallersItsShareForUnderASecond(t *testing.T) {
	u := newUser(t)
	up := u.start("up", "testdata/steered.yaml", "--json")
	up.awaitText(`"dispatchers"`)
	var cluster admin.Target
	if err := json.Unmarshal([]byte(up.stdout.String()), &cluster); err != nil {
		t.Fatal(err)
	}
	resolver, err := xds.NewXDSResolverWithConfigForTesting([]byte(u.start("bootstrap").succeed()))
	if err != nil {
		t.Fatal(err)
	}
	conn, err := grpc.NewClient("xds:///larkspur", grpc.WithResolvers(resolver), grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = conn.Close() }()

	// The first is the caller's xDS server.
	for _, victim := range cluster.Dispatchers {
		u.await("every gateway to answer", func() bool {
			used := map[string]bool{}
			for _, c := range callFor(conn, time.Second) {
				if c.err != nil {
					return false
				}
				used[c.gateway] = true
			}
			return len(used) == len(cluster.Dispatchers)
		})
		process := map[int]string{}
		for pid, line := range up.family() {
			if strings.Contains(line, "--name="+victim.Name+" ") {
				process[pid] = line
			}
		}
		signalAll(process, syscall.SIGSTOP)
		calls := callFor(conn, 3*time.Second)
		signalAll(process, syscall.SIGCONT)
		lost, last := 0, steeredCall{}
		for _, c := range calls {
			if c.err != nil {
				lost, last = lost+1, c
			}
		}
		t.Logf("with %s frozen, %d calls failed; the last was %+v", victim.Name, lost, last)
		if lost == 0 || last.sent >= time.Second {
			t.Errorf("with %s frozen, the last call to fail was sent after %v: %v", victim.Name, last.sent, last.err)
		}
	}
}

func TestARollingRestartCostsXDSCallersNothing(t *testing.T) {
	for _, protocol := range []string{"grpc", "grpc-stream"} {
		t.Run(protocol, func(t *testing.T) {
			r := newUser(t).start("bench", "testdata/rolling.yaml", "--json", "--protocol", protocol).passed()
			if r.InTime != r.Offered || len(r.Events) != 1 {
				t.Errorf("%+v, through %+v", r.Totals, r.Events)
			}
		})
	}
}
