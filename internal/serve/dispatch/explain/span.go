package explain

import (
	"cmp"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/tracing"
)

// BatchSpan starts a span for a batch that is about to be sent. It returns nil if the query has no spans, or has had enough.
func (r *Record) BatchSpan(age time.Duration) *tracing.Span {
	if r.span == nil || r.batchCount >= tracing.MaxBatches {
		return nil
	}
	return r.span.Child("batch", age)
}

// endSpan records the query's hops. The trip and the model are in its batches' spans.
func (l *Log) endSpan(r *Record) {
	s, e := r.span, l.explain(&r.trace)
	r.span = nil
	hop := func(h wire.Hop, from, took micros) {
		if took > 0 {
			s.Child(h.String(), from.duration()).End((from + took).duration())
		}
	}
	hop(wire.HopToDispatcher, 0, r.received)
	hop(wire.HopID, r.received, r.deferred)
	hop(wire.HopQueue, r.received+r.deferred, r.hops[wire.HopQueue])
	hop(wire.HopID, r.ended, r.ready-r.ended)
	hop(wire.HopWayBack, r.ready, r.answered-r.ready)
	s.Text("key", e.Key).Text("outcome", e.Outcome).Text("miss", e.Miss).Text("machine", e.Machine)
	s.Number("products", e.Products).Number("batches", e.BatchCount).Number("deadline_us", int(r.deadline))
	if e.Scored > 0 {
		s.Number("scored_products", e.Scored)
	}
	if outcome, _ := l.describe(r.cause); outcome != wire.Predicted || (e.Miss != "" && r.miss != wire.MissShort) {
		s.Fail(cmp.Or(e.Cause, "late"))
	}
	s.End(e.Answered)
}
