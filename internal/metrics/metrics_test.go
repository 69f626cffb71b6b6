package metrics

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"larkspur/internal/config"
	"larkspur/internal/telemetry"
)

func scrape(t *testing.T, leading bool) string {
	t.Helper()
	r := Reading{
		Status: telemetry.Status{
			Controller: telemetry.Controller{Leading: leading}, Version: 3, BudgetUSD: 6.5,
			Types: []telemetry.Type{{Name: `a "box"`, Warned: 2}},
		},
		Totals: telemetry.Totals{InTime: 9, Hedged: 7, Ejections: 2, Latency: make([]uint64, 100)},
	}
	r.Totals.Latency[config.LatencyBucket(59*time.Millisecond)] = 9
	r.Totals.Latency[config.LatencyBucket(61*time.Millisecond)] = 1
	for i := range 2 * maxDispatchers {
		r.Dispatchers = append(r.Dispatchers, telemetry.Dispatcher{Name: fmt.Sprint(i), Cell: telemetry.Cell{Reporting: true, NoRegistrars: i > 2, CallLimit: 0.5, JitterMS: 4}})
	}
	w := httptest.NewRecorder()
	Handler(func() (Reading, error) { return r, nil }).ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	if w.Code != http.StatusOK {
		t.Fatal(w.Body)
	}
	return w.Body.String()
}

func TestScrape(t *testing.T) {
	text := scrape(t, true)
	for _, line := range []string{
		`larkspur_budget_dollars 6.5`,
		`larkspur_queries_total{outcome="in_time"} 9`,
		`larkspur_machines{state="warned",type="a \"box\""} 2`,
		`larkspur_latency_seconds_bucket{le="0.05"} 0`,
		`larkspur_latency_seconds_bucket{le="0.06"} 9`,
		`larkspur_hedged_products_total 7`,
		`larkspur_ejections_total 2`,
		`larkspur_dispatchers_accepting 3`,
		`larkspur_dispatcher_call_limit_ratio{dispatcher="0"} 0.5`,
		`larkspur_dispatcher_jitter_seconds{dispatcher="0"} 0.004`,
		`larkspur_latency_seconds_count 10`,
	} {
		if !strings.Contains(text, line+"\n") {
			t.Errorf("missing: %s", line)
		}
	}
	if n := strings.Count(text, "\nlarkspur_dispatcher_version{"); n != maxDispatchers {
		t.Errorf("%d dispatchers have labels, want %d", n, maxDispatchers)
	}
	if strings.Contains(scrape(t, false), "larkspur_budget_dollars") {
		t.Error("a follower has the cluster's gauges too, so a sum would count them twice")
	}
}

func TestLatencyBoundsAreBucketEdges(t *testing.T) {
	for _, ms := range latencyBounds {
		if bound := time.Duration(ms) * time.Millisecond; config.LatencyBound(config.LatencyBucket(bound)-1) != bound {
			t.Errorf("%v is inside a bucket", bound)
		}
	}
}

func TestAlertsNameRealMetrics(t *testing.T) {
	rules, err := os.ReadFile("../../deploy/alerts.yml")
	if err != nil {
		t.Fatal(err)
	}
	text := scrape(t, true)
	for _, name := range regexp.MustCompile(`larkspur_\w+`).FindAllString(string(rules), -1) {
		if !regexp.MustCompile(`(?m)^` + name + `[{ ]`).MatchString(text) {
			t.Errorf("an alert uses %s, which isn't exported", name)
		}
	}
}
