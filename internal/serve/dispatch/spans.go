package dispatch

import (
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/tracing"
)

// batchSpan is a batch as one of its recorded queries sees it.
type batchSpan struct {
	*tracing.Span
	began time.Duration // the query
}

// beginRecord starts the record of a query that has arrived at that age. It follows the caller's trace, if the query has one.
func (q *query) beginRecord(in *wire.Query, age time.Duration) {
	q.parent = in.Trace
	if !q.client.gateway && q.parent.State != wire.Untraced {
		q.parent.State = wire.Sampled // only a dispatcher may exempt a query from the cap
	}
	q.record.Begin(in.Key, age, q.d.opts.Tracer.Start(&q.parent, "query", age), &q.parent)
}

// startSpans gives each recorded query a span for a batch that is about to be sent. A request to a model server can have
// only one parent, so it gets the first of them, and the others link to that.
func (w *worker) startSpans(now time.Duration, b *batch) {
	for _, p := range b.parts {
		q := owner(p)
		s := q.record.BatchSpan(now - q.Arrived)
		if s == nil {
			continue
		}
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
			s.Child("model", started).Text("model", b.holding.model.String()).Number("predicted_us", int(b.takes.Microseconds())).End(started + r.Finished - r.Started)
		}
		if r.End != wire.Scored {
			s.Fail(string(causes[causeOf(r.End)].text))
		}
		s.Number("trip_us", int(trip.Microseconds())).End(now - s.began)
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
