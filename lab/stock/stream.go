package stock

import (
	"context"
	"slices"
	"sync"
	"time"

	"larkspur/internal/base/wire"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/internal/serve/route"
)

// streaming keeps one ModelStreamInfer stream open, and opens another for the next query once that has ended.
type streaming struct {
	channel
	mu      sync.Mutex // also guards each stream's fields, and its calls'
	current *stream
}

// stream is the queries of one gRPC stream.
type stream struct {
	unsent []*streamed
	wake   chan struct{}
	// waiting has the calls that the gateway has yet to answer, by ID, oldest first. Those that timed out are still there.
	waiting map[string][]*streamed
}

type streamed struct {
	*call
	timeout *time.Timer
	ended   bool
}

func newStreaming(e *endpoint) (*streaming, error) {
	ch, err := newChannel(e)
	return &streaming{channel: ch}, err
}

func (t *streaming) start(c *call) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.current == nil {
		t.current = &stream{wake: make(chan struct{}, 1), waiting: map[string][]*streamed{}}
		go t.run(t.current)
	}
	s, sc := t.current, &streamed{call: c}
	sc.timeout = time.AfterFunc(time.Until(c.giveUp), func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.end(sc, lost())
	})
	s.unsent = append(s.unsent, sc)
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// end gives a call its result, unless it has one. The lock is held.
func (t *streaming) end(sc *streamed, r *route.Result) {
	if !sc.ended {
		sc.ended = true
		sc.timeout.Stop()
		t.finish(sc.call, r)
	}
}

// run reads a stream's answers until it ends, and then ends the queries that have none.
func (t *streaming) run(s *stream) {
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	rpc, err := t.client.ModelStreamInfer(ctx)
	if err == nil {
		go t.write(ctx, s, rpc)
	}
	for err == nil {
		var answer *pb.ModelStreamInferResponse
		answer, err = rpc.Recv()
		if err == nil {
			t.answered(s, answer)
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.current = nil
	for _, calls := range s.waiting {
		s.unsent = append(s.unsent, calls...)
	}
	for _, sc := range s.unsent {
		t.end(sc, failedRPC(err))
	}
}

func (t *streaming) write(ctx context.Context, s *stream, rpc pb.GRPCInferenceService_ModelStreamInferClient) {
	for {
		if sc := t.next(s); sc != nil {
			if rpc.Send(sc.proto()) != nil {
				return // Recv has the cause
			}
			continue
		}
		select {
		case <-s.wake:
		case <-ctx.Done():
			return
		}
	}
}

// next takes the oldest unsent call that hasn't timed out, or returns nil.
func (t *streaming) next(s *stream) *streamed {
	t.mu.Lock()
	defer t.mu.Unlock()
	for len(s.unsent) > 0 {
		sc := s.unsent[0]
		s.unsent[0], s.unsent = nil, s.unsent[1:]
		if !sc.ended {
			s.waiting[sc.request.ID] = append(s.waiting[sc.request.ID], sc)
			return sc
		}
	}
	return nil
}

// answered matches an answer to its call by ID. Where two copies of an ID wait, "duplicate ID" is taken to be for the later.
func (t *streaming) answered(s *stream, answer *pb.ModelStreamInferResponse) {
	id, text := answer.GetInferResponse().GetId(), answer.GetErrorMessage()
	result := func(c *call) *route.Result {
		if text != "" {
			return failed(text)
		}
		return c.fromProto(answer.GetInferResponse())
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	calls, i := s.waiting[id], 0
	if len(calls) == 0 {
		t.deliver(&call{}, result(&call{}), t.caller.opts.Stray)
		return
	}
	r := result(calls[0].call)
	if r.Outcome == wire.Duplicate {
		i = len(calls) - 1
	}
	t.end(calls[i], r)
	s.waiting[id] = slices.Delete(calls, i, i+1)
	if len(calls) == 1 {
		delete(s.waiting, id)
	}
}
