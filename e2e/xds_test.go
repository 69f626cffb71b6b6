package e2e

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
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
	"larkspur/lab/calm"
	"larkspur/lab/tiny"
	"larkspur/lab/virtual/bubble"
)

// steeredCall is how one call ended.
type steeredCall struct {
	sent    time.Duration
	gateway string
	err     error
}

// shortDeadline is steered.yaml's.
const shortDeadline = 100 * time.Millisecond

// callFor makes 200 calls a second, each with a timeout of two deadlines. Those of the first second have the short deadline.
// The later ones have so long a one that a stall of the host seldom fails them, but a frozen gateway still does.
func callFor(conn *grpc.ClientConn, span time.Duration) []steeredCall {
	const gap, laterDeadline = 5 * time.Millisecond, 2 * time.Second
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
				deadline = laterDeadline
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

// awaitGateways waits until a caller uses so many gateways, and a second of its calls has no failure.
func awaitGateways(u user, conn *grpc.ClientConn, gateways int) {
	u.Helper()
	u.await("every gateway to answer", func() bool {
		used := map[string]bool{}
		span, failed := calm.Begin(), false
		for _, c := range callFor(conn, time.Second) {
			failed = failed || c.err != nil
			if c.err == nil {
				used[c.gateway] = true
			}
		}
		return len(used) == gateways && (!failed || !span.Judges(u, "a second of calls with no failure", shortDeadline))
	})
}

// lastFailure returns nil if every call was answered.
func lastFailure(calls []steeredCall) *steeredCall {
	for _, c := range slices.Backward(calls) {
		if c.err != nil {
			return &c
		}
	}
	return nil
}

func TestXDSCallersLeaveAFrozenDispatcherWithinASecond(t *testing.T) {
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
		process := up.family()
		maps.DeleteFunc(process, func(_ int, line string) bool { return !strings.Contains(line, "--name="+victim.Name+" ") })
		if len(process) != 1 {
			t.Fatalf("%s has the processes %v", victim.Name, process)
		}
		awaitGateways(u, conn, len(cluster.Dispatchers))
		signalAll(process, syscall.SIGSTOP)
		span := calm.Begin().WithAftermath()
		last := lastFailure(callFor(conn, 3*time.Second))
		t.Logf("with %s frozen, the last call to fail was %+v", victim.Name, last)
		if !span.JudgesEach(t, "how soon the caller leaves", time.Second, benchSlack) {
			u.await("the caller to leave "+victim.Name+" at all", func() bool {
				if last == nil || last.sent < time.Second {
					return true
				}
				last = lastFailure(callFor(conn, 2*time.Second))
				return false
			})
		} else if last == nil || last.sent >= time.Second {
			t.Error("some calls of the first second should have failed, and no later one")
		}
		signalAll(process, syscall.SIGCONT)
	}
}

func TestAFrozenDispatcherCostsXDSCallersItsShareForUnderASecond(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		dispatchers := tiny.Start(t, tiny.Options{Deadline: shortDeadline}).Dispatchers
		conn, err := bubble.NewChannel(t, "xds:///larkspur", bubble.XDS(t, "", dispatchers[0].GRPC), grpc.WithTransportCredentials(insecure.NewCredentials()))
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = conn.Close() }()
		for _, victim := range dispatchers {
			awaitGateways(user{T: t}, conn, len(dispatchers))
			thaw := victim.Freeze(t)
			last := lastFailure(callFor(conn, 3*time.Second))
			thaw()
			if last == nil || last.sent >= time.Second {
				t.Errorf("with %s frozen, the last call to fail was %+v", victim.Name, last)
			}
		}
	})
}

func TestARollingRestartCostsXDSCallersNothing(t *testing.T) {
	t.Parallel()
	for _, protocol := range []string{"grpc", "grpc-stream"} {
		t.Run(protocol, func(t *testing.T) {
			playTwice(t, "testdata/rolling.yaml", protocol, func(t *testing.T, r run) {
				if len(r.Events) != 1 || r.Offered == 0 || r.missed > 0 {
					t.Errorf("%+v, through %+v", r.Totals, r.Events)
				}
			})
		})
	}
}
