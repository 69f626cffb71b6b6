package telemetry

import (
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/config"
)

func TestWorkersThatTheirDispatcherNeverDescribesAreListed(t *testing.T) {
	m := NewMeter(noLimits)
	for _, state := range []config.MachineState{config.Serving, config.Silent, config.Gone} {
		m.Observe(time.Hour, "a", &config.Summary{Machines: []config.Machine{{Name: "own", Own: true, State: state}}})
		if got := listed(m.Workers(nil, WorkerFilter{})); !slices.Equal(got, []string{"own " + string(state) + " a"}) {
			t.Errorf("a %s machine is listed as %q", state, got)
		}
	}
}
