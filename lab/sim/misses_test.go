package sim_test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/play"
	"larkspur/lab/report"
	"larkspur/lab/scenario"
	"larkspur/lab/sim"
)

// playTrouble plays 4 s of a small cluster's load with one event, and counts its misses in all and from 2 s on.
func playTrouble(t *testing.T, qps int, event string) (*report.Result, *sim.Result) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "trouble.yaml")
	text := fmt.Sprintf(`{name: trouble, catalog: %s, budget_usd_per_hour: 20, demand_qps: 3000, dispatchers: 2, clients: {count: 4, zipf: 1},
  classes: [{name: all, share: 1, deadline: 60ms, sizes: [[100, 1], [400, 1]]}], load: [{at: 0s, qps: %d}, {at: 4s, qps: %[2]d}], events: [%s]}`,
		must(filepath.Abs("../../catalogs/larkspur.yaml")), qps, event)
	must(0, os.WriteFile(path, []byte(text), 0o600))
	played := play.Options{Scenario: must(scenario.Read(path)), Policy: "pack", Dispatchers: 2}
	result := must(sim.Run(t.Context(), sim.Options{MaxKeys: fewKeys, Options: played, ScoreEvery: 50}))
	r := report.New(result.Run, result.Tally, result.Facts)
	r.CountMisses(result.Misses)
	r.CountWrites(result.Writes)
	must(0, r.CountFrom(2*time.Second))
	return r, result
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestEachMissIsChargedToWhatCausedIt(t *testing.T) {
	for _, c := range []struct {
		name, event string
		qps         int
		cause       string // of most misses
		byMachine   bool   // the worst machine is a victim
	}{
		{"an overload", "", 6000, "backlog", false},
		{"slow models", "{at: 1.9s, slow: {type: small, share: 0.8, factor: 5, for: 5s}}", 2200, "model", true},
		{"stalled workers", "{at: 0s, noise: {role: worker, share: 0.8, stalls: [{every: 500ms, for: 60ms}]}}", 2200, "trip", true},
		{"stalled registrars", "{at: 0s, noise: {role: registrar, share: 1, stalls: [{every: 200ms, for: 90ms}]}}", 1500, "id", false},
		{"lost workers", "{at: 2s, pause: {role: worker, share: 0.8, for: 5s}}", 2200, "machine_lost", true},
		{"a few stalled workers", "{at: 0s, noise: {role: worker, share: 0.3, stalls: [{every: 500ms, for: 40ms}]}}", 1500, "trip", true},
		{"a few lost workers", "{at: 2s, pause: {role: worker, share: 0.3, for: 5s}}", 1500, "machine_lost", true},
		{"a lost dispatcher", "{at: 2s, kill: {role: dispatcher, count: 1}}", 1500, "client_ended", false},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			r, result := playTrouble(t, c.qps, c.event)
			m := r.Misses
			if m.Total != r.Offered-r.InTime || r.From.Misses.Total != r.From.Offered-r.From.InTime {
				t.Errorf("causes are given for %d of %d misses, and from 2 s on for %d of %d",
					m.Total, r.Offered-r.InTime, r.From.Misses.Total, r.From.Offered-r.From.InTime)
			}
			// A fault that leaves too little capacity also makes the other queries wait, or be refused.
			direct := maps.Clone(m.Causes)
			if c.event != "" && c.qps > 1500 {
				maps.DeleteFunc(direct, func(cause string, _ uint64) bool { return cause == "backlog" || cause == "queue" })
			}
			t.Log(m.Causes)
			if 2*direct[c.cause] <= direct.Total() {
				t.Errorf("want most misses charged to %v, got %v", c.cause, m.Causes)
			}
			if c.byMachine && (len(m.Machines) == 0 || !slices.Contains(result.Facts.Faults[0].Nodes, m.Machines[0].Name)) {
				t.Errorf("the worst machines are %v, and the victims %v", m.Machines, result.Facts.Faults[0].Nodes)
			}
		})
	}
}

func TestHopsAddUpToTheLatencyAndEveryRoleWrites(t *testing.T) {
	r, _ := playTrouble(t, 2500, "")
	sum := 0.0
	for _, hop := range r.Misses.Hops {
		sum += hop.P50
	}
	if trip := r.Misses.Hops["trip"].P50; sum < 0.8*r.P50 || sum > 1.2*r.P50 || trip < 1 || trip > 1.6 {
		t.Errorf("the median latency is %v ms, and the hops are %v", r.P50, r.Misses.Hops)
	}
	for _, role := range []node.Role{node.Client, node.Dispatcher, node.Worker, node.Registrar, node.Controller} {
		if r.WritesPerQuery[role] <= 0 {
			t.Errorf("no writes are counted for the role %s", role)
		}
	}
}
