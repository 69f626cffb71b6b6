package gateway_test

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"larkspur/internal/base/node"
	"larkspur/internal/serve/gateway"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/lab/tiny"
	"larkspur/lab/virtual/bubble"
)

// A wide message's last two tensors have so many bytes.
const featureBytes, historyBytes = 8 << 10, 24 << 10

func wideMessage(id string) *pb.ModelInferRequest {
	r := rawMessage()
	r.Id, r.RawInputContents = id, append(r.RawInputContents, make([]byte, featureBytes), make([]byte, historyBytes))
	r.Inputs = append(r.Inputs,
		&pb.ModelInferRequest_InferInputTensor{Name: "features", Datatype: "FP64", Shape: []int64{1, featureBytes / 8}},
		&pb.ModelInferRequest_InferInputTensor{Name: "request_bytes", Datatype: "UINT8", Shape: []int64{historyBytes}})
	return r
}

func TestOnlyAConnectionThatIsMostlyRefusedSendsJustTheStartOfItsCalls(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		d, written := start(t, tiny.Options{}).Dispatchers[0], new(atomic.Int64)
		conn, err := bubble.NewChannel(t, d.GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithContextDialer(
			func(context.Context, string) (net.Conn, error) { return countedConn{dial(t, d.GRPC), written}, nil }))
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		bytesForEach := func(calls int, name, want string) int64 {
			before := written.Load()
			for i := range calls {
				_, err := pb.NewGRPCInferenceServiceClient(conn).ModelInfer(t.Context(), wideMessage(fmt.Sprint(name, i)))
				if !strings.Contains(fmt.Sprint(err), want) {
					t.Errorf("%s%d: got %v, want %s", name, i, err, want)
				}
			}
			return (written.Load() - before) / int64(calls)
		}
		bytesForEach(10, "before", "<nil>")
		release := d.Gateway.FillBacklog()
		if each := bytesForEach(5, "stray", "overloaded"); each < featureBytes+historyBytes {
			t.Errorf("a few refusals had the connection rationed to %d bytes for each call", each)
		}
		bytesForEach(10, "rising", "overloaded")
		if each := bytesForEach(10, "flood", "overloaded"); each > featureBytes {
			t.Errorf("the caller sent %d bytes of each call that was shed", each)
		}
		release()
		bytesForEach(10, "flood", "duplicate")
		bytesForEach(10, "after", "<nil>")
	})
}

func TestARationedCallTakesOneMoreRoundTripAndIsAnsweredSoonerByThat(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		const roundTrip = 100 * time.Millisecond
		backend := ager{ages: make(chan time.Duration, 1)}
		far := before(t, func(loop node.Env) gateway.Backend { backend.loop = loop; return backend })
		far.GRPC = (&partition{delay: roundTrip / 2}).before(t, far.GRPC)
		service := dialGRPC(t, far, insecure.NewCredentials())
		ask := func(r *pb.ModelInferRequest) (took, kept time.Duration) {
			began := time.Now()
			_, _ = service.ModelInfer(t.Context(), r) // it is refused
			return time.Since(began), <-backend.ages
		}
		release := far.Gateway.FillBacklog()
		ask(wideMessage("shed"))
		release()
		time.Sleep(roundTrip) // for the ping's answer to pass the relay
		smallTook, smallKept := ask(message("small"))
		took, kept := ask(wideMessage("wide"))
		for name, more := range map[string]time.Duration{"took": took - smallTook, "had kept of its deadline": kept - smallKept} {
			if (more - roundTrip).Abs() > roundTrip/4 {
				t.Errorf("it %s %v more than a small call, with a round trip of %v", name, more, roundTrip)
			}
		}
	})
}
