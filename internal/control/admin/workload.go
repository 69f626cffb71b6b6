package admin

import (
	"fmt"
	"math"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/telemetry"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/store"
)

// Declaration changes the declared workload. Fields that are unset leave things as they are.
type Declaration struct {
	// DelayMS and JitterMS set the expected delay, as in telemetry.Workload.
	DelayMS  *float64 `json:"delay_ms,omitempty"`
	JitterMS *float64 `json:"jitter_ms,omitempty"`
	// AcceptMix declares the measured mix, so that machines which only the old one needed are released.
	AcceptMix bool `json:"accept_mix,omitempty"`
}

// edit puts a declaration, which may be nil, in the controller's units.
func (d *Declaration) edit(e *edits.Edit) error {
	if d == nil {
		return nil
	}
	var err error
	duration := func(ms *float64) *time.Duration {
		if ms == nil {
			return nil
		}
		if most := float64(catalog.MaxDelay.Milliseconds()); *ms < 0 || *ms > most {
			err = fmt.Errorf("a delay or a jitter must be from 0 to %.0f ms, not %v", most, *ms)
		}
		return new(time.Duration(math.Round(*ms * float64(time.Millisecond))))
	}
	e.Workload = &edits.Declaration{Path: duration(d.DelayMS), Jitter: duration(d.JitterMS), AcceptMix: d.AcceptMix}
	return err
}

func workloads(s *store.Settings) telemetry.Workloads {
	return telemetry.Workloads{
		Declared: telemetry.SumUp(s.DeclaredWorkload()), Rated: telemetry.SumUp(&s.Workload), Planned: telemetry.SumUp(s.PlannedWorkload()),
	}
}
