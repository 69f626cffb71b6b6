package sim_test

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/check"
	"larkspur/lab/long"
	"larkspur/lab/play"
	"larkspur/lab/record"
	"larkspur/lab/report"
	"larkspur/lab/scenario"
	"larkspur/lab/sim"
)

func runShop(t *testing.T, s *scenario.Scenario, scoreEvery int) (*sim.Result, error) {
	t.Helper()
	played := play.Options{Scenario: s, Policy: "pack", Dispatchers: s.Dispatchers, Folder: t.TempDir()}
	// These tests use the Go client, even where the scenario is planned for a stock protocol. stock_test.go has stock callers.
	return sim.Run(t.Context(), sim.Options{MaxKeys: fewKeys, Options: played, ScoreEvery: scoreEvery, Threads: 1, GoClients: true})
}

func playShop(t *testing.T, s *scenario.Scenario, scoreEvery int) (*sim.Result, *report.Result) {
	t.Helper()
	result, err := runShop(t, s, scoreEvery)
	if err != nil {
		t.Fatal(err)
	}
	r := report.New(result.Run, result.Tally, result.Facts)
	if !r.Valid {
		t.Fatal(r.Err())
	}
	return result, r
}

func isSafe(r *report.Result) bool {
	return !slices.ContainsFunc(r.Violations, func(v check.Violation) bool { return v.Promise != 2 })
}

// Every machine is in zone a, so the queries of the other zones' callers cross once, and no others do.
func TestBytesBetweenZonesAreCountedWithOrWithoutRealRows(t *testing.T) {
	t.Parallel()
	for _, scoreEvery := range []int{1, 1000} {
		s := readScaled(t, "testdata/shop/zones.yaml", 1)
		s.Events, s.Load[1].At, s.Pool, s.DemandQPS, s.Dispatchers = nil, 10*time.Second, map[string]int{"box/a": 6}, 0, 1
		_, r := playShop(t, s, scoreEvery)
		// Headers, pings, reservations and Raft add a little to the half.
		if r.CrossZoneShare < 0.5 || r.CrossZoneShare > 0.56 {
			t.Errorf("with one query in %d real, the share is %v", scoreEvery, r.CrossZoneShare)
		}
		r.CountCores(1)
		const queryBytes = 2000 + 100*(4+4*16+4)
		traffic := *r.USDPerBillionAllIn - *r.USDPerBillion - 1e9*0.0425/3600/500
		if want := 1e9 * r.CrossZoneShare * queryBytes / (1 << 30) * 0.02; math.Abs(traffic/want-1) > 0.03 {
			t.Errorf("the traffic costs $%.0f a billion, want $%.0f", traffic, want)
		}
	}
}

func TestALostZoneTakesItsMachinesForGood(t *testing.T) {
	for _, silent := range []bool{false, true} {
		t.Run(fmt.Sprint("silent=", silent), func(t *testing.T) {
			t.Parallel()
			s := readScaled(t, "testdata/shop/zones.yaml", 1)
			s.Pool, s.DemandQPS = map[string]int{"box/a": 3, "box/b": 3, "box/c": 3}, 0
			s.Events[2].LoseZone.Silent = silent
			result, r := playShop(t, s, 1)
			if !isSafe(r) || r.LostWithZone == 0 {
				t.Errorf("%d queries went with the zone: %v", r.LostWithZone, r.Violations)
			}
			back := map[node.Role]bool{}
			for _, f := range result.Facts.Faults {
				back[f.Role] = f.Until != node.Never
				if f.Zone != "b" || f.At != 10*time.Second || (f.Kind == record.Partition) != silent || f.Role == node.Worker && len(f.Nodes) != 3 {
					t.Errorf("got %+v", f)
				}
			}
			if len(back) != 4 || back[node.Worker] || !back[node.Dispatcher] || !back[node.Controller] || !back[node.Registrar] {
				t.Errorf("these came back: %v", back)
			}
			launched := 0
			for _, m := range result.Facts.Ledger {
				if m.Type == "box/b" && m.Rented > 10*time.Second && m.Rented < 25*time.Second {
					launched++
					if m.Booted != node.Never {
						t.Errorf("%+v came up", m)
					}
				}
			}
			if launched == 0 {
				t.Error("the fixed pool's replacements were not billed")
			}
		})
	}
}

