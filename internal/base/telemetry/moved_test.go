package telemetry

import (
	"testing"
	"time"

	"larkspur/internal/base/config"
)

func TestAMachineThatHasJustMovedIsCountedOnce(t *testing.T) {
	m := NewMeter(func() Limits { return Limits{} })
	arrival := &config.Summary{
		Types:    []config.Usage{{Type: "cpu", Machines: 1, Speed: 1}},
		Machines: []config.Machine{{Name: "w", Type: "cpu", State: config.Serving}},
	}
	for i, dispatcher := range []string{"a", "b", "a"} {
		m.Observe(time.Duration(i)*time.Millisecond, dispatcher, arrival)
		if m.Work()["cpu"].Serving != 1 {
			t.Errorf("after %d moves, %d machines serve", i, m.Work()["cpu"].Serving)
		}
	}
}

func TestAMachineCountsWhileItIsBetweenTwoDispatchersReports(t *testing.T) {
	arrival := &config.Summary{
		Types:    []config.Usage{{Type: "cpu", Machines: 1, Speed: 1}},
		Machines: []config.Machine{{Name: "w", Type: "cpu", State: config.Serving}},
	}
	departure := &config.Summary{Machines: []config.Machine{{Name: "w", Type: "cpu", State: config.Gone}}}
	m := NewMeter(func() Limits { return Limits{} })
	for i, step := range []struct {
		ms         time.Duration
		dispatcher string
		summary    *config.Summary
		serving    int
	}{{0, "a", arrival, 1}, {250, "a", departure, 1}, {490, "b", arrival, 1}, {740, "b", departure, 1}, {1300, "b", &config.Summary{}, 0}} {
		m.Observe(step.ms*time.Millisecond, step.dispatcher, step.summary)
		if got := m.Work()["cpu"].Serving; got != step.serving {
			t.Errorf("after report %d, %d machines serve", i, got)
		}
	}
}

func TestALateReportFromItsOldDispatcherLeavesAMachineWithTheNew(t *testing.T) {
	m, usage := NewMeter(func() Limits { return Limits{} }), []config.Usage{{Type: "cpu", Machines: 1, Speed: 1}}
	serving, gone := config.Machine{Name: "w", Type: "cpu", State: config.Serving}, config.Machine{Name: "w", Type: "cpu", State: config.Gone}
	m.Observe(0, "a", &config.Summary{Types: usage, Machines: []config.Machine{serving}})
	m.Observe(0, "b", &config.Summary{Types: usage, Machines: []config.Machine{serving}})
	m.Observe(0, "a", &config.Summary{Machines: []config.Machine{serving, gone}})
	m.Observe(0, "b", &config.Summary{Types: usage})
	if w := m.Workers(nil, WorkerFilter{}).Workers[0]; m.Work()["cpu"].Serving != 1 || w.Dispatcher != "b" || w.State != config.WorkerServing {
		t.Errorf("%d machines serve, and the worker is %+v", m.Work()["cpu"].Serving, w)
	}
}
