package dispatch

import (
	"slices"

	"larkspur/internal/base/config"
	"larkspur/internal/serve/dispatch/health"
	"larkspur/internal/serve/outlier"
)

// reviewOutliers reviews each crew, and returns the share of long trips that is usual in this cell.
func (d *Dispatcher) reviewOutliers() (usual float64) {
	shares, anyOutlier := d.scratch.shares[:0], false
	for _, w := range d.workers {
		anyOutlier = anyOutlier || w.ejectedOutlier || w.countsAsOutlier()
		if w.ejectedOutlier || w.serving {
			shares = append(shares, w.path.LongShare())
		}
	}
	if anyOutlier {
		for _, c := range d.crews() {
			d.ejectOutliers(c)
		}
	}
	d.scratch.shares = shares
	slices.Sort(shares)
	return outlier.Usual(shares)
}

// ejectOutliers ejects a crew's worst outliers, as far as its load allows, and lets the others work.
func (d *Dispatcher) ejectOutliers(c *crew) {
	var suspects []health.Suspect
	for i, w := range c.workers {
		// An outlier that has fallen silent counts too, as a starved one often does. Otherwise the other outliers on its
		// host would be let back meanwhile.
		if w.ejectedOutlier || w.countsAsOutlier() {
			suspects = append(suspects, health.Suspect{Index: i, Path: &w.path.Path, Capacity: w.capacity(), Serving: w.weight})
		}
	}
	health.Crew{Capacity: c.capacity, Load: c.load, Refused: c.refused}.Eject(suspects, d.congestion.busy > 0.5)
	for _, s := range suspects {
		w := c.workers[s.Index]
		w.path.unspared = s.Unspared
		if s.Eject != w.ejectedOutlier {
			w.ejectedOutlier = s.Eject
			if s.Eject {
				d.tally.Ejections++
			}
			w.reconsider()
		}
	}
}

func (w *worker) countsAsOutlier() bool {
	if !w.path.Outlier() || w.parked || w.left {
		return false
	}
	return w.serving || w.config.TooSlow || w.config.State == config.Silent
}
