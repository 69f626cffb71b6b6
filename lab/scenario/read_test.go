package scenario

import (
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/input"
	"larkspur/internal/base/node"
	"larkspur/internal/control/plan"
)

const sample = `name: sample
catalog: larkspur
budget_usd_per_hour: 10
demand_qps: 1000
classes:
  - {name: a, share: 3, deadline: 60ms, sizes: [[200, 1], [100, 2], [200, 1]]}
  - {name: b, share: 1, deadline: 30ms, sizes: [[20, 1]]}
load:
  - {at: 0s, qps: 100}
  - {at: 10s, qps: 300}
  - {at: 10s, rated: 2}
  - {at: 1m, rated: 2}
events:
  - {at: 9s, reclaim: {type: small, share: 0.3, notice: 2m}}
  - {at: 1s, slow: {type: mid, share: 0.2, factor: 1.4, for: 5s}}
  - {at: 2s, kill: {role: worker, type: small, share: 0.05}}
  - {at: 2s, kill: {role: leader, count: 1, restart_after: 0s, disk: old}}
  - {at: 3s, pause: {role: registrar, count: 2, for: 1s}}
  - {at: 4s, partition: {role: dispatcher, count: 1, from: [worker, client], for: 2s}}
  - {at: 5s, restart: {role: dispatcher}}
  - {at: 6s, budget: {usd_per_hour: 4}}
  - {at: 7s, price: {type: accel, usd_per_hour: 0.6}}
  - {at: 8s, resend: {share: 0.01, after: 200ms, for: 3s}}
  - {at: 8s, classes: [{name: c, share: 1, deadline: 1s, sizes: [[5, 1]]}]}
  - {at: 9s, noise: {delay: 6ms}}
  - {at: 9s, noise: {type: mid, share: 0.5, stalls: [{every: 1s, for: 10ms}], for: 2s}}
`

func readText(t testing.TB, text string) (*Scenario, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "s.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Read(path)
}

func mustRead(t *testing.T, text string) *Scenario {
	t.Helper()
	s, err := readText(t, text)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func equal(t *testing.T, what string, got, want any) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Errorf("%s: got %+v, want %+v", what, got, want)
	}
}

func TestDefaultsAndShares(t *testing.T) {
	s := mustRead(t, sample)
	equal(t, "defaults", []any{s.Seed, s.Controllers, s.Dispatchers, s.Clients, s.Shoppers, s.Workload.GapCV, s.Actual},
		[]any{uint64(1), 3, 0, Population{8, 0}, Population{40_000_000, 1}, 1.0, s.Catalog})
	equal(t, "class", s.Workload.Classes[0], catalog.Class{
		Name: "a", Share: 0.75, Deadline: 60 * time.Millisecond, Sizes: []catalog.Size{{Products: 100, Weight: 0.5}, {Products: 200, Weight: 0.5}},
	})
	auto := mustRead(t, strings.Replace(sample, "demand_qps: 1000", "demand_qps: auto", 1))
	equal(t, "auto", []any{auto.AutoDemand, auto.DemandQPS}, []any{true, 100.0})
}

func TestEveryEvent(t *testing.T) {
	const s = time.Second
	equal(t, "events", mustRead(t, sample).Events, []Event{
		{At: 1 * s, Slow: &Slow{"mid", 0.2, 1.4, 5 * s}},
		{At: 2 * s, Kill: &Kill{Victims{Role: node.Worker, Type: "small", Share: 0.05}, nil, DiskKept}},
		{At: 2 * s, Kill: &Kill{Victims{Role: Leader, Count: 1}, new(time.Duration), DiskOld}},
		{At: 3 * s, Pause: &Pause{Victims{Role: node.Registrar, Count: 2}, s}},
		{At: 4 * s, Partition: &Partition{Victims{Role: node.Dispatcher, Count: 1}, []node.Role{node.Worker, node.Client}, 2 * s}},
		{At: 5 * s, Restart: &Restart{Role: node.Dispatcher}},
		{At: 6 * s, Budget: &Budget{4 * catalog.Dollar}},
		{At: 7 * s, Price: &Price{"accel", 600_000}},
		{At: 8 * s, Resend: &Resend{0.01, 200 * time.Millisecond, 3 * s}},
		{At: 8 * s, Classes: []catalog.Class{{Name: "c", Share: 1, Deadline: s, Sizes: []catalog.Size{{Products: 5, Weight: 1}}}}},
		{At: 9 * s, Reclaim: &Reclaim{"small", 0.3, 120 * s, 0}},
		{At: 9 * s, Noise: &Noise{Victims: Victims{Share: 1}, Delay: 6 * time.Millisecond}},
		{At: 9 * s, Noise: &Noise{Victims{Role: node.Worker, Type: "mid", Share: 0.5}, 0, []Stall{{s, 10 * time.Millisecond}}, new(2 * s)}},
	})
}

func TestLoadRampsAndSteps(t *testing.T) {
	load := mustRead(t, sample).Load
	for at, want := range map[time.Duration]float64{0: 100, 5 * time.Second: 200, 10 * time.Second: 1400, time.Hour: 1400} {
		equal(t, at.String(), load.At(at, 700), want)
	}
}

