package blame

import (
	"maps"
	"time"

	"larkspur/internal/base/wire"
)

// One machine's word counts twice against a query only if that machine is known to be its version's only one. Otherwise a sick
// server would call good queries invalid whenever the well one was paused, or in a cell that is cut off. See journal/two-strikes.md.

// missedFor is how long a version is still taken to have a machine that has gone from sight.
const missedFor = time.Minute

// Sighting is a machine of a version in this cell, or else another cell that has some.
type Sighting struct {
	Model         wire.Model
	Machine, Cell string
}

// Sightings holds when each was last known to serve. It outlasts a version's state in the cell, which goes with its last machine.
type Sightings map[Sighting]time.Duration

// Forget drops the old ones. Those of other cells stay while any may be cut off.
func (all Sightings) Forget(now time.Duration, cellsMayBeCutOff bool) {
	maps.DeleteFunc(all, func(s Sighting, at time.Duration) bool {
		mayBeCutOff := s.Cell != "" && cellsMayBeCutOff
		return now-at > missedFor && !mayBeCutOff
	})
}

// AllAsked reports whether every sighting of a version, by its name, has been asked.
func (all Sightings) AllAsked(model wire.Model, asked func(Sighting) bool) bool {
	for s := range all {
		if s.Model.Name == model.Name && s.Model.Version == model.Version && !asked(s) {
			return false
		}
	}
	return true
}