func TestSeveralModelsAreRefreshedAndRecorded(t *testing.T) {
	long.Test(t)
	t.Parallel()
	result, r := playShop(t, readScaled(t, "testdata/shop/models.yaml", 1), 1)
	if r.Err() != nil || len(r.Models) != 3 || r.LowestModelShare < 0.99 || len(result.ScoredBy) != 6 {
		t.Errorf("%+v, scored by %v: %v", r.Models, result.ScoredBy, r.Violations)
	}
	if r.Rollouts != 3 || r.UnfinishedRollouts != 0 || *r.SlowestRollout < 2 || *r.SlowestRollout > 5 {
		t.Errorf("%d rollouts, of which %d went on, and the slowest took %v s on machines that boot in 2", r.Rollouts, r.UnfinishedRollouts, *r.SlowestRollout)
	}
	var file bytes.Buffer
	if err := result.WriteRecord(&file); err != nil {
		t.Fatal(err)
	}
	reader, err := record.NewReader(&file)
	if err != nil {
		t.Fatal(err)
	}
	tally := check.NewTally(reader.Run)
	facts, err := reader.Read(tally)
	if err != nil {
		t.Fatal(err)
	}
	again := report.New(reader.Run, tally, facts)
	if !slices.Equal(again.Models, r.Models) || *again.SlowestRollout != *r.SlowestRollout || again.CrossZoneShare != r.CrossZoneShare {
		t.Errorf("the record gives %+v, and the run gave %+v", again.Models, r.Models)
	}
}

func TestModelsThatTheClusterCannotHoldAreAnError(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for want, change := range map[string]func(*scenario.Scenario){
		"needs demand_qps":     func(s *scenario.Scenario) { s.DemandQPS = 0 },
		"is rated for no load": func(s *scenario.Scenario) { s.Budget /= 15 },
	} {
		s := readScaled(t, "testdata/shop/models.yaml", 1)
		change(s)
		if _, err := runShop(t, s, 1); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

// A zone is lost while other nodes fail, and IDs are sent twice. Promise 2 can't hold yet, since launches go on in the zone.
func TestALostZoneAmongOtherFaultsIsSafe(t *testing.T) {
	long.Test(t)
	catalog, err := filepath.Abs("testdata/shop/catalog.yaml")
	if err != nil {
		t.Fatal(err)
	}
	eachSeed(t, func(t *testing.T, seed uint64) {
		draw := rand.New(rand.NewPCG(seed, 0))
		pick := func(choices ...string) string { return choices[draw.IntN(len(choices))] }
		text := fmt.Sprintf(`name: random
catalog: %s
seed: %d
budget_usd_per_hour: 4
demand_qps: 1500
dispatchers: %s
controllers: %s
clients: {count: 9, zipf: 1}
client_zones: {a: 3, b: 2, c: 1}
models: {count: %s, refresh_every: 40s}
classes: [{name: q, share: 1, deadline: %s, sizes: [[50, 1], [300, 1]]}]
load: [{at: 0s, qps: 600}, {at: 60s, qps: 600}]
events:
  - {at: 0s, resend: {share: 0.05, after: %s, for: 60s}}
  - {at: %ds, lose_zone: {zone: %s, silent: %s, for: %ds}}
`, catalog, seed, pick("3", "4", "6"), pick("3", "5"), pick("1", "1", "2"), pick("60ms", "500ms"), pick("20ms", "1s", "9s"),
			5+draw.IntN(15), pick("a", "b", "c"), pick("true", "false"), 1+draw.IntN(25))
		for range draw.IntN(3) {
			text += fmt.Sprintf("  - {at: %dms, %s: %ds, role: %s, count: 1}}\n", draw.IntN(40_000), pick("kill: {restart_after", "pause: {for", "partition: {for"),
				1+draw.IntN(10), pick("worker", "dispatcher", "registrar", "controller", "cloud"))
		}
		if r, _ := playText(t, text, 1); !isSafe(r) {
			t.Error(r.Violations)
		}
	})
}

func TestAFixedDemandFollowsTheModelsSharesWithinABoot(t *testing.T) {
	long.Test(t)
	t.Parallel()
	s := readScaled(t, "testdata/shop/models.yaml", 1)
	s.Models.Zipf, s.Models.RefreshEvery, s.Events = 2, 0, s.Events[:1]
	s.Load = scenario.Load{{QPS: 1400}, {At: time.Minute, QPS: 1400}}
	_, r := playShop(t, s, 200)
	const measured = 3 * time.Second
	followed := s.Events[0].At + s.Events[0].SwapShares.Over + measured + s.Catalog.Types[0].Boot
	for _, v := range r.Violations {
		if v.Clause == check.ModelShare && v.At >= followed.Seconds() {
			t.Error(v)
		}
	}
	for _, m := range r.Models { // a model that kept its first machines would miss most of its load
		if m.InTimeShare < 0.9 {
			t.Errorf("over the run, %+v", m)
		}
	}
}
