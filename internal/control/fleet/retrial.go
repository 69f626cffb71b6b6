package fleet

import (
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/delta"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/store"
)

// A type's speed is measured only while it has machines, and a low speed makes the planner give them up. Nothing would
// then correct it, so the speed of a type without machines expires. If the planner wants the type back, its new machines
// are on trial: those that they replace stay until the new ones have been measured. A type that the operator gives a new
// profile is on trial too, since a profile that overstates it would have needed machines released.

const (
	// A speed first expires after minSpeedLife, about two boots. The time doubles with each expiry, up to maxSpeedLife,
	// so a type that really is slow costs a needless boot once an hour.
	minSpeedLife, maxSpeedLife = 2 * time.Minute, time.Hour
	// trialFor is how long a trial lasts: the time within which the controllers promise to notice a slowdown.
	trialFor = 10 * time.Second
)

// retrial is what the leader remembers of a type whose speed has differed from its profile's, or whose profile has changed.
type retrial struct {
	// life is how long the type may be without machines before its speed next expires.
	life    time.Duration
	used    time.Duration // when the type last had machines in the rating, or its speed expired
	onTrial bool
	unused  time.Duration // when it last had none, or got a new profile
}

// ExpireSpeeds writes into a draft the end of each speed, and each correction of a profile, that nothing has measured for too long.
func (f *Fleet) ExpireSpeeds(d *store.Draft, now time.Duration) {
	track := func(name string) *retrial {
		if f.retrials[name] == nil {
			f.retrials[name] = &retrial{life: minSpeedLife, used: now}
		}
		return f.retrials[name]
	}
	for i := range d.Settings().Catalog.Types {
		if t := &d.Settings().Catalog.Types[i]; f.reprofiled(d, t) {
			r := track(t.Name)
			r.onTrial, r.unused = true, now
		} else if d.Settings().IsMeasured(t.Name) {
			track(t.Name)
		}
	}
	f.profiles = d.Settings().Catalog
	for _, name := range sets.Sorted(f.retrials) {
		r := f.retrials[name]
		if d.Base.Rating.Healthy[name] > 0 {
			r.used, r.onTrial = now, r.onTrial && now-r.unused < trialFor
			continue
		}
		r.unused = now
		if d.Settings().IsMeasured(name) && now-r.used >= r.life {
			d.EditSettings().ForgetMeasurements(func(other string) bool { return other == name })
			r.used, r.onTrial, r.life = now, true, min(2*r.life, maxSpeedLife)
			d.Note("the speed measured for %s has expired", name)
		}
	}
}

func (f *Fleet) onTrial(d *store.Draft, t *catalog.Type) bool {
	r := f.retrials[t.Name]
	return (r != nil && r.onTrial) || f.reprofiled(d, t)
}

// reprofiled reports whether a type's profile has changed since the previous round.
func (f *Fleet) reprofiled(d *store.Draft, t *catalog.Type) bool {
	if delta.Same(f.profiles.Types, d.Settings().Catalog.Types) {
		return false
	}
	old := f.profiles.Find(t.Name)
	return old != nil && !old.SameProfile(t)
}
