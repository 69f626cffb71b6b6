package metrics

import (
	"larkspur/internal/base/catalog"
	"larkspur/internal/base/telemetry"
)

// wanted gives an autoscaler its targets. One that isn't known has no series, since an autoscaler then changes nothing.
func (out sink) wanted(s *telemetry.Status) {
	if s.WantedDispatchers > 0 {
		out.gauge("wanted_dispatchers", "The dispatchers that the wanted machines need.", float64(s.WantedDispatchers))
	}
	if s.WantedDispatcherCores > 0 {
		out.gauge("wanted_dispatcher_cores", "The cores that each of the present dispatchers needs.", s.WantedDispatcherCores)
	}
	for _, t := range s.Types {
		plain, _ := catalog.Untagged(t.Name)
		labels := []string{"type", plain, "model", t.Model, "version", t.Version}
		if t.Wanted != nil {
			out.gauge("wanted_machines", "The machines that the demand needs, whoever starts them.", float64(*t.Wanted), labels...)
		}
		if t.Own > 0 {
			out.gauge("own_machines", "The machines that the operator has started.", float64(t.Own), labels...)
		}
	}
}
