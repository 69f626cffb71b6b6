package gateway_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/credentials/insecure"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/gateway"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/internal/serve/route"
)

// hoarder is a backend that leaves its jobs for the test to end.
type hoarder struct {
	padder
	jobs chan *gateway.Job
}

func (h *hoarder) Start(j *gateway.Job) { h.jobs <- j }

func (h *hoarder) end(j *gateway.Job) {
	h.loop.Post(func() {
		j.Sent()
		j.End(&route.Result{Reply: wire.Reply{Outcome: wire.Predicted, Model: padderModel, Body: make([]byte, 4*j.Query.Rows.Count)}, Dispatcher: "d"})
	})
}

func TestOnAStreamOnlyQueriesWithoutIDsWaitForThoseBeforeThem(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		const queries = 60 // each is known by its size, and those of even size have IDs
		h := &hoarder{jobs: make(chan *gateway.Job, queries)}
		d := before(t, func(loop node.Env) gateway.Backend { h.loop = loop; return h })
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		stream, err := dialGRPC(t, d, insecure.NewCredentials()).ModelStreamInfer(ctx)
		if err != nil {
			t.Fatal(err)
		}
		var jobs []*gateway.Job
		for size := 1; size <= queries; size++ {
			m := message("")
			if size%2 == 0 {
				m.Id = fmt.Sprint(size)
			}
			m.Inputs[1].Shape[0], m.Inputs[1].Contents.Uint64Contents = int64(size), make([]uint64, size)
			if err := stream.Send(m); err != nil {
				t.Fatal(err)
			}
			jobs = append(jobs, <-h.jobs)
		}
		receiveHalf := func() (sizes []int64) {
			for range queries / 2 {
				r, err := stream.Recv()
				if err != nil || r.GetErrorMessage() != "" {
					t.Fatal(r, err)
				}
				sizes = append(sizes, r.GetInferResponse().GetOutputs()[0].GetShape()[0])
			}
			return sizes
		}
		for _, i := range rand.New(rand.NewPCG(1, 1)).Perm(queries - 1) {
			h.end(jobs[1+i])
		}
		if sizes := receiveHalf(); slices.ContainsFunc(sizes, func(n int64) bool { return n%2 == 1 }) {
			t.Errorf("before the first query ended, the answers had sizes %v", sizes)
		}
		h.end(jobs[0])
		if sizes := receiveHalf(); !slices.IsSorted(sizes) {
			t.Errorf("afterwards they had sizes %v", sizes)
		}
	})
}

// Otherwise a query with a deadline of a second could wait for a minute.
func TestOnAStreamNoQueryWaitsBehindOneWithALongerDeadline(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		h := &hoarder{jobs: make(chan *gateway.Job, 1)}
		d := before(t, func(loop node.Env) gateway.Backend { h.loop = loop; return h })
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		stream, err := dialGRPC(t, d, insecure.NewCredentials()).ModelStreamInfer(ctx)
		if err != nil {
			t.Fatal(err)
		}
		patient := h.send(t, stream, 1, time.Minute)
		h.end(h.send(t, stream, 2, 10*time.Second))
		receiveSize(t, stream, 2)
		h.end(patient)
		receiveSize(t, stream, 1)

		first := h.send(t, stream, 3, 10*time.Second) // the order holds again
		h.end(h.send(t, stream, 4, 10*time.Second))
		h.end(first)
		receiveSize(t, stream, 3)
		receiveSize(t, stream, 4)
	})
}

// The stream's own deadline leaves each query less time than the last, though its caller gave them all the same.
func TestAStreamsOwnDeadlineKeepsItsAnswersInOrder(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		h := &hoarder{jobs: make(chan *gateway.Job, 1)}
		d := before(t, func(loop node.Env) gateway.Backend { h.loop = loop; return h })
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		stream, err := dialGRPC(t, d, insecure.NewCredentials()).ModelStreamInfer(ctx)
		if err != nil {
			t.Fatal(err)
		}
		first := h.send(t, stream, 1, time.Minute)
		time.Sleep(2500 * time.Millisecond)
		h.end(h.send(t, stream, 2, time.Minute))
		h.end(first)
		receiveSize(t, stream, 1)
		receiveSize(t, stream, 2)
	})
}

