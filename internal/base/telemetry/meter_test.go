package telemetry

import (
	"fmt"
	"math"
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
)

// steady is a summary of 1,000 queries a second: 90% in time at 20 ms, 2% late at 80 ms and 8% overloaded.
func steady(span time.Duration) *config.Summary {
	n := uint64(span / time.Millisecond)
	s := &config.Summary{
		Version: 7, Span: span, Late: n * 2 / 100, Offered: []config.Offered{{Queries: n}},
		Latency: make([]uint32, config.LatencyBucket(80*time.Millisecond)+1),
		Types: []config.Usage{
			{Type: "big", Machines: 1, Speed: 1, Products: 3 * n},
			{Type: "small", Machines: 10, Speed: 0.8, Throttled: 2, Products: n},
		},
	}
	s.Outcomes[wire.Predicted], s.Outcomes[wire.Overloaded] = n*92/100, n*8/100
	s.Latency[config.LatencyBucket(20*time.Millisecond)] = uint32(n * 90 / 100)
	s.Latency[config.LatencyBucket(80*time.Millisecond)] = uint32(s.Late)
	return s
}

func TestSamplesAreSteadyWhateverTheSummariesPace(t *testing.T) {
	m := NewMeter(func() Limits { return Limits{RatedQPS: 5} })
	now := time.Duration(0)
	for range 6000 {
		now += 100 * time.Millisecond
		for name, span := range map[string]time.Duration{"a": 300 * time.Millisecond, "b": 700 * time.Millisecond} {
			if now%span == 0 {
				m.Observe(now, name, steady(span))
			}
		}
	}
	history := m.History(now)
	if len(history) < 200 || len(history) > historyLen {
		t.Fatalf("%d samples", len(history))
	}
	for _, s := range history {
		got := fmt.Sprintf("%.0f %.0f %.0f %.0f %v %v %v",
			s.OfferedQPS, s.InTimeQPS, s.MissedQPS["late"], s.MissedQPS["overloaded"], s.P50, s.P99, s.RatedQPS)
		if want := "2000 1800 40 160 21 84 5"; got != want {
			t.Fatalf("sample %q, want %q", got, want)
		}
	}
	if w := m.Work()["small"]; w.Serving != 20 || w.Throttled != 4 || math.Abs(w.Share-0.25)+math.Abs(w.Speed-0.8) > 1e-9 {
		t.Errorf("work: %+v", w)
	}
	if c := m.Cell("a"); !c.Reporting || c.Machines != 11 || c.Version != 7 {
		t.Errorf("cell: %+v", c)
	}

	m.Advance(now + 3*time.Second)
	if m.Cell("a").Reporting || m.Work()["small"].Serving > 0 || m.Totals().Offered != 2000*300+857*700 {
		t.Errorf("after silence: %+v, %+v, %d offered", m.Cell("a"), m.Work()["small"], m.Totals().Offered)
	}
}
