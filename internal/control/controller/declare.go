package controller

import (
	"cmp"
	"errors"
	"time"

	"larkspur/internal/control/plan"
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
func declare(d *draft, s *Settings, e *Declaration) error {
	if e == nil {
		return nil
	}
	if *e == (Declaration{}) {
		return errors.New("it declares neither a delay nor a mix")
	}
	s.separate()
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
	s.setPlanned(planned)
	return plan.CheckDelay(s.lasting(), declared)
}
