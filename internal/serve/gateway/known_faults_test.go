package gateway_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/credentials/insecure"

	pb "larkspur/internal/serve/oip/inference"
	"larkspur/lab/known"
)

func TestKnownIssueAQueryOnAnIdleConnectionSurvivesAStop(t *testing.T) {
	known.Issue(t, "HTTP/1.1 can announce an end only in an answer, and a stop can't wait for every idle client")
	inVirtualTime(t, func(t *testing.T) {
		_, d := beforeAPadder(t, 4)
		p := new(partition)
		ask := reconnecting(t, p.relay(t, d))
		ask("")
		time.Sleep(1500 * time.Millisecond)
		time.AfterFunc(100*time.Millisecond, p.cut()) // its way takes that long
		d.Post(func() { d.Gateway.Stop(func() {}) })
		if got := ask(""); got != gotPrediction {
			t.Errorf("it got %s", got)
		}
	})
}

// It needs real time, since the queue must take the gateway a while to read.
func TestKnownIssueCallsThatQueueBehindAPausedGatewayGetNoLatePrediction(t *testing.T) {
	known.Issue(t, "their deadlines begin when their library writes them")
	_, d := beforeAPadder(t, 4)
	service, query := dialGRPC(t, d, insecure.NewCredentials()), message("")
	query.Parameters = map[string]*pb.InferParameter{"timeout": {ParameterChoice: &pb.InferParameter_Int64Param{Int64Param: 500_000}}}
	query.Inputs[1].Shape[0], query.Inputs[1].Contents.Uint64Contents = 5000, make([]uint64, 5000)
	orPanic(service.ModelInfer(t.Context(), query))
	time.AfterFunc(3*time.Second, d.Gateway.FreezeFronts())
	var all sync.WaitGroup
	var late atomic.Int64
	for range 20_000 {
		all.Go(func() {
			if _, err := service.ModelInfer(t.Context(), query); err == nil {
				late.Add(1)
			}
		})
	}
	all.Wait()
	if late.Load() > 0 {
		t.Errorf("%d got predictions after six deadlines", late.Load())
	}
}
