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

// sighting is a machine of a version in this cell, or else another cell that has some.
type sighting struct {
	model         wire.Model
	machine, cell string
}

// sightings holds when each machine was last known to serve. It outlasts a version's state, which goes with its last machine.
type sightings map[sighting]time.Duration

func (l *lane) sight(now time.Duration, model wire.Model, machine string) {
	l.noteSighting(now, sighting{model: model, machine: machine})
}

func (l *lane) noteSighting(now time.Duration, s sighting) {
	if l.sightings == nil {
		l.sightings = sightings{}
	}
	l.sightings[s] = now
}

// reviewSightings forgets the old ones, and notes which versions with few machines here have others in other cells.
func (vs *versions) reviewSightings(now time.Duration) {
	d := vs.d
	maps.DeleteFunc(vs.lane.sightings, func(s sighting, at time.Duration) bool {
		mayBeCutOff := s.cell != "" && d.relay.router != nil && d.relay.missesSome() // a firewall can refuse connections too
		return now-at > missedFor && !mayBeCutOff
	})
	for _, v := range vs.list {
		if v.hasFewServers() && d.relay.router != nil {
			cells := d.relay.router.CellsWith(v.target())
			for _, cell := range cells[:min(len(cells), leastWitnesses-1)] { // more would change no verdict
				vs.lane.noteSighting(now, sighting{model: v.model, cell: cell})
			}
		}
	}
}

// knownAlone reports whether no other machine can be running one of the worker's versions.
func (w *worker) knownAlone(now time.Duration, model wire.Model) bool {
	return w.d.reachesAllCells() && w.d.hasNoOther(now, model, func(s sighting) bool { return s.machine == w.config.Name })
}

// hasNoOther reports whether every machine of a version that is attached, or has been sighted, has been asked.
// A machine that has been overruled doesn't count, since its word would add nothing.
func (d *Dispatcher) hasNoOther(now time.Duration, model wire.Model, asked func(sighting) bool) bool {
	attached := func(o *worker) bool {
		h := o.holdingNamed(model)
		hasServed := h != nil && h.version != nil
		return hasServed && !asked(sighting{machine: o.config.Name}) && !o.left && h.credible(now)
	}
	if slices.ContainsFunc(d.workers, attached) {
		return false
	}
	for s := range d.policy.lane.sightings {
		if sameName(s.model, model) && !asked(s) {
			return false
		}
	}
	return true
}

// reachesAllCells reports whether every other dispatcher that runs is in reach.
func (d *Dispatcher) reachesAllCells() bool {
	return len(d.snapshot.Membership.Dispatchers) <= 1 || (d.relay.router != nil && d.relay.router.AccountsForAll())
}

// repeatsItself reports whether a failure of the whole query is only the same machine's word again, though there may be another.
func (w *worker) repeatsItself(now time.Duration, s *setback, model wire.Model) bool {
	sameMachine := s.struckOn != nil && s.struckOn.config.Name == w.config.Name
	return sameMachine && s.strikes.Last() != wire.NoStrike && !w.knownAlone(now, model)
}

// hasFewServers reports whether the version has machines here, but too few for a verdict on a query.
func (v *version) hasFewServers() bool {
	return v.model.Real && len(v.machines) > 0 && len(v.machines) < leastWitnesses
}
