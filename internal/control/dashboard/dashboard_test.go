package dashboard

import (
	"context"
	"encoding/json"
	"fmt"
	"html"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/schedule"
	"larkspur/internal/base/telemetry"
)

const markup = `<img src=x onerror="document.body.remove()">`

var workers = telemetry.Workers{
	Total: 12000, Matched: 12000, States: map[config.WorkerState]int{config.WorkerSlow: 1, config.WorkerServing: 11999},
	Workers: []telemetry.Worker{{
		WorkerReport: config.WorkerReport{Name: "gpu-7", Type: "gpu", Own: true, State: config.WorkerSlow, Reason: markup, Model: "ranker/2", Speed: 0.3, TripMS: 1.2},
		Dispatcher:   "d1", Misses: 40,
	}},
}

func status(version uint64) telemetry.Status {
	sample := telemetry.Sample{
		OfferedQPS: 3000, InTimeQPS: 2700, P50: 31, P99: 54, MissedQPS: map[string]float64{"overloaded": 300, "duplicate": 50},
	}
	older := sample
	older.AgeSeconds = 1
	return telemetry.Status{
		Version: version, BudgetUSD: 6.5, CommittedUSD: 5.25, RatedQPS: 2750,
		Traffic: sample, History: []telemetry.Sample{older, sample},
		Types: []telemetry.Type{
			{Name: "small", PriceUSD: 0.0125, Machines: 40, Booting: 3, Warned: 12, Work: telemetry.Work{Serving: 37, Throttled: 5, Speed: 1, Share: 0.4}},
		},
		Models: []telemetry.Model{{Name: "ranker", Rollout: &telemetry.Rollout{Version: "2", Phase: "canary", Detail: markup}, Versions: []telemetry.ModelVersion{
			{
				Version: "2", Weight: 0.05, Goal: 0.05, RatedQPS: 160, Serving: 3, USD: 0.3, BillShare: 0.06,
				VersionRates: telemetry.VersionRates{OfferedQPS: 150, InTimeQPS: 147, RejectedQPS: 3}, Recent: telemetry.RecentTraffic{Queries: 4000, Missed: 8, P50: 30, P99: 56},
			},
		}}},
		Dispatchers: []telemetry.Dispatcher{{Name: "d1"}},
		Workers:     workers, Registrars: []telemetry.Registrar{{Name: "r2", Addr: "h:2", State: telemetry.RegistrarSilent, Asking: 1, SlowestMS: 1500}},
		Recent: telemetry.Recent{
			Seconds: 30, Misses: telemetry.Causes{"model": 40, "queue": 2}, Hops: map[string]telemetry.Percentiles{"trip": {P50: 1, P99: 12, P999: 25}},
			Dispatchers: []telemetry.Culprit{}, Machines: []telemetry.Culprit{{Name: "gpu-7", Total: 40, Causes: telemetry.Causes{"model": 40}}},
		},
		Versions: []telemetry.Version{{Version: 1, Reason: "first pool"}, {Version: 2, Reason: markup}},
	}
}

// render returns the page's text after three polls in a real browser, and its markup.
func render(t *testing.T, api http.HandlerFunc) (text, dom string) {
	t.Helper()
	browser, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("no chromium on PATH")
	}
	mux := http.NewServeMux()
	mux.Handle("/", Handler())
	mux.Handle("/v1/status", api)
	mux.HandleFunc("/v1/workers", func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(workers) })
	server := httptest.NewServer(mux)
	defer server.Close()

	args := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--user-data-dir=" + t.TempDir(), "--virtual-time-budget=2500", "--dump-dom",
	}
	if os.Geteuid() == 0 {
		args = append(args, "--no-sandbox") // it won't start as root otherwise
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	out, err := exec.CommandContext(ctx, browser, append(args, server.URL)...).Output()
	if err != nil {
		t.Fatal(err)
	}
	words := strings.Fields(regexp.MustCompile(`<[^>]*>`).ReplaceAllString(string(out), " "))
	return html.UnescapeString(strings.Join(words, " ")), string(out)
}

func TestPageIsLive(t *testing.T) {
	var polls atomic.Uint64
	text, dom := render(t, func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(status(100 + min(polls.Add(1), 2)))
	})
	for _, want := range []string{
		"version 102", "$5.25 an hour", "budget $6.50", "3,000 queries/s", "rated for 2,750", "p99 54 ms", "90% in time",
		"small $0.0125 40 37 3 12 5 1.00× 40%", "d1 silent", "2 " + markup, "1 first pool",
		"ranker/2 5% 5% 150 160 99.8% 8 0 3 30 ms 56 ms 3 $0.30 6% canary: " + markup,
		"Worker gpu-7 is slow: " + markup, "Registrar r2 is silent", "in all 42 40 model, 2 queue", "machine gpu-7 40 40 model", "trip 1.0 12.0 25.0",
		"12,000 in all, 1 slow, 11,999 serving; 1 of 12,000 shown", "gpu-7 gpu (own) d1 ranker/2 0.30× 1.2 ms 40 slow " + markup,
	} {
		if !strings.Contains(text, want) {
			t.Errorf("the page lacks %q: %s", want, text)
		}
	}
	if lines := regexp.MustCompile(`d="M[\d.,]+L[\d.,]+"`).FindAllString(dom, -1); len(lines) != 15 {
		t.Errorf("%d lines are drawn, want 15", len(lines))
	}
}

