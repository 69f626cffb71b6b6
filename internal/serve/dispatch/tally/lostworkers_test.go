package tally

import (
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/telemetry"
)

func TestANewLeaderLearnsWhichOfTheOperatorsWorkersAreLost(t *testing.T) {
	const now = time.Hour
	var lost lostWorkers
	lost.note(now-config.RememberLost, &config.Machine{Name: "long-ago", Own: true, Lost: true})
	for _, name := range []string{"crashed", "back", "moved"} {
		lost.note(now, &config.Machine{Name: name, Own: true, Lost: true})
	}
	lost.note(now, &config.Machine{Name: "rented", Lost: true})
	lost.note(now, &config.Machine{Name: "back", Own: true, State: config.Serving})

	meter := telemetry.NewMeter(func() telemetry.Limits { return telemetry.Limits{} })
	meter.Observe(0, "b", &config.Summary{Workers: []config.WorkerReport{{Name: "moved", Own: true, State: config.WorkerServing}}})
	first := config.Summary{Full: true}
	lost.describe(now, &first)
	meter.Observe(0, "a", &first)
	var named []string
	for _, w := range meter.Workers(nil, telemetry.WorkerFilter{}).Workers {
		if w.Lost {
			named = append(named, w.Name)
		}
	}
	if !slices.Equal(named, []string{"crashed"}) {
		t.Errorf("the leader calls %q lost", named)
	}
}
