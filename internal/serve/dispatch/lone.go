package dispatch

import (
	"slices"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/dispatch/blame"
)

// This file works out whether a version has any machine but those that have failed a query. See blame.Sightings.

// reviewSightings forgets the old ones, and notes which versions with few machines here have others in other cells.
func (vs *versions) reviewSightings(now time.Duration) {
	d := vs.d
	d.blame.Sightings.Forget(now, d.relay.router != nil && d.relay.missesSome()) // a firewall can refuse connections too
	for _, v := range vs.list {
		if v.hasFewServers() && d.relay.router != nil {
			cells := d.relay.router.CellsWith(v.target())
			for _, cell := range cells[:min(len(cells), blame.LeastWitnesses-1)] { // more would change no verdict
				d.blame.Sightings[blame.Sighting{Model: v.model, Cell: cell}] = now
			}
		}
	}
}

// knownAlone reports whether no other machine can be running one of the worker's versions.
func (w *worker) knownAlone(now time.Duration, model wire.Model) bool {
	return w.d.reachesAllCells() && w.d.hasNoOther(now, model, func(s blame.Sighting) bool { return s.Machine == w.config.Name })
}

// hasNoOther reports whether every machine of a version that is attached, or has been sighted, has been asked.
// A machine that has been overruled doesn't count, since its word would add nothing.
func (d *Dispatcher) hasNoOther(now time.Duration, model wire.Model, asked func(blame.Sighting) bool) bool {
	attached := func(o *worker) bool {
		h := o.holdingNamed(model)
		hasServed := h != nil && h.version != nil
		return hasServed && !asked(blame.Sighting{Machine: o.config.Name}) && !o.left && h.record.Credible(now)
	}
	return !slices.ContainsFunc(d.workers, attached) && d.blame.Sightings.AllAsked(model, asked)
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
	return v.model.Real && len(v.machines) > 0 && len(v.machines) < blame.LeastWitnesses
}
