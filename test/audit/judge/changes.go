package judge

import "time"

// changes checks that every version holds what the operator last asked for, and so that no change undoes a later one.
func (e *Evidence) changes(r *Report) {
	holds := func(v *Version, at time.Duration) {
		if !e.ordered("budget", "", e.Budget, v.Budget, at) {
			r.Add(Violation, "3.latest-change", "version %d, saved at %v, has a budget of %d, which isn't the operator's latest", v.Version, v.At, v.Budget)
		}
		for name, price := range v.Prices {
			if !e.ordered("price", name, e.machineType(name).Price, price, at) {
				r.Add(Violation, "3.latest-change", "version %d, saved at %v, prices %s at %d, which isn't the operator's latest", v.Version, v.At, name, price)
			}
		}
	}
	for i := range e.Versions {
		// Only a version's first sighting tells when it was saved.
		if v := &e.Versions[i]; i == 0 || e.Versions[i-1].Version != v.Version {
			holds(v, v.At)
		}
	}
	holds(e.latest(Never), Never-e.Slack)
}

// ordered reports whether a version saved at that time may hold that amount: one that was asked for and not refused,
// with no change sent after it acknowledged by then.
func (e *Evidence) ordered(kind, machineType string, first, amount int64, at time.Duration) bool {
	asked := func(f *Fault) bool { return f.Kind == kind && f.Type == machineType && !f.Unsaved }
	stands := func(sent time.Duration) bool {
		overrides := func(f *Fault) bool { return asked(f) && !f.Unsure && f.At > sent }
		return !e.anyFault(func(f *Fault) bool { return overrides(f) && f.Until < at-e.Slack })
	}
	if amount == first && stands(-Never) {
		return true
	}
	return e.anyFault(func(f *Fault) bool {
		askedForAmount := asked(f) && f.Amount == amount
		return askedForAmount && f.At <= at+e.Slack && stands(f.At)
	})
}
