package scenario

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

// shop has every key for bytes, zones and models.
const shop = `name: shop
catalog: market
budget_usd_per_hour: 50
demand_qps: 1000
request_bytes: 4096
clients: {count: 20, zipf: 0.8}
client_zones: {a: 2, b: 1, c: 1}
models:
  count: 4
  zipf: 1
  memory_gb: [4, 0.5]
  load: {fixed: 2s, per_gb: 1s, slows_calls_by: 1.2}
  refresh_every: 2m
  min_zones: 2
classes:
  - {name: ranking, share: 9, deadline: 60ms, sizes: [[100, 1]], least_scored: 0.3}
  - {name: checkout, share: 1, deadline: 60ms, sizes: [[20, 1]]}
load: [{at: 0s, qps: 1000}, {at: 200s, qps: 1000}]
events:
  - {at: 10s, client_zones: {a: 0.3, b: 0.5, c: 0.2, over: 20s}}
  - {at: 40s, lose_zone: {zone: b, silent: true, for: 60s}}
  - {at: 50s, swap_shares: {models: [1, 4], over: 10s}}
  - {at: 60s, flood: {model: 3, qps: 10, deadline: 60ms, sizes: [[5, 1]], for: 5s}}
`

func near(t *testing.T, what string, got []float64, want ...float64) {
	t.Helper()
	if !slices.EqualFunc(got, want, func(a, b float64) bool { return math.Abs(a-b) < 1e-9 }) {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

func TestKeysForBytesZonesAndModels(t *testing.T) {
	s := mustRead(t, shop)
	survivesJSON(t, s)
	equal(t, "models", s.Models, &Models{Population{4, 1}, []float64{4, 0.5}, 2, Loading{2 * time.Second, time.Second, 1.2}, 2 * time.Minute})
	equal(t, "bytes", []float64{s.Catalog.QueryBytes(10), s.Actual.QueryBytes(0), s.Catalog.Types[0].MemoryGB}, []float64{4096 + 10*4*32, 4096, 16})
	ranking, checkout := &s.Workload.Classes[0], &s.Workload.Classes[1]
	equal(t, "least scored", []int{ranking.LeastScored(10), ranking.LeastScored(11), ranking.LeastScored(1), checkout.LeastScored(20)}, []int{3, 4, 1, 20})
	equal(t, "flooded", s.ModelID(s.Floods()[0].Model).String(), "model-3/1")
	equal(t, "count at another scale", s.Scale(0.1).ModelCount(), 4)
}

func TestLoadMovesBetweenZones(t *testing.T) {
	s := mustRead(t, shop)
	for at, want := range map[time.Duration][]float64{
		0: {0.5, 0.25, 0.25}, 20: {0.4, 0.375, 0.225}, 39: {0.3, 0.5, 0.2}, 40: {0.6, 0, 0.4}, 100: {0.6, 0, 0.4}, 115: {0.45, 0.25, 0.3}, 130: {0.3, 0.5, 0.2},
	} {
		got := s.ZoneSharesAt(at * time.Second)
		near(t, fmt.Sprint("second ", int(at)), []float64{got["a"], got["b"], got["c"]}, want...)
	}
}

func TestModelsTradeTheirShares(t *testing.T) {
	s := mustRead(t, shop)
	for at, want := range map[time.Duration][]float64{50: {0.48, 0.24, 0.16, 0.12}, 55: {0.3, 0.24, 0.16, 0.3}, 60: {0.12, 0.24, 0.16, 0.48}} {
		shares := s.FirstModelShares()
		s.Swaps()[0].Apply(shares, at*time.Second)
		near(t, fmt.Sprint("second ", int(at)), shares, want...)
	}
}

func TestRefreshesAreEvenlyStaggered(t *testing.T) {
	refreshes := slices.Collect(mustRead(t, shop).Refreshes())
	equal(t, "count", len(refreshes), 6)
	first := map[string]bool{}
	for i, r := range refreshes {
		equal(t, "time", r.At, time.Duration(i+1)*30*time.Second)
		equal(t, "turn", []string{r.Model, r.Version}, []string{refreshes[i%4].Model, fmt.Sprint("refresh-", i/4+1)})
		first[r.Model] = true
	}
	equal(t, "models", len(first), 4)
}

func TestEachZonesClientsSendEachTenantsShare(t *testing.T) {
	draw := rand.New(rand.NewPCG(1, 2))
	for range 50 {
		web := 0.01 + 0.98*draw.Float64()
		text := strings.NewReplacer(
			"count: 20, zipf: 0.8", fmt.Sprintf("count: %d, zipf: %f", 6+draw.IntN(30), 3*draw.Float64()),
			"{a: 2, b: 1, c: 1}", fmt.Sprintf("{a: %f, b: 0.1}", 5*draw.Float64()), "flood: {", "flood: {tenant: app, ",
		).Replace(shop) + fmt.Sprintf("tenants: [{name: web, traffic: %v}, {name: app, traffic: %v}]", web, 1-web)
		sent := map[string]float64{}
		for _, c := range mustRead(t, text).AllClients() {
			if c.Flood == NoFlood {
				sent[c.Tenant+" "+c.Zone] += c.Share
			}
		}
		for _, zone := range []string{"a", "b", "c"} {
			near(t, text, []float64{sent["web "+zone], sent["app "+zone]}, web, 1-web)
		}
	}
}

func TestMistakesInBytesZonesAndModels(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{"4096", "4KB", "s.yaml:5: request_bytes: must be a plain number"},
		{"4096", "-1", "s.yaml:5: request_bytes: can't be negative"},
		{"b: 1, c: 1}", "d: 1}", `s.yaml:7: client_zones: unknown key "d"; the keys here are a, b, c`},
		{"{a: 2, b: 1, c: 1}", "{a: 0}", "s.yaml:7: client_zones: needs a share above 0"},
		{"a: 2,", "a: ,", "s.yaml:7: client_zones.a: is empty"},
		{"for: 5s}", "for: 5s, clients: 2}", "the flood at 1m0s has 2 clients, and needs one in each of the 3 zones"},
		{"{a: 2, b: 1, c: 1}", "[a, b]", "s.yaml:7: client_zones: must be a set of keys"},
		{"client_zones: {a: 2, b: 1, c: 1}", "", "s.yaml:20: events[0].client_zones: callers have no zones"},
		{"count: 20", "count: 2", "s.yaml:7: client_zones: each zone needs a client"},
		{"catalog: market", "catalog: larkspur", "s.yaml:7: client_zones: needs a catalog whose types have zones"},
		{"min_zones: 2", "min_zones: 4", "models.min_zones: is 4, and the catalog has 3 zones"},
		{"count: 4", "count: 1001", "s.yaml:9: models.count: must be from 1 to 1000"},
		{"[4, 0.5]", "[4, 22]", "s.yaml:11: models.memory_gb[1]: no type of the catalog has room for a model of 22 GB"},
		{"[4, 0.5]", "4", "s.yaml:11: models.memory_gb: must be a list"},
		{"by: 1.2", "by: 0.2", "s.yaml:12: models.load.slows_calls_by: must be from 1"},
		{"every: 2m", "every: 0s", "s.yaml:13: models.refresh_every: must be from 400ms"},
		{"scored: 0.3", "scored: 30", "s.yaml:16: classes[0].least_scored: must be from 0 to 1"},
		{"zone: b", "zone: x", "s.yaml:21: events[1].lose_zone.zone: must be one of a, b, c"},
		{"[1, 4]", "[1, 5]", "s.yaml:22: events[2].swap_shares.models[1]: must be from 1 to 4"},
		{"[1, 4]", "[2, 2]", "s.yaml:22: events[2].swap_shares.models: names one model twice"},
		{"[1, 4]", "[1]", "s.yaml:22: events[2].swap_shares.models: must be a pair"},
		{"model: 3", "model: 0", "s.yaml:23: events[3].flood.model: must be from 1 to 4"},
		{"events:", "events:\n  - {at: 30s, lose_zone: {zone: b}}", "zone b is lost at 40s, when it has not returned"},
		{"events:", "events:\n  - {at: 9s, lose_zone: {zone: a}}\n  - {at: 9s, lose_zone: {zone: c, for: 9s}}", "no zone with callers is left"},
	} {
		if _, err := readText(t, strings.Replace(shop, c.old, c.new, 1)); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q: got %v, want %s", c.new, err, c.want)
		}
	}
}
