package misses

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"larkspur/internal/base/telemetry"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/metrics"
	"larkspur/lab/record"
)

func TestAStockCallersMissesAreNotBlamedOnAGuess(t *testing.T) {
	c := NewCounter(true)
	for i, outcome := range []wire.Outcome{wire.Predicted, wire.Overloaded, wire.DeadlineExceeded, wire.DeadlineExceeded, wire.Unavailable} {
		c.Ended(&record.Query{ID: uint64(i), Outcome: outcome, Deadline: 60 * time.Millisecond, Took: 70 * time.Millisecond})
	}
	want := telemetry.Causes{"late": 1, "refused": 1, "expired": 2, "unavailable": 1}
	if got := c.Finish().From(0).Dispatchers.Causes(); !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

// scrape reads totals back through a controller's own handler.
func scrape(t *testing.T, totals *telemetry.Totals) *Reading {
	answer := httptest.NewRecorder()
	handler := metrics.Handler(func() (metrics.Reading, error) { return metrics.Reading{Totals: *totals}, nil })
	handler.ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/metrics", nil))
	r, err := ReadMetrics(answer.Body)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestHopsAndCausesComeBackFromAControllersMetrics(t *testing.T) {
	var totals telemetry.Totals
	miss := func(queries int, cause wire.Miss, queue time.Duration) {
		for range queries {
			totals.Misses[cause]++
			totals.Hops.Observe(&[wire.Hops]time.Duration{wire.HopQueue: queue, wire.HopTrip: time.Second, wire.HopModel: wire.NotTaken})
		}
	}
	miss(100, wire.MissTrip, 3*time.Millisecond)
	first := scrape(t, &totals)
	miss(10, wire.MissQueue, 17*time.Millisecond)
	second := scrape(t, &totals)
	for name, c := range map[string]struct {
		got           *Reading
		trip, queue   uint64
		queueMedianMS float64
	}{
		"from the start":  {second.Since(nil), 100, 10, 4},
		"since the first": {second.Since(first), 0, 10, 24},
		"after a restart": {first.Since(second), 100, 0, 4},
	} {
		hops := telemetry.HopPercentiles(&c.got.Hops)
		if c.got.Causes["trip"] != c.trip || c.got.Causes["queue"] != c.queue || hops["queue"].P50 != c.queueMedianMS {
			t.Errorf("%s: %v, with hops %v", name, c.got.Causes, hops)
		}
		if hops["trip"].P50 <= 512 || hops["model"].P50 != 0 {
			t.Errorf("%s: a hop past the last bound, or one that wasn't taken, is wrong: %v", name, hops)
		}
	}
}
