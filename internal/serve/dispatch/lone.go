package dispatch

import (
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/wire"
)

// One machine's word counts twice against a query only if that machine is known to be its version's only one. Otherwise a sick
// server would call good queries invalid whenever the well one was paused, or in a cell that is cut off. See journal/two-strikes.md.

// missedFor is how long a version is still taken to have a machine that has gone from sight.
const missedFor = time.Minute

// sighting is a machine of a version. With no name, it is any in another cell.
type sighting struct {
	model wire.Model
	name  string
}

// sightings holds when each machine was last known to serve. It outlasts a version's state, which goes with its last machine.
type sightings map[sighting]time.Duration

func (l *lane) sight(now time.Duration, model wire.Model, name string) {
	if l.sightings == nil {
		l.sightings = sightings{}
	}
	l.sightings[sighting{model, name}] = now
}

// reviewSightings forgets the old ones, and notes which versions with one machine here have others in other cells.
func (vs *versions) reviewSightings(now time.Duration) {
	d := vs.d
	maps.DeleteFunc(vs.lane.sightings, func(s sighting, at time.Duration) bool {
		mayBeCutOff := s.name == "" && d.relay.router != nil && d.relay.missesSome() // a firewall can refuse connections too
		return now-at > missedFor && !mayBeCutOff
	})
	for _, v := range vs.list {
		if v.hasLoneServer() && d.relay.router != nil {
			if _, found := d.cellWith(now, v, 0); found {
				vs.lane.sight(now, v.model, "")
			}
		}
	}
}

// knownAlone reports whether no other machine can be running one of the worker's versions. Every other dispatcher that runs must be in reach.
// A machine that has been overruled doesn't count, since its word would add nothing.
func (w *worker) knownAlone(now time.Duration, model wire.Model) bool {
	d := w.d
	isOther := func(name string, m wire.Model) bool { return sameName(m, model) && name != w.config.Name }
	attached := func(o *worker) bool {
		h := o.holdingNamed(model)
		hasServed := h != nil && h.version != nil
		anotherHasServed := hasServed && o.config.Name != w.config.Name
		return anotherHasServed && !o.left && h.credible(now)
	}
	if slices.ContainsFunc(d.workers, attached) {
		return false
	}
	for s := range d.policy.lane.sightings {
		if isOther(s.name, s.model) {
			return false
		}
	}
	return len(d.snapshot.Membership.Dispatchers) <= 1 || (d.relay.router != nil && d.relay.router.AccountsForAll())
}

// repeatsItself reports whether a failure of the whole query is only the same machine's word again, though there may be another.
func (w *worker) repeatsItself(now time.Duration, s *setback, model wire.Model) bool {
	sameMachine := s.struckOn != nil && s.struckOn.config.Name == w.config.Name
	return sameMachine && s.strikes.Last() != wire.NoStrike && !w.knownAlone(now, model)
}

func (v *version) hasLoneServer() bool { return v.model.Real && len(v.machines) == 1 }
