package dispatch

import (
	"slices"
	"time"
)

// A machine that could work is sidelined if it is ejected as an outlier (outliers.go), or parked (limit.go). Each model keeps its 99%
// by itself, and one model's idle machines can't do another's work. So both decide for each crew apart, and neither takes a version's
// last machine. One that must rest for seconds to earn credit is sidelined too, so that admission and the rating leave it out.

// crew is the machines of a cell that can stand in for each other: those of one listed version, or the shared ones.
type crew struct {
	workers []*worker
	// These are as in readiness: the products a second that its serving machines can score and are offered, and the highest
	// share of any of its versions' queries that is refused.
	capacity, load, refused float64
}

// crews divides the cell's machines.
func (d *Dispatcher) crews() []*crew {
	if s := &d.readiness; !d.listing.split {
		return []*crew{{d.workers, s.capacity, s.load, s.refused}}
	}
	var crews []*crew
	byTrack := map[*track]*crew{} // with nil for the shared machines
	for _, w := range d.workers {
		if w.machine == nil {
			continue
		}
		var t *track
		if !w.config.Shared {
			t = d.listing.trackOf(w.config.Model)
		}
		if byTrack[t] == nil {
			byTrack[t] = new(crew)
			crews = append(crews, byTrack[t])
		}
		c := byTrack[t]
		c.workers, c.capacity = append(c.workers, w), c.capacity+w.weight
	}
	for _, t := range d.listing.tracks {
		c := byTrack[t]
		if c == nil && d.policy.machinesOf(t) > 0 {
			c = byTrack[nil]
		}
		if c != nil {
			c.load, c.refused = c.load+t.offered.demand, max(c.refused, t.refusing)
		}
	}
	return crews
}

// isSidelined reports whether the machine is kept from work. It never is while it has the only copy of a version in a cell with others.
// A cell with one version needs no such rule, since its weight falls with its machines, and its callers go elsewhere.
func (w *worker) isSidelined(now time.Duration) bool {
	if !w.parked && !w.ejectedOutlier && !w.machine.Resting(now) {
		return false
	}
	isOnlyCopy := func(h *holding) bool { return h.version == nil || len(h.version.machines) == 0 || h.isLast() }
	besideOthers := w.config.Shared || w.d.listing.split
	return !besideOthers || !slices.ContainsFunc(w.held, isOnlyCopy)
}
