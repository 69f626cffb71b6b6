package edits

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"larkspur/internal/control/plan"
	"larkspur/internal/control/pool"
	"larkspur/internal/control/reserve"
	"larkspur/internal/control/store"
)

// Declaration is an operator's change to the declared workload. Fields that are unset leave things as they are.
type Declaration struct {
	// Path and Jitter set the expected delay, which the pool is planned for even while less is measured.
	Path   *time.Duration `json:"path,omitempty"`
	Jitter *time.Duration `json:"jitter,omitempty"`
	// AcceptMix declares the mix that the rating now assumes. Machines that only the old one needed are released.
	AcceptMix bool `json:"accept_mix,omitempty"`
}

// Declare writes a declaration, which may be nil, into a draft. The plan follows it at once.
func Declare(d *store.Draft, s *pool.Settings, e *Declaration) error {
	if e == nil {
		return nil
	}
	if *e == (Declaration{}) {
		return errors.New("it declares neither a delay nor a mix")
	}
	if e.AcceptMix && s.Direct != nil {
		return errors.New("the measured mix has pipelines' calls in it, so it can't be declared: give the classes in a file")
	}
	s.Separate()
	declared, planned := s.Declared, *s.Planned
	if e.AcceptMix {
		declared.Classes, planned.Classes = s.Workload.Classes, s.Workload.Classes
		d.Note("declared mix set to %.0f products a query, with deadlines from %v", declared.MeanSize(), declared.ShortestDeadline())
	}
	if e.Path != nil || e.Jitter != nil {
		delay := &declared.Delay
		delay.Path, delay.Jitter = *cmp.Or(e.Path, &delay.Path), *cmp.Or(e.Jitter, &delay.Jitter)
		planned.Delay = delay.AtLeast(s.Workload.Delay)
		path, jitter := delay.Milliseconds()
		d.Note("expected delay set to %g ms a query, with %g ms of jitter", path, jitter)
	}
	s.SetPlanned(planned)
	return plan.CheckDelay(s.Lasting(), declared)
}

// setInTime writes an operator's target into a draft. What was found for the old one no longer holds.
func setInTime(d *store.Draft, share float64) error {
	if !(share >= reserve.MinInTime && share <= reserve.MaxInTime) {
		return fmt.Errorf("the share in time to aim for must be from %v to %v, not %v", reserve.MinInTime, reserve.MaxInTime, share)
	}
	s := d.EditSettings()
	if state := s.ReserveState(); state.Phase == reserve.Futile {
		state.Phase, state.Incurable = reserve.Holding, 0
		s.Reserve = &state
	}
	s.InTime = share
	d.Note("the target set to %.6g%% in time", 100*share)
	return nil
}

var errFloorNeedsAuto = errors.New("a floor needs a demand that follows the load: set the demand to auto first")

// editFloors writes an operator's change of the floors into a draft.
func (ed Editor) editFloors(d *store.Draft, s *store.Traffic, e *Edit) (err error) {
	if name := e.RemoveFloor; name != "" {
		if _, ok := s.Floors.Find(name); !ok {
			return fmt.Errorf("there is no floor %q", name)
		}
		s.Floors = s.Floors.Without(name)
		d.Note("floor %s removed", name)
	}
	if f := e.Floor; f != nil {
		if !s.Auto {
			return errFloorNeedsAuto
		}
		s.Floors, err = s.Floors.With(*f, ed.Time())
		d.Note("floor %s set to %.0f queries a second from %s", f.Name, f.QPS, f.From.UTC().Format(time.RFC3339))
	}
	return err
}
