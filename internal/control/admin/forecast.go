package admin

import (
	"slices"

	"larkspur/internal/base/schedule"
	"larkspur/internal/base/telemetry"
)

// forecast returns nil unless the demand follows the load, and the leader has seen enough of it.
func (s *Service) forecast() *telemetry.Forecast {
	f, ok := s.Forecast()
	if !ok {
		return nil
	}
	return &telemetry.Forecast{
		QPS: f.Load, LeadSeconds: f.Lead.Seconds(), Headroom: f.Headroom, PeriodSeconds: f.Period.Seconds(), Basis: string(f.Basis),
	}
}

// floors lists those that aren't over, each at its next time, the soonest first.
func (s *Service) floors() []telemetry.Floor {
	floors := []telemetry.Floor{}
	add := func(model string, list schedule.Floors) {
		for _, f := range list {
			if f, ok := f.Next(s.Time()); ok {
				floors = append(floors, telemetry.Floor{Floor: f, Model: model})
			}
		}
	}
	add("", s.Config().Settings.Floors)
	for _, m := range s.Config().Settings.Models {
		if m.Traffic != nil {
			add(m.Name, m.Traffic.Floors)
		}
	}
	for _, p := range s.Config().Settings.Pipelines {
		add(p.Name, p.Traffic.Floors)
	}
	slices.SortStableFunc(floors, func(a, b telemetry.Floor) int { return a.From.Compare(b.From) })
	return floors
}

// limits returns what a sample of the traffic is shown against.
func (s *Service) limits() telemetry.Limits {
	limits := brief(s.Config().Version).Limits
	if f := s.forecast(); f != nil {
		limits.DemandQPS, limits.ForecastQPS = s.Config().Settings.DemandQPS, f.QPS
	}
	return limits
}
