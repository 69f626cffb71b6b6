package controller

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"larkspur/internal/control/plan"
	"larkspur/internal/control/pool"
	"larkspur/internal/control/reserve"
)

// workloadSetting names the declared workload among the settings that an edit can set.
const workloadSetting = "declared workload"

// Declaration is an operator's change to the declared workload. Fields that are unset leave things as they are.
type Declaration struct {
	// Path and Jitter set the expected delay, which the pool is planned for even while less is measured.
	Path   *time.Duration `json:"path,omitempty"`
	Jitter *time.Duration `json:"jitter,omitempty"`
	// AcceptMix declares the mix that the rating now assumes. Machines that only the old one needed are released.
	AcceptMix bool `json:"accept_mix,omitempty"`
}

// declare writes a declaration, which may be nil, into a draft. The plan follows it at once.
func declare(d *draft, s *pool.Settings, e *Declaration) error {
	if e == nil {
		return nil
	}
	if *e == (Declaration{}) {
		return errors.New("it declares neither a delay nor a mix")
	}
	s.Separate()
	declared, planned := s.Declared, *s.Planned
	if e.AcceptMix {
		declared.Classes, planned.Classes = s.Workload.Classes, s.Workload.Classes
		d.note("declared mix set to %.0f products a query, with deadlines from %v", declared.MeanSize(), declared.ShortestDeadline())
	}
	if e.Path != nil || e.Jitter != nil {
		delay := &declared.Delay
		delay.Path, delay.Jitter = *cmp.Or(e.Path, &delay.Path), *cmp.Or(e.Jitter, &delay.Jitter)
		planned.Delay = delay.AtLeast(s.Workload.Delay)
		path, jitter := delay.Milliseconds()
		d.note("expected delay set to %g ms a query, with %g ms of jitter", path, jitter)
	}
	s.SetPlanned(planned)
	return plan.CheckDelay(s.Lasting(), declared)
}

// InTimeTarget returns the share of queries in time that the reserve aims for.
func (s *Settings) InTimeTarget() float64 { return s.asPool().InTimeTarget() }

// ReserveState returns the default model's reserve.
func (s *Settings) ReserveState() reserve.State { return s.asPool().ReserveState() }

// setInTime writes an operator's target into a draft. What was found for the old one no longer holds.
func setInTime(d *draft, share float64) error {
	if !(share >= reserve.MinInTime && share <= reserve.MaxInTime) {
		return fmt.Errorf("the share in time to aim for must be from %v to %v, not %v", reserve.MinInTime, reserve.MaxInTime, share)
	}
	s := d.editSettings()
	if state := s.ReserveState(); state.Phase == reserve.Futile {
		state.Phase, state.Incurable = reserve.Holding, 0
		s.Reserve = &state
	}
	s.InTime = share
	d.note("the target set to %.6g%% in time", 100*share)
	return nil
}
