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
		c, listed := sample.Corrections[name], d.Settings().Catalog.Find(name)
		if listed == nil {
			continue
		}
		inUse := d.Settings().Corrected(listed)
		if !c.Corrects(&inUse) || !d.Correct(name, observe.WithinShown(c, listed, &inUse, d.Settings().WorkloadOn(name), sample.Shown[name])) {
			continue
		}
		delete(sample.Speeds, name)
		l.gauges.speeds.Forget(name)
		d.Note("%s", observe.DescribeCorrection(listed, new(d.Settings().Corrected(listed))))
	}
	l.reopenTypes(d, sample)
	s := d.Settings()
	for name, speed := range sample.Speeds {
		if listed := s.Catalog.Find(name); listed != nil && speed > 1 {
			inUse := s.Corrected(listed)
			sample.Speeds[name] = min(speed, observe.MostSpeed(listed, &inUse, s.WorkloadOn(name), sample.Shown[name]))
		}
	}
}

// shutOutSamples is in how many samples a corrected type's machines may idle while their queries are missed.
const shutOutSamples = 3

// reopenTypes drops each correction that keeps its type's machines from getting any batch. Only batches could show that its cause has
// passed. If it hasn't, they are found slow again, and nothing is lost that wasn't being missed.
func (l *leader) reopenTypes(d *store.Draft, sample observe.Sample) {
	s, was := d.Settings(), l.gauges.shutOut
	if len(s.Corrections) == 0 {
		l.gauges.shutOut = nil
		return
	}
	misses := map[*store.Model]bool{}
	for _, o := range sample.Offered {
		if o.Missed > 0 {
			misses[s.Model(o.Model)] = true
		}
	}
	l.gauges.shutOut = map[string]int{}
	for _, name := range sets.Sorted(s.Corrections) {
		if _, serves := sample.Speeds[name]; !serves || sample.Batches[name] > 0 {
			continue
		}
		m, _ := s.VersionOf(name)
		listed := s.Catalog.Find(name)
		rulesOut := sample.Impossible && listed != nil && new(s.Corrected(listed)).Quickest() > listed.Quickest()
		samples := was[name] + sets.OneIf(rulesOut || misses[m] || (s.SharesMachines && len(misses) > 0))
		if samples < shutOutSamples {
			l.gauges.shutOut[name] = samples
			continue
		}
		d.EditSettings().ForgetMeasurements(func(other string) bool { return other == name })
		delete(sample.Speeds, name)
		l.gauges.speeds.Forget(name)
		d.Note("%s gets no batches by its measured times, so it is tried by the catalog's again", name)
	}
}
