// Package tracing records OpenTelemetry spans for the queries whose callers have sampled their traces.
//
// It uses only OpenTelemetry's API, so the Go client doesn't link the SDK. Package export sets that up.
package tracing

import (
	"context"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/trace"

	"larkspur/internal/base/wire"
)

// MaxBatches is how many of one query's batches get spans. A large query can have hundreds, and the cap on traces would
// then not bound their cost.
const MaxBatches = 16

// Tracer starts spans, for a limited number of queries a second. It is safe for concurrent use. A nil one starts none.
type Tracer struct {
	tracer trace.Tracer
	epoch  time.Time
	gap    time.Duration // between traces, at the cap
	spent  atomic.Int64  // the time since epoch up to which the allowance has been used
}

// New returns a tracer that records at most perSecond traces a second, in bursts of as many. That must be 1 or more.
// The provider must not block when a span ends.
func New(provider trace.TracerProvider, perSecond int) *Tracer {
	return &Tracer{tracer: provider.Tracer("larkspur"), epoch: time.Now().Add(-time.Second), gap: time.Second / time.Duration(perSecond)}
}

// allow takes one trace from the allowance, if it has one. It takes no lock, since the event loop calls it.
func (t *Tracer) allow() bool {
	for now := time.Since(t.epoch); ; {
		spent := t.spent.Load()
		next := max(time.Duration(spent), now-time.Second) + t.gap
		if next > now {
			return false
		}
		if t.spent.CompareAndSwap(spent, int64(next)) {
			return true
		}
	}
}

// Start returns a server's span for a query that began age ago, or nil if it isn't to be recorded. It changes parent into
// what the next node should get.
func (t *Tracer) Start(parent *wire.Trace, name string, age time.Duration) *Span {
	if t == nil || parent.State == wire.Untraced || parent.State == wire.Skipped {
		return nil
	}
	if parent.State == wire.Sampled && !t.allow() {
		parent.State = wire.Skipped
		return nil
	}
	ctx := trace.ContextWithRemoteSpanContext(context.Background(), trace.NewSpanContext(trace.SpanContextConfig{
		TraceID: parent.ID, SpanID: parent.Parent, TraceFlags: trace.FlagsSampled,
	}))
	s := &Span{tracer: t.tracer, origin: time.Now().Add(-age)}
	_, s.span = t.tracer.Start(ctx, name, trace.WithTimestamp(s.origin), trace.WithSpanKind(trace.SpanKindServer))
	if !s.span.IsRecording() {
		parent.State = wire.Skipped // by the SDK's own sampler
		return nil
	}
	*parent = s.Trace()
	return s
}

// Span is an open span. Its methods' times count from when the query began.
type Span struct {
	tracer trace.Tracer
	span   trace.Span
	origin time.Time
}

// Trace returns what puts another node's spans under this one.
func (s *Span) Trace() wire.Trace {
	c := s.span.SpanContext()
	return wire.Trace{ID: c.TraceID(), Parent: c.SpanID(), State: wire.Recorded}
}

// Child starts a span under this one.
func (s *Span) Child(name string, from time.Duration) *Span {
	_, span := s.tracer.Start(trace.ContextWithSpan(context.Background(), s.span), name, trace.WithTimestamp(s.origin.Add(from)))
	return &Span{s.tracer, span, s.origin}
}

// Link points to a span of another trace.
func (s *Span) Link(to *Span) { s.span.AddLink(trace.Link{SpanContext: to.span.SpanContext()}) }

// Text sets the attribute larkspur.NAME, unless the value is empty.
func (s *Span) Text(name, value string) *Span {
	if value != "" {
		s.span.SetAttributes(attribute.String("larkspur."+name, value))
	}
	return s
}

// Number sets the attribute larkspur.NAME.
func (s *Span) Number(name string, value int) *Span {
	s.span.SetAttributes(attribute.Int("larkspur."+name, value))
	return s
}

// Fail marks the span as an error.
func (s *Span) Fail(why string) { s.span.SetStatus(codes.Error, why) }

// End hands the span to the exporter.
func (s *Span) End(at time.Duration) { s.span.End(trace.WithTimestamp(s.origin.Add(at))) }

// EndNow is End at the present time.
func (s *Span) EndNow() { s.span.End() }
