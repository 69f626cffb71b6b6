package flow_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"larkspur/lab/long"
	"larkspur/lab/play"
	"larkspur/lab/report"
	"larkspur/lab/scenario"
	"larkspur/lab/sim"
)

// Four slots, whose batches take up to 400 ms each and tend to end together.
const twoMachines = `name: two
types: [{name: big, usd_per_hour: 0.6, boot: 1s, slots: 2, curve: [[10, 60], [400, 400]], noise_cv: 0.01}]
`

const overloadScenario = `name: overload
catalog: two.yaml
budget_usd_per_hour: 1.2
dispatchers: 2
clients: {count: 4}
classes: %s
load: [{at: 0s, rated: 0.8}, {at: 2s, rated: 0.8}, {at: 2s, rated: %v}, {at: 13s, rated: %[2]v}, {at: 13s, rated: 0.8}, {at: 24s, rated: 0.8}]
`

func TestATinyPoolKeepsItsPromisesThroughAnOverload(t *testing.T) {
	long.Test(t)
	const (
		oneDeadline  = "[{name: a, share: 1, deadline: 1s, sizes: [[10, 3], [40, 1]]}]"
		twoDeadlines = "[{name: a, share: 0.6, deadline: 600ms, sizes: [[10, 1]]}, {name: b, share: 0.4, deadline: 2s, sizes: [[20, 1], [60, 1]]}]"
		seeds        = 25
	)
	for name, text := range map[string]string{
		"three times the rating": fmt.Sprintf(overloadScenario, oneDeadline, 3),
		"six times":              fmt.Sprintf(overloadScenario, oneDeadline, 6),
		"two deadlines":          fmt.Sprintf(overloadScenario, twoDeadlines, 3),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, missed := readScenario(t, text), uint64(0)
			for s.Seed = 1; s.Seed <= seeds; s.Seed++ {
				for _, g := range keepsPromises(t, s).Groups {
					if g.Name == "class a" || g.Name == "class b" {
						missed += g.Judged - g.JudgedInTime
					}
				}
			}
			// The first query after an overload looks like any other in it, so a few are refused whatever is done.
			if missed > seeds {
				t.Errorf("%d queries were missed below the rating in %d runs", missed, seeds)
			}
		})
	}
}

const stallScenario = `name: stalls
catalog: two.yaml
budget_usd_per_hour: 1.2
dispatchers: 2
classes: [{name: a, share: 1, deadline: 1s, sizes: [[10, 3], [40, 1]]}]
load: [{at: 0s, rated: 0.95}, {at: 60s, rated: 0.95}]
events:
  - {at: 3s, pause: {role: worker, share: 1, for: 900ms}}
  - {at: 6s, pause: {role: worker, share: 1, for: 900ms}}
  - {at: 9s, pause: {role: worker, share: 1, for: 1500ms}}
`

func TestATinyPoolStopsRefusingSoonAfterAStall(t *testing.T) {
	s := readScenario(t, stallScenario)
	for s.Seed = 1; s.Seed <= 8; s.Seed++ {
		keepsPromises(t, s)
	}
}

func keepsPromises(t *testing.T, s *scenario.Scenario) *report.Result {
	t.Helper()
	played, err := sim.Run(t.Context(), sim.Options{Options: play.Options{Scenario: s, Policy: "pack", Dispatchers: s.Dispatchers}, Threads: 1})
	if err != nil {
		t.Fatal(err)
	}
	r := report.New(played.Run, played.Tally, played.Facts)
	if err := r.Err(); err != nil {
		t.Errorf("seed %d: %v: %v", s.Seed, err, r.Violations)
	}
	return r
}

func readScenario(t *testing.T, text string) *scenario.Scenario {
	t.Helper()
	return readBeside(t, "two.yaml", twoMachines, text)
}

// readBeside reads a scenario from a folder that also holds its catalog.
func readBeside(t *testing.T, catalogFile, catalogText, text string) *scenario.Scenario {
	t.Helper()
	dir := t.TempDir()
	for name, content := range map[string]string{catalogFile: catalogText, "scenario.yaml": text} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	s, err := scenario.Read(filepath.Join(dir, "scenario.yaml"))
	if err != nil {
		t.Fatal(err)
	}
	return s
}
