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

	"larkspur/internal/base/auth"
	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/health"
	"larkspur/internal/base/node"
	"larkspur/internal/base/telemetry"
	"larkspur/internal/base/wire"
)

func scrape(t *testing.T, leading bool) string {
	t.Helper()
	return scrapeOf(t, telemetry.Controller{Leading: leading})
}

func TestAHaltedControllerNeitherLeadsNorBlamesTheDispatchers(t *testing.T) {
	text := scrapeOf(t, telemetry.Controller{Leading: true, Recovering: "saved versions were lost"})
	if !strings.Contains(text, "\nlarkspur_controller_leading 0") || strings.Contains(text, "larkspur_dispatcher") {
		t.Error(text)
	}
}

func scrapeOf(t *testing.T, controller telemetry.Controller) string {
	t.Helper()
	r := Reading{
		Status: telemetry.Status{
			Controller: controller, Version: 3, BudgetUSD: 6.5,
			Types:  []telemetry.Type{{Name: `a "box"`, Warned: 2}},
			Recent: telemetry.Recent{Machines: []telemetry.Culprit{{Name: "gpu-7", Causes: telemetry.Causes{"model": 4}}}},
			Workers: telemetry.Workers{Workers: []telemetry.Worker{
				{WorkerReport: config.WorkerReport{Name: "gpu-7", State: config.WorkerSlow, Speed: 0.3, Model: "ranker/2"}, Dispatcher: "0"},
				{WorkerReport: config.WorkerReport{Name: "gpu-9", State: config.WorkerGone}, Lost: true},
			}},
			Models: []telemetry.Model{sharedModel("ads")}, Memory: new(telemetry.Memory),
			Registrars: []telemetry.Registrar{{Name: "r2", Addr: "h:2", Answers: 1, Asking: 4, SlowestMS: 300}},
		},
		Totals: telemetry.Totals{InTime: 9, Hedged: 7, Ejections: 2, Latency: make([]uint64, 100)},
	}
	r.Totals.Latency[config.LatencyBucket(59*time.Millisecond)] = 9
	r.Totals.Latency[config.LatencyBucket(61*time.Millisecond)] = 1
	r.Totals.Versions = map[catalog.ModelID]config.VersionUsage{{Model: "ads", Version: "1"}: {}}
	r.Totals.Misses[wire.MissTrip] = 5
	r.Totals.Hops.Observe(&[wire.Hops]time.Duration{wire.HopTrip: 3 * time.Millisecond})
	for i := range 2 * maxDispatchers {
		r.Dispatchers = append(r.Dispatchers, telemetry.Dispatcher{Name: fmt.Sprint(i), Cell: telemetry.Cell{Reporting: true, NoRegistrars: i > 2, BatchLimit: 0.5, JitterMS: 4}})
	}
	dir := t.TempDir()
	if err := auth.Generate(dir); err != nil {
		t.Fatal(err)
	}
	credentials, err := auth.Load(dir, node.Controller)
	if err != nil {
		t.Fatal(err)
	}
	w := httptest.NewRecorder()
	Handler(func() (Reading, error) { return r, nil }, health.CertificateGauges(credentials)...).ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/metrics", nil))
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

func TestTroublesAreNamed(t *testing.T) {
	text := scrape(t, true)
	for _, want := range []string{
		`misses_total{cause="trip"} 5`, `hop_seconds_bucket{hop="trip",le="0.002"} 0`, `hop_seconds_bucket{hop="trip",le="0.004"} 1`,
		`worker_recent_misses{cause="model",worker="gpu-7"} 4`, `worker_troubled{state="slow",worker="gpu-7"} 1`,
		`worker_speed_ratio{model="ranker/2",worker="gpu-7"} 0.3`, `worker_lost{worker="gpu-9"} 1`,
		`registrar_answering_ratio{addr="h:2",registrar="r2"} 0.25`, `registrar_slowest_answer_seconds{addr="h:2",registrar="r2"} 0.3`,
	} {
		if !strings.Contains(text, "larkspur_"+want+"\n") {
			t.Errorf("the scrape lacks %s", want)
		}
	}
	for _, ms := range hopBounds {
		bucket := 0
		for config.HopBound(bucket) < time.Duration(ms)*time.Millisecond {
			bucket++
		}
		if edge := config.HopBound(bucket); edge != time.Duration(ms)*time.Millisecond {
			t.Errorf("%d ms is inside a bucket that ends at %v", ms, edge)
		}
	}
}

func TestAlertsNameRealMetrics(t *testing.T) {
	checkNames(t, "alerts.yml")
}

func TestTheGrafanaDashboardNamesRealMetrics(t *testing.T) {
	checkNames(t, "helm/files/dashboard.json")
}

func checkNames(t *testing.T, file string) {
	t.Helper()
	rules, err := os.ReadFile("../../../deploy/" + file)
	if err != nil {
		t.Fatal(err)
	}
	text := scrape(t, true)
	for _, name := range regexp.MustCompile(`larkspur_\w+`).FindAllString(string(rules), -1) {
		if !regexp.MustCompile(`(?m)^` + name + `[{ ]`).MatchString(text) {
			t.Errorf("%s uses %s, which isn't exported", file, name)
		}
	}
}

func sharedModel(name string) telemetry.Model {
	v := telemetry.ModelVersion{Version: "1", Recent: telemetry.RecentTraffic{P50: 30, P99: 56}, Copies: &telemetry.Copies{Held: 2, Failed: 1}}
	return telemetry.Model{Name: name, MinZones: 2, Versions: []telemetry.ModelVersion{v}}
}

func BenchmarkScrapeOfAThousandModels(b *testing.B) {
	r := Reading{Status: telemetry.Status{Controller: telemetry.Controller{Leading: true}, Version: 1}}
	r.Totals.Versions = map[catalog.ModelID]config.VersionUsage{}
	for i := range 1000 {
		r.Models = append(r.Models, sharedModel(fmt.Sprint("model-", i)))
		r.Totals.Versions[catalog.ModelID{Model: r.Models[i].Name, Version: "1"}] = config.VersionUsage{}
	}
	handler := Handler(func() (Reading, error) { return r, nil })
	for b.Loop() {
		w := httptest.NewRecorder()
		handler.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/metrics", nil))
		b.ReportMetric(float64(strings.Count(w.Body.String(), "\nlarkspur_")), "series")
	}
}
