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
		if m.Work("cpu").Serving != 1 {
			t.Errorf("after %d moves, %d machines serve", i, m.Work("cpu").Serving)
		}
	}
}
