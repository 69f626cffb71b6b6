package stock

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/peer"

	"larkspur/internal/base/wire"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/internal/serve/route"
)

// A channel picks a gateway only as a stream opens. So the caller deals its queries to several streams, and replaces each soon.
const openStreams, streamLife = 8, 50 * time.Millisecond

// streaming sends queries on ModelStreamInfer streams.
type streaming struct {
	*channel
	mu      sync.Mutex // also guards each stream's fields, and its calls'
	current [openStreams]*stream
}

// stream is the queries of one gRPC stream.
type stream struct {
	endpoint *endpoint
	retired  bool      // it takes no more queries
	giveUp   time.Time // the latest of its calls'
	unsent   []*streamed
	wake     chan struct{}
	waiting  unanswered
}

// unanswered has the calls that the gateway has yet to answer, by ID, oldest first. Those that timed out are still there.
type unanswered map[string][]*streamed

func (u unanswered) add(sc *streamed) { u[sc.request.ID] = append(u[sc.request.ID], sc) }

// streamAt says which stream takes a query. A millisecond's queries share a stream, and so a write.
func streamAt(now time.Duration) int { return int(now / time.Millisecond % openStreams) }

type streamed struct {
	*call
	stopTimeout func()
	ended       bool
}

func newStreaming(c *Caller) (*streaming, error) {
	ch, err := newChannel(c)
	return &streaming{channel: ch}, err
}

func (t *streaming) start(c *call) {
	c.keep()
	t.mu.Lock()
	defer t.mu.Unlock()
	turn := streamAt(t.caller.env.Now())
	s := t.current[turn]
	if s == nil || s.retired {
		s = &stream{endpoint: t.nowhere, wake: make(chan struct{}, 1), waiting: unanswered{}}
		t.current[turn] = s
		go t.run(s)
	}
	if c.giveUp.After(s.giveUp) {
		s.giveUp = c.giveUp
	}
	sc := &streamed{call: c}
	timeout := time.AfterFunc(time.Until(c.giveUp), func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		sc.end(s.endpoint, lost())
	})
	sc.stopTimeout = func() { timeout.Stop() }
	s.unsent = append(s.unsent, sc)
	s.wakeWriter()
}

func (s *stream) wakeWriter() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// end gives a call its result, unless it has one.
func (sc *streamed) end(e *endpoint, r *route.Result) {
	if !sc.ended {
		sc.ended = true
		sc.stopTimeout()
		e.finish(sc.call, r)
	}
}

// run reads a stream's answers until it ends, and then ends the queries that have none.
func (t *streaming) run(s *stream) {
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	time.AfterFunc(streamLife, func() { t.retire(s, cancel) })
	rpc, err := t.client.ModelStreamInfer(ctx)
	if err == nil {
		picked, _ := peer.FromContext(rpc.Context())
		t.mu.Lock()
		s.endpoint = t.endpointOf(picked)
		t.mu.Unlock()
		go t.write(ctx, s, rpc)
	}
	for err == nil {
		var answer *pb.ModelStreamInferResponse
		answer, err = rpc.Recv()
		if err == nil {
			t.mu.Lock()
			s.waiting.answer(s.endpoint, answer)
			t.mu.Unlock()
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	s.retired = true
	for _, calls := range s.waiting {
		s.unsent = append(s.unsent, calls...)
	}
	for _, sc := range s.unsent {
		sc.end(s.endpoint, failedRPC(err))
	}
}

// retire has a stream end once its queries are answered. A frozen gateway would never end it, and the channel counts a
// failure only once it has ended.
func (t *streaming) retire(s *stream, cancel func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	s.retired = true
	s.wakeWriter()
	time.AfterFunc(max(time.Until(s.giveUp), streamLife), cancel)
}

func (t *streaming) write(ctx context.Context, s *stream, rpc pb.GRPCInferenceService_ModelStreamInferClient) {
	for {
		sc, retired := t.next(s)
		if sc != nil {
			if rpc.Send(sc.proto()) != nil {
				return // Recv has the cause
			}
			continue
		}
		if retired {
			_ = rpc.CloseSend() // it never fails
			return
		}
		select {
		case <-s.wake:
		case <-ctx.Done():
			return
		}
	}
}

// next takes the oldest unsent call that hasn't timed out, or returns nil and whether the stream is retired.
func (t *streaming) next(s *stream) (_ *streamed, retired bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for len(s.unsent) > 0 {
		sc := s.unsent[0]
		s.unsent[0], s.unsent = nil, s.unsent[1:]
		if !sc.ended {
			s.waiting.add(sc)
			return sc, false
		}
	}
	return nil, s.retired
}

// answer matches an answer to its call by ID. Where two copies of an ID wait, "duplicate ID" is taken to be for the later.
func (u unanswered) answer(e *endpoint, answer *pb.ModelStreamInferResponse) {
	id, text := answer.GetInferResponse().GetId(), answer.GetErrorMessage()
	result := func(c *call) *route.Result {
		if text != "" {
			return failed(text)
		}
		return c.fromProto(answer.GetInferResponse())
	}
	calls, i := u[id], 0
	if len(calls) == 0 {
		e.deliver(&call{}, result(&call{}), e.caller.opts.Stray)
		return
	}
	r := result(calls[0].call)
	if r.Outcome == wire.Duplicate {
		i = len(calls) - 1
	}
	calls[i].end(e, r)
	u[id] = slices.Delete(calls, i, i+1)
	if len(calls) == 1 {
		delete(u, id)
	}
}