// send streams a query without an ID, and returns its job.
func (h *hoarder) send(t *testing.T, stream pb.GRPCInferenceService_ModelStreamInferClient, size int64, deadline time.Duration) *gateway.Job {
	t.Helper()
	m := message("")
	m.Inputs[1].Shape[0], m.Inputs[1].Contents.Uint64Contents = size, make([]uint64, size)
	m.Parameters = map[string]*pb.InferParameter{"timeout": {ParameterChoice: &pb.InferParameter_Int64Param{Int64Param: deadline.Microseconds()}}}
	if err := stream.Send(m); err != nil {
		t.Fatal(err)
	}
	return <-h.jobs
}

func receiveSize(t *testing.T, stream pb.GRPCInferenceService_ModelStreamInferClient, size int64) {
	t.Helper()
	if r, err := stream.Recv(); err != nil || r.GetInferResponse().GetOutputs()[0].GetShape()[0] != size {
		t.Fatalf("got %v, %v; want the answer of size %d", r, err, size)
	}
}

func TestTheIndexTakesOnlyAShortBodyAndNoModelCanBeUnloaded(t *testing.T) {
	t.Parallel()
	_, d := beforeAPadder(t, 4)
	expect(t, d, "/v2/repository/index", `{"ready": true}`, http.StatusOK, `"name":"ranker","reason":"","state":"READY","version":"1"`)
	expect(t, d, "/v2/repository/index", `{"ready": 1}`, http.StatusBadRequest, "the body must be")
	expect(t, d, "/v2/repository/index", strings.Repeat(" ", 5000), http.StatusRequestEntityTooLarge, "4096 bytes")
	expect(t, d, "/v2/repository/models/ranker/unload", "{}", http.StatusBadRequest, "larkspur retire")
}

func TestOneOddDeadlineLeavesTheOtherAnswersOfAStreamInOrder(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		for _, deadline := range []time.Duration{time.Minute, 15 * time.Second} {
			h := &hoarder{jobs: make(chan *gateway.Job, 1)}
			d := before(t, func(loop node.Env) gateway.Backend { h.loop = loop; return h })
			stream := orPanic(dialGRPC(t, d, insecure.NewCredentials()).ModelStreamInfer(t.Context()))
			odd, first := h.send(t, stream, 1, deadline), h.send(t, stream, 2, 30*time.Second)
			h.end(h.send(t, stream, 3, 30*time.Second))
			h.end(odd)
			receiveSize(t, stream, 1)
			h.end(h.send(t, stream, 4, 30*time.Second))
			h.end(first)
			for size := range int64(3) {
				receiveSize(t, stream, 2+size)
			}
		}
	})
}

func TestAQueryWithoutAnIDThatIsRefusedKeepsItsPlaceOnItsStream(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		for want, fill := range map[string]func(*gateway.Gateway) func(){"overloaded": (*gateway.Gateway).FillBacklog, "unavailable": (*gateway.Gateway).Fill} {
			h := &hoarder{jobs: make(chan *gateway.Job, 1)}
			d := before(t, func(loop node.Env) gateway.Backend { h.loop = loop; return h })
			stream := orPanic(dialGRPC(t, d, insecure.NewCredentials()).ModelStreamInfer(t.Context()))
			first, release := h.send(t, stream, 1, time.Minute), fill(d.Gateway)
			_, _ = stream.Send(message("")), stream.Send(message(strings.Repeat("too long", 50)))
			if r := orPanic(stream.Recv()); r.GetInferResponse().GetId() == "" {
				t.Fatalf("%v came ahead of the first answer", r)
			}
			release()
			h.end(first)
			receiveSize(t, stream, 1)
			if r := orPanic(stream.Recv()); !strings.HasPrefix(r.GetErrorMessage(), want) {
				t.Errorf("got %v, want %s", r, want)
			}
			_ = stream.CloseSend()
			awaitIdle(t, d.Gateway)
		}
	})
}
