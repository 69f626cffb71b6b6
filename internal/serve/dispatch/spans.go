package dispatch

import (
	"cmp"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/tracing"
)

// batchSpan is a batch as one of its recorded queries sees it.
type batchSpan struct {
	*tracing.Span
	began time.Duration // the query
}

// startSpan follows the caller's trace, if the query has one.
func (q *query) startSpan(parent wire.Trace, age time.Duration) {
	if !q.client.gateway && parent.State != wire.Untraced {
		parent.State = wire.Sampled // only a dispatcher may exempt a query from the cap
	}
	q.span = q.d.opts.Tracer.Start(&parent, "query", age)
	q.parent, q.trace.id, q.trace.recorded = parent, parent.ID, q.span != nil
}

// endSpan records the query's hops. The trip and the model are in its batches' spans.
func (q *query) endSpan() {
	s, t, e := q.span, &q.timing, q.d.explain(&q.trace)
	q.span = nil
	hop := func(h wire.Hop, from, took micros) {
		if took > 0 {
			s.Child(h.String(), from.duration()).End((from + took).duration())
		}
	}
	hop(wire.HopToDispatcher, 0, q.trace.received)
	hop(wire.HopID, q.trace.received, t.idHold)
	hop(wire.HopQueue, q.trace.received+t.idHold, q.trace.hops[wire.HopQueue])
	hop(wire.HopID, t.ended, t.ready-t.ended)
	hop(wire.HopWayBack, t.ready, q.trace.answered-t.ready)
	s.Text("key", e.Key).Text("outcome", e.Outcome).Text("miss", e.Miss).Text("machine", e.Machine)
	s.Number("products", e.Products).Number("batches", e.BatchCount).Number("deadline_us", int(q.trace.deadline))
	if e.Scored > 0 {
		s.Number("scored_products", e.Scored)
	}
	if q.cause != scored || (e.Miss != "" && q.trace.miss != wire.MissShort) {
		s.Fail(cmp.Or(e.Cause, "late"))
	}
	s.End(e.Answered)
}

// startSpans gives each recorded query a span for a batch that is about to be sent. A request to a model server can have
// only one parent, so it gets the first of them, and the others link to that.
func (w *worker) startSpans(now time.Duration, b *batch) {
	for _, p := range b.parts {
		q := owner(p)
		if q.span == nil || q.trace.batchCount >= tracing.MaxBatches {
			continue
		}
		s := q.span.Child("batch", now-q.Arrived)
		s.Text("machine", w.config.Name).Text("type", w.config.Type).Number("products", p.Count).Number("batch_size", b.products)
		if len(b.spans) > 0 {
			s.Link(b.spans[0].Span)
		} else if w.config.Model.Real {
			new(s.Trace()).Send(w.conn)
		}
		b.spans = append(b.spans, batchSpan{s, q.Arrived})
	}
}

// endSpans ends a batch's spans with its result. The two clocks differ, so the trip is taken to be as long each way.
func (w *worker) endSpans(now time.Duration, b *batch, r *wire.Result) {
	for _, s := range b.spans {
		trip := max(0, now-b.sent-(r.Finished+r.FlushWait-r.Arrived))
		started := b.sent + trip/2 + r.Started - r.Arrived - s.began
		if r.End != wire.Expired {
			s.Child("model", started).Text("model", b.holding.model.String()).Number("predicted_us", int(toMicros(b.takes))).End(started + r.Finished - r.Started)
		}
		if r.End != wire.Scored {
			s.Fail(string(causes[causeOf(r.End)].text))
		}
		s.Number("trip_us", int(toMicros(trip))).End(now - s.began)
	}
	b.spans = nil
}

// abandonSpans ends the spans of a batch that has had no result.
func (b *batch) abandonSpans() {
	for _, s := range b.spans {
		s.Fail("its machine was lost")
		s.EndNow()
	}
	b.spans = nil
}
