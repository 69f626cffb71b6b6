package metrics

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/telemetry"
)

func TestAShadowVersionIsShownBesideItsCallers(t *testing.T) {
	shadow := &telemetry.Shadow{
		Share: 0.1, Answered: 5, Averaged: 5, Ranked: 5, Difference: 0.25, Agreement: 0.9, SameBest: 0.8,
		Own: telemetry.ShadowSide{P50: 30, P99: 55, Score: 2}, Callers: telemetry.ShadowSide{P50: 20, P99: 50, Score: 1},
	}
	m := telemetry.Model{Name: "search", Versions: []telemetry.ModelVersion{{Version: "1"}, {Version: "2", Shadow: shadow}}}
	r := Reading{Status: telemetry.Status{Controller: telemetry.Controller{Leading: true}, Version: 3, Models: []telemetry.Model{m}}}
	r.Totals.Versions = map[catalog.ModelID]config.VersionUsage{
		{Model: "search", Version: "1"}: {Queries: 9}, {Model: "search", Version: "2"}: {Shadow: config.ShadowUsage{Answered: 5, Failed: 2, NotFinite: 1}},
	}
	w := httptest.NewRecorder()
	Handler(func() (Reading, error) { return r, nil }).ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	for _, want := range []string{
		`queries_total{model="search",outcome="answered",version="2"} 5`, `queries_total{model="search",outcome="failed",version="2"} 2`,
		`not_finite_total{model="search",version="2"} 1`, `share_ratio{model="search",version="2"} 0.1`,
		`median_latency_seconds{model="search",side="shadow",version="2"} 0.03`, `p99_latency_seconds{model="search",side="callers",version="2"} 0.05`,
		`mean_score{model="search",side="callers",version="2"} 1`, `mean_score_difference{model="search",version="2"} 0.25`,
		`agreement_ratio{model="search",version="2"} 0.9`, `same_best_ratio{model="search",version="2"} 0.8`,
	} {
		if !strings.Contains(w.Body.String(), "\nlarkspur_shadow_"+want+"\n") {
			t.Errorf("the scrape lacks %s", want)
		}
	}
	if strings.Contains(w.Body.String(), `larkspur_shadow_not_finite_total{model="search",version="1"}`) {
		t.Error("a version that is no shadow has a shadow's series")
	}
}