func TestScale(t *testing.T) {
	text := strings.Replace(sample, "demand_qps: 1000", "pool: {accel: 4, small: 35}\ndispatchers: 4", 1)
	whole := mustRead(t, text)
	s := whole.Scale(0.1)
	equal(t, "scaled", []any{s.Budget, s.Pool, s.Dispatchers, s.Load[1].QPS, s.Load[2].Rated, s.Events[6].Budget.Budget},
		[]any{catalog.Dollar, plan.Pool{"accel": 1, "small": 4}, 2, 30.0, 2.0, catalog.Money(400_000)})
	equal(t, "quotas", []int{s.Catalog.Types[0].MaxCount, s.Catalog.Types[1].MaxCount, s.Actual.Types[2].MaxCount}, []int{40, 0, 300})
	equal(t, "not scaled", []int{s.Clients.Count, s.Events[3].Pause.Count}, []int{8, 2})
	again := mustRead(t, text)
	again.Origin = whole.Origin
	equal(t, "the original", whole, again)
}

func TestActualCatalogChangesOnlyBehaviour(t *testing.T) {
	path := filepath.Join(t.TempDir(), "actual.yaml")
	if err := os.WriteFile(path, []byte("name: x\ntypes: [{name: small, usd_per_hour: 9, curve: [[1000, 99]]}]"), 0o600); err != nil {
		t.Fatal(err)
	}
	s := mustRead(t, sample+"actual_catalog: "+path)
	want := s.Catalog.Types[2]
	want.Curve, want.NoiseCV, want.SpeedSpread, want.Burst = catalog.Curve{{Products: 1000, Time: 99 * time.Millisecond}}, 0, 0, nil
	equal(t, "actual", s.Actual.Types, []catalog.Type{s.Catalog.Types[0], s.Catalog.Types[1], want})
	equal(t, "believed", s.Catalog.Types[2].SustainedShare(), 0.8)
}

func TestMistakesNameTheirPlaceAndCause(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{"demand_qps", "demand", `s.yaml:4: unknown key "demand"`},
		{"catalog: larkspur", "catalog: none.yaml", "s.yaml:2: catalog: can't read"},
		{"hour: 10", "hour: 0.05", "s.yaml:3: budget_usd_per_hour: a budget of $0.05 an hour buys nothing"},
		{"30ms", "2ms", "s.yaml:7: classes[1].deadline: no type can meet a deadline of 2ms"},
		{"[[20, 1]]", "[[20, 0]]", "s.yaml:7: classes[1].sizes: every weight is 0"},
		{"[[20, 1]]", "[[10001, 1]]", "s.yaml:7: classes[1].sizes[0][0]: must be from 1 to 10000"},
		{"[[20, 1]]", "sizes.csv", "s.yaml:7: classes[1].sizes: can't read"},
		{"load:", "pool: {small: 1}\nload:", "s.yaml:8: pool: a fixed pool can't go with demand_qps"},
		{"demand_qps: 1000", "pool: {accel: 20}", "s.yaml:4: pool: the pool costs $10.52 an hour, which is over the budget"},
		{"demand_qps: 1000", "pool: {gpu: 2}", `s.yaml:4: pool: unknown key "gpu"`},
		{"qps: 300", "qps: 300, rated: 1", "s.yaml:10: load[1]: needs exactly one of qps, rated"},
		{"at: 1m", "at: 9s", "s.yaml:12: load[3].at: times can't go back"},
		{"at: 9s", "at: 9m", "s.yaml:14: events[0].at: 9m0s is after the last load point"},
		{"type: mid", "type: medium", "s.yaml:15: events[1].slow.type: must be one of accel, mid, small"},
		{"share: 0.3", "share: 30", "s.yaml:14: events[0].reclaim.share: must be from"},
		{"count: 2, ", "", "s.yaml:18: events[4].pause: needs exactly one of count, share"},
		{"role: leader", "role: leader, type: mid", "s.yaml:17: events[3].kill.type: only workers have a type"},
		{"delay: 6ms", "role: worker", "s.yaml:25: events[11].noise: needs delay, stalls or both"},
		{"every: 1s", "every: 0s", "s.yaml:26: events[12].noise.stalls[0].every: must be from 1ms"},
		{"restart:", "reboot:", `s.yaml:20: events[6]: unknown key "reboot"`},
	} {
		if _, err := readText(t, strings.Replace(sample, c.old, c.new, 1)); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q: got %v, want %s", c.new, err, c.want)
		}
	}
}

func TestABudgetScaledToNothingNamesItsLine(t *testing.T) {
	if _, err := mustRead(t, sample).Scale(0.001).Plan(""); err == nil || !strings.Contains(err.Error(), "s.yaml:3: budget_usd_per_hour") {
		t.Errorf("got %v", err)
	}
}

func survivesJSON(t *testing.T, s *Scenario) {
	t.Helper()
	b, err := json.Marshal(s)
	back := new(Scenario)
	if err != nil || json.Unmarshal(b, back) != nil || !reflect.DeepEqual(s, back) {
		t.Errorf("%s changed on a trip through JSON: %v", s.Name, err)
	}
}

func TestBuiltinScenarios(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, name := range input.Builtins("scenarios") {
		s, err := Read(name)
		if err != nil {
			t.Fatal(err)
		}
		survivesJSON(t, s)
	}
}

func FuzzRead(f *testing.F) {
	f.Add(sample)
	f.Add(strings.Replace(sample, "demand_qps: 1000", "pool: {small: 3}\nclients: {count: 2}\nseed: 7", 1))
	f.Add(shop)
	f.Fuzz(func(t *testing.T, text string) {
		if strings.Contains(text, "/") {
			t.Skip("a path could name any file on this machine")
		}
		s := new(Scenario)
		if err := input.ReadYAML(input.Bytes("s.yaml", []byte(text)), func(v input.Value) { s.read(v, true) }); err == nil {
			survivesJSON(t, s.Scale(0.5))
			s.AllClients()
			s.GeneratorZones(20)
		} else if !strings.HasPrefix(err.Error(), "s.yaml") {
			t.Errorf("the error doesn't name the file: %v", err)
		}
	})
}
