package dispatch_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.opentelemetry.io/otel/codes"
	sdk "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
	"larkspur/internal/serve/tracing"
	"larkspur/lab/twotower"
)

// newTracedRig has two cells, of which those named record at most perSecond traces.
func newTracedRig(t *testing.T, perSecond int, traced ...string) (*rig, *tracetest.SpanRecorder) {
	r, spans := newCells(t, 1, "a", "b"), tracetest.NewSpanRecorder()
	for _, name := range traced {
		r.dispatchers[name].SetTracer(tracing.New(sdk.NewTracerProvider(sdk.WithSpanProcessor(spans)), perSecond))
	}
	types := r.snapshot.Catalog.Types
	for seat := range 8 {
		r.addMachine(types[slices.IndexFunc(types, func(t catalog.Type) bool { return t.Name == "mid" })], seat)
	}
	r.connect()
	return r, spans
}

// sendTraced sends a query to dispatcher a.
func (r *rig) sendTraced(id string, state wire.TraceState) {
	q, err := route.Pack(id, 1, []uint64{1, 2, 3}, nil, time.Second)
	must(r.t, err)
	q.Handle, q.To, q.Trace = uint64(len(r.sent)), "a", wire.Trace{ID: [16]byte{1}, Parent: [8]byte{2}, State: state}
	r.sent = append(r.sent, sent{at: r.world.Now(), want: twotower.Append(nil, &q.Rows)})
	r.client.Post(func() {
		q.Due = r.client.Now()
		r.router.Send(&q)
	})
}

func named(spans *tracetest.SpanRecorder, name string) []sdk.ReadOnlySpan {
	return slices.DeleteFunc(spans.Ended(), func(s sdk.ReadOnlySpan) bool { return s.Name() != name })
}

func TestATraceFollowsAQueryThatIsPassedOn(t *testing.T) {
	r, spans := newTracedRig(t, 1, "a", "b")
	for seat, m := range r.machines {
		if m.Dispatcher() == "a" {
			r.nodes[fmt.Sprint("mid-", seat)].Pause()
		}
	}
	r.sendTraced("q", wire.Sampled)
	r.world.RunFor(5 * time.Second)
	queries, models := named(spans, "query"), named(spans, "model")
	if r.sent[0].result.Outcome != wire.Predicted || len(queries) != 2 || len(models) != 1 {
		t.Fatalf("it ended %v, with %d query spans and %d model spans", r.sent[0].result.Outcome, len(queries), len(models))
	}
	if inner, outer := queries[0], queries[1]; inner.Parent().SpanID() != outer.SpanContext().SpanID() || outer.Parent().SpanID() != [8]byte{2} {
		t.Error("the second cell's span isn't under the first's, or that under the caller's")
	}
	if !slices.ContainsFunc(named(spans, "batch"), func(s sdk.ReadOnlySpan) bool { return s.Status().Code == codes.Error }) {
		t.Error("no span shows the batch that was lost")
	}
	if started, ended := len(spans.Started()), len(spans.Ended()); started != ended {
		t.Errorf("%d spans were started, and %d ended", started, ended)
	}
}

func TestAClientCantPassTheCapOnTraces(t *testing.T) {
	r, spans := newTracedRig(t, 2, "a")
	began := time.Now()
	for i := range 40 {
		r.sendTraced(fmt.Sprint("q", i), wire.Recorded)
	}
	r.world.RunFor(time.Second)
	if n := len(named(spans, "query")); n < 2 || float64(n) > 2+2*time.Since(began).Seconds() {
		t.Errorf("%d queries were recorded, at a cap of 2 a second", n)
	}
	if e := r.dispatchers["a"].Explain(wire.Key("q39"))[0]; e.Recorded || e.TraceID != "01000000000000000000000000000000" {
		t.Errorf("a query past the cap is explained as %+v", e)
	}
}

// An older dispatcher would refuse the query.
func TestATraceIsNotSentToADispatcherThatHasNotAskedForThem(t *testing.T) {
	r, _ := newTracedRig(t, 1)
	r.sendTraced("q", wire.Sampled)
	r.world.RunFor(time.Second)
	if e := r.dispatchers["a"].Explain(wire.Key("q"))[0]; e.TraceID != "" || e.Outcome != "predicted" {
		t.Errorf("it is explained as %+v", e)
	}
}

func TestASummaryHasTheSlowestQueries(t *testing.T) {
	r, _ := newTracedRig(t, 1)
	var all, reported []time.Duration
	for i := range 12 {
		r.send(0, fmt.Sprint("q", i), 1+i*37%100, deadline, "a")
	}
	for range 50 {
		r.world.RunFor(10 * ms)
		for _, q := range r.summaries["a"].Slowest {
			reported = append(reported, q.Answered)
		}
		delete(r.summaries, "a")
	}
	for i := range 12 {
		all = append(all, r.dispatchers["a"].Explain(wire.Key(fmt.Sprint("q", i)))[0].Answered)
	}
	slices.Sort(all)
	slices.Sort(reported)
	if len(reported) < 4 || !slices.Equal(reported[len(reported)-4:], all[8:]) {
		t.Errorf("the queries took %v, and the summaries have %v", all, reported)
	}
}
