// Package export sends spans to an OpenTelemetry collector by OTLP, as the standard OTEL_* variables say.
package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracegrpc"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/sdk/resource"
	sdk "go.opentelemetry.io/otel/sdk/trace"

	"larkspur/internal/serve/tracing"
)

const (
	// flushWait is how long a stopping process waits for its last spans to leave. A collector that is down mustn't hold up a restart.
	flushWait = 2 * time.Second
	// warnEvery spaces out the warnings about a collector that is down.
	warnEvery = 30 * time.Second
)

// Options configure the export.
type Options struct {
	// Endpoint is the collector's base URL. It takes the place of the endpoints in the environment.
	Endpoint      string
	MaxPerSecond  int // traces
	Node, Version string
	Log           *slog.Logger
}

// Start returns a tracer, and a function that sends its last spans. With no endpoint the tracer is nil.
// Spans wait in a bounded queue for a goroutine that sends them, and are dropped if the queue is full.
func Start(ctx context.Context, o Options) (_ *tracing.Tracer, stop func(), err error) {
	endpoint := cmp.Or(o.Endpoint, setting("ENDPOINT"))
	if endpoint == "" || strings.EqualFold(os.Getenv("OTEL_SDK_DISABLED"), "true") || os.Getenv("OTEL_TRACES_EXPORTER") == "none" {
		return nil, func() {}, nil
	}
	// The SDK would fall back on localhost.
	u, err := url.Parse(endpoint)
	isHTTP := err == nil && (u.Scheme == "http" || u.Scheme == "https")
	if !isHTTP || u.Host == "" {
		return nil, nil, errors.New("the OTLP endpoint must be a URL that starts with http:// or https://")
	}
	if o.MaxPerSecond < 1 {
		return nil, nil, fmt.Errorf("the most traces a second must be 1 or more, and is %d", o.MaxPerSecond)
	}
	var warned atomic.Int64
	otel.SetErrorHandler(otel.ErrorHandlerFunc(func(err error) {
		if now := time.Now(); now.Sub(time.Unix(warned.Load(), 0)) > warnEvery {
			warned.Store(now.Unix())
			o.Log.Warn("traces can't be exported", "error", err)
		}
	}))
	self, err := resource.New(ctx, resource.WithTelemetrySDK(), resource.WithAttributes(
		attribute.String("service.name", "larkspur"), attribute.String("service.instance.id", o.Node), attribute.String("service.version", o.Version),
	), resource.WithFromEnv())
	if err != nil {
		return nil, nil, fmt.Errorf("OTEL_RESOURCE_ATTRIBUTES: %w", err)
	}
	exporter, err := newExporter(ctx, o.Endpoint)
	if err != nil {
		return nil, nil, err
	}
	provider := sdk.NewTracerProvider(sdk.WithBatcher(exporter), sdk.WithResource(self))
	return tracing.New(provider, o.MaxPerSecond), func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), flushWait)
		defer cancel()
		if err := provider.Shutdown(ctx); err != nil {
			o.Log.Warn("the last traces weren't exported", "error", err)
		}
	}, nil
}

// setting returns one of the exporter's variables. The one for traces overrides the one for all signals.
func setting(name string) string {
	return cmp.Or(os.Getenv("OTEL_EXPORTER_OTLP_TRACES_"+name), os.Getenv("OTEL_EXPORTER_OTLP_"+name))
}

// newExporter leaves the endpoint to the environment if it is empty.
func newExporter(ctx context.Context, endpoint string) (sdk.SpanExporter, error) {
	switch protocol := setting("PROTOCOL"); protocol {
	case "grpc":
		if endpoint == "" {
			return otlptracegrpc.New(ctx)
		}
		return otlptracegrpc.New(ctx, otlptracegrpc.WithEndpointURL(endpoint))
	case "", "http/protobuf", "http/json":
		if endpoint == "" {
			return otlptracehttp.New(ctx)
		}
		return otlptracehttp.New(ctx, otlptracehttp.WithEndpointURL(strings.TrimSuffix(endpoint, "/")+"/v1/traces"))
	default:
		return nil, fmt.Errorf("the OTLP protocol must be grpc, http/protobuf or http/json, and is %q", protocol)
	}
}
