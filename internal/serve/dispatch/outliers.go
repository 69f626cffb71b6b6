package dispatch

import (
	"cmp"
	"slices"

	"larkspur/internal/base/config"
	"larkspur/internal/serve/outlier"
)

// A machine is an outlier if its trips are long much more often than is usual in the pool, as on a starved host. It is
// reported, so that the leader can replace it. Meanwhile it is ejected, as far as the pool can spare it: a machine
// that is seldom late beats a refusal. Heartbeats keep timing an ejected machine's trips.
//
// Clients spread their load by the cells' weights, so every cell is as full as the pool. A cell therefore needs no news
// of the others to know what is spare. If most of it is on a bad host, it ejects what it can spare, its weight falls,
// its load follows, and it can spare more.
const (
	// A trip or a ping is long if it exceeds its path's baseline by the share longTrip of the deadline. That is about the
	// margin which a batch leaves, so a long trip is likely to make an answer late.
	longTrip = 1.0 / 6
	// maxLoad is the utilization up to which ejections may load the other machines. A quiet pool is rated for about that.
	maxLoad = 0.95
	// Outliers whose long trips carry over maxSpoiled of the cell's capacity would break any rating, so they are ejected even if
	// the load needs them, and the rating falls. That takes at most maxUnspared of the capacity, or the pool would be under-rated.
	maxSpoiled, maxUnspared = 0.005, 0.15
)

// reviewOutliers reviews each crew, and returns the share of long trips that is usual in this cell.
func (d *Dispatcher) reviewOutliers() (usual float64) {
	var shares []float64
	anyOutlier := false
	for _, w := range d.workers {
		anyOutlier = anyOutlier || w.ejectedOutlier || w.countsAsOutlier()
		if w.ejectedOutlier || w.serving {
			shares = append(shares, w.path.long.Share())
		}
	}
	if anyOutlier {
		for _, c := range d.crews() {
			d.ejectOutliers(c)
		}
	}
	slices.Sort(shares)
	return outlier.Usual(shares)
}

// ejectOutliers ejects a crew's worst outliers, as far as its load allows, and lets the others work.
func (d *Dispatcher) ejectOutliers(c *crew) {
	var outliers []*worker
	whole, spare, saved := c.capacity, c.capacity-c.load/maxLoad, 0.0 // products a second
	for _, w := range c.workers {
		// An outlier that has fallen silent counts too, as a starved one often does. Otherwise the other outliers on its
		// host would be let back meanwhile.
		if w.ejectedOutlier || w.countsAsOutlier() {
			whole, spare = whole+w.capacity()-w.weight, spare+w.capacity()-w.weight
			outliers, saved = append(outliers, w), saved+w.capacity()*w.path.long.Share()
		}
	}
	// A small cell, or one on slow paths, carries less than its profiles say. So it ejects nothing while it refuses more
	// products than the outliers make late.
	if c.refused*c.capacity > saved {
		spare = 0
	}
	slices.SortStableFunc(outliers, func(a, b *worker) int { return cmp.Compare(b.path.long.Share(), a.path.long.Share()) })
	needed := 0.0                                             // the capacity that goes even if the load needs it
	if saved > maxSpoiled*whole && d.congestion.busy <= 0.5 { // or the long trips may be of its own making
		needed = maxUnspared * whole
	}
	for _, w := range outliers {
		eject := w.path.long.Outlier() && w.capacity() < max(spare, needed)
		w.path.unspared = eject && w.capacity() >= spare
		if eject {
			spare, needed = spare-w.capacity(), needed-w.capacity()
		}
		if eject != w.ejectedOutlier {
			w.ejectedOutlier = eject
			if eject {
				d.tally.ejections++
			}
			w.reconsider()
		}
	}
}

func (w *worker) countsAsOutlier() bool {
	if !w.path.long.Outlier() || w.parked || w.left {
		return false
	}
	return w.serving || w.config.TooSlow || w.config.State == config.Silent
}
