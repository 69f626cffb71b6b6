package controller

import (
	"larkspur/internal/base/sets"
	"larkspur/internal/control/observe"
	"larkspur/internal/control/store"
)

// followProfiles saves the corrections that dispatchers have found for the types' profiles. It leaves in the sample only the speeds
// that are of a profile which stands, and holds each to what its machines have shown.
func (l *leader) followProfiles(d *store.Draft, sample observe.Sample) {
	for _, name := range sets.Sorted(sample.Corrections) {
		if !d.Correct(name, sample.Corrections[name]) {
			continue
		}
		delete(sample.Speeds, name)
		l.gauges.speeds.Forget(name)
		listed := d.Settings().Catalog.Find(name)
		d.Note("%s", observe.DescribeCorrection(listed, new(d.Settings().Corrected(listed))))
	}
	s := d.Settings()
	for name, speed := range sample.Speeds {
		if listed := s.Catalog.Find(name); listed != nil && speed > 1 {
			inUse := s.Corrected(listed)
			sample.Speeds[name] = min(speed, observe.MostSpeed(listed, &inUse, s.WorkloadOn(name), sample.Shown[name]))
		}
	}
}
