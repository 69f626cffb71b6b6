package metrics

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"larkspur/internal/base/config"
	"larkspur/internal/base/telemetry"
)

func TestAPipelinesOutcomesAddUpToItsQueries(t *testing.T) {
	search := telemetry.Pipeline{Name: "search", DemandQPS: 300, RatedQPS: 320}
	search.Recent.P50, search.Recent.P99 = 20, 50
	r := Reading{Status: telemetry.Status{Controller: telemetry.Controller{Leading: true}, Version: 3, Pipelines: []telemetry.Pipeline{search, {Name: "idle"}}}}
	r.Totals.Pipelines = map[string]config.PipelineUsage{"search": {Queries: 20, InTime: 10, Shrunk: 4, FellBack: 3, Refused: 2}}
	w := httptest.NewRecorder()
	Handler(func() (Reading, error) { return r, nil }).ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	for _, want := range []string{
		`queries_total{outcome="in_time",pipeline="search"} 10`, `queries_total{outcome="shrunk",pipeline="search"} 4`,
		`queries_total{outcome="fell_back",pipeline="search"} 3`, `queries_total{outcome="refused",pipeline="search"} 2`,
		`queries_total{outcome="missed",pipeline="search"} 1`, `demand_qps{pipeline="search"} 300`, `rated_qps{pipeline="search"} 320`,
		`median_latency_seconds{pipeline="search"} 0.02`, `p99_latency_seconds{pipeline="search"} 0.05`,
	} {
		if !strings.Contains(w.Body.String(), "\nlarkspur_pipeline_"+want+"\n") {
			t.Errorf("the scrape lacks %s", want)
		}
	}
	if strings.Contains(w.Body.String(), `latency_seconds{pipeline="idle"}`) {
		t.Error("a pipeline with no answers has a latency")
	}
}
