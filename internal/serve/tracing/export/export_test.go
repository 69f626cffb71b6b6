package export

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	collector "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	"google.golang.org/grpc"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/tracing"
)

// TestMain keeps the tests away from any collector that the environment names.
func TestMain(m *testing.M) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "OTEL_") {
			_ = os.Unsetenv(name)
		}
	}
	m.Run()
}

func options(endpoint string) Options {
	return Options{Endpoint: endpoint, MaxPerSecond: 1e9, Log: slog.New(slog.DiscardHandler)}
}

func record(tracer *tracing.Tracer) {
	tracer.Start(&wire.Trace{ID: [16]byte{1}, Parent: [8]byte{1}, State: wire.Sampled}, "query", 0).EndNow()
}

func TestItIsOffWithoutAnEndpointAndRefusesABadOne(t *testing.T) {
	if tracer, _, err := Start(t.Context(), options("")); tracer != nil || err != nil {
		t.Errorf("with no endpoint: %v, %v", tracer, err)
	}
	if _, _, err := Start(t.Context(), options("no scheme")); err == nil || !strings.Contains(err.Error(), "http://") {
		t.Errorf("with a bad endpoint: %v", err)
	}
}

type counter struct {
	collector.UnimplementedTraceServiceServer
	requests atomic.Int32
}

func (c *counter) Export(context.Context, *collector.ExportTraceServiceRequest) (*collector.ExportTraceServiceResponse, error) {
	c.requests.Add(1)
	return &collector.ExportTraceServiceResponse{}, nil
}

func TestStoppingSendsTheLastSpansByGRPC(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server, got := grpc.NewServer(), new(counter)
	collector.RegisterTraceServiceServer(server, got)
	go func() { _ = server.Serve(l) }()
	defer server.Stop()
	t.Setenv("OTEL_EXPORTER_OTLP_PROTOCOL", "grpc")
	t.Setenv("OTEL_EXPORTER_OTLP_ENDPOINT", "http://"+l.Addr().String())
	tracer, stop, err := Start(t.Context(), options(""))
	if err != nil {
		t.Fatal(err)
	}
	record(tracer)
	stop()
	if got.requests.Load() != 1 {
		t.Errorf("%d requests came", got.requests.Load())
	}
}

func TestAFrozenCollectorBlocksNothing(t *testing.T) {
	asked, thaw := make(chan string, 1000), make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		asked <- r.URL.Path
		<-thaw
	}))
	defer server.Close()
	tracer, stop, err := Start(t.Context(), options(server.URL))
	if err != nil {
		t.Fatal(err)
	}
	defer stop()
	defer close(thaw)
	for range 20_000 { // ten times the queue
		record(tracer)
	}
	// Had a span waited for room, the first request would have timed out, and others followed.
	if path := <-asked; path != "/v1/traces" || len(asked) > 0 {
		t.Errorf("the first request was for %s, and %d followed", path, len(asked))
	}
}