func TestPageJudgesEachModelByItsOwnRating(t *testing.T) {
	model := func(name string, rated, offered, inTime float64) telemetry.Model {
		rates := telemetry.VersionRates{OfferedQPS: offered, InTimeQPS: inTime, RefusedQPS: offered - inTime}
		recent := telemetry.RecentTraffic{OfferedQPS: offered, Queries: uint64(30 * offered), Missed: uint64(30 * (offered - inTime))}
		return telemetry.Model{Name: name, RatedQPS: rated, Versions: []telemetry.ModelVersion{{Version: "1", Weight: 1, Goal: 1, RatedQPS: rated, VersionRates: rates, Recent: recent}}}
	}
	s := status(1)
	s.Models = []telemetry.Model{model("ranker", 20_000, 10_000, 10_000), model("ads", 60, 100, 64)}
	telemetry.RankModels(s.Models)
	s.RatedQPS, s.Traffic = 20_060, telemetry.Sample{OfferedQPS: 10_100, InTimeQPS: 10_064, MissedQPS: map[string]float64{"overloaded": 36}}
	_, dom := render(t, func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(s) })
	for _, want := range []string{
		`"figure red">10,100 queries/s`, "ads/1 gets 100, and is rated for 60<", `"figure red">99.6% in time`, "ads/1 has 64% in time<", `"red">64%`,
	} {
		if !strings.Contains(dom, want) {
			t.Errorf("the page lacks %q", want)
		}
	}
}

func TestPageShowsTheWorstOfAThousandModelsAndKeepsTheirTextAsText(t *testing.T) {
	s := status(1)
	s.Models, s.Memory = nil, &telemetry.Memory{TotalGB: 4000, UsedGB: 3000}
	for i := range 1000 {
		v := telemetry.ModelVersion{Version: "1", Weight: 1, Serving: 2, Copies: &telemetry.Copies{MemoryGB: 1.5, Held: 2, Zones: []string{"a", "b"}}}
		s.Models = append(s.Models, telemetry.Model{Name: fmt.Sprint("model-", i), Versions: []telemetry.ModelVersion{v}})
	}
	worst := s.Models[999].Versions[0].Copies
	worst.Failed, worst.Failure = 1, "gpu-7: "+markup
	telemetry.RankModels(s.Models)
	text, dom := render(t, func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(s) })
	for _, want := range []string{
		"1,000 in all, 1 in trouble; 50 shown", "3,000 of 4,000 GB", "notes model-999/1 ", "1 failed a b 1.5", "failed on gpu-7: " + markup, "model-48/1",
	} {
		if !strings.Contains(text, want) {
			t.Errorf("the page lacks %q: %.3000s", want, text)
		}
	}
	if strings.Contains(text, "model-49/1") || strings.Contains(dom, "<img") {
		t.Error("the page has over 50 models, or a failure's markup")
	}
}

func TestPageShowsTheForecastAndTheFloors(t *testing.T) {
	s, from := status(1), time.Date(2030, 11, 29, 14, 0, 0, 0, time.UTC)
	s.Forecast = &telemetry.Forecast{QPS: 4200, LeadSeconds: 64, Headroom: 0.031, PeriodSeconds: 360, Basis: "season"}
	s.Floors = []telemetry.Floor{{Floor: schedule.Floor{Name: "sale", QPS: 9000, From: from, Until: from.Add(time.Hour), EverySeconds: 86400}}}
	for i := range s.History {
		s.History[i].ForecastQPS, s.History[i].DemandQPS = 4200, 4330
	}
	text, dom := render(t, func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(s) })
	for _, want := range []string{
		"4,200 queries/s within 64 s, plus 3.1% for its error; by what repeats (every 6 min)", "sale 9,000 2030-11-29T14:00:00Z 2030-11-29T15:00:00Z 24 h",
	} {
		if !strings.Contains(text, want) {
			t.Errorf("the page lacks %q: %s", want, text)
		}
	}
	if !strings.Contains(dom, `aria-label="offered, forecast, demand"`) || strings.Contains(dom, `id="forecast" hidden`) {
		t.Errorf("the forecast isn't charted: %s", dom)
	}
}

func TestPageSaysWhenItIsStale(t *testing.T) {
	var polls atomic.Uint64
	text, _ := render(t, func(w http.ResponseWriter, _ *http.Request) {
		if polls.Add(1) > 1 {
			http.Error(w, `{"error": "no leader"}`, http.StatusServiceUnavailable)
			return
		}
		_ = json.NewEncoder(w).Encode(status(7))
	})
	if !strings.Contains(text, "Not live: no leader") || !strings.Contains(text, "version 7") {
		t.Errorf("want the last figures under a warning, got: %s", text)
	}
}
