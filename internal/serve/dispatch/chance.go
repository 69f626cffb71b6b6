package dispatch

import (
	"cmp"
	"math"
	"slices"
)

// Versions that share machines lend each other time, so one that has a few queries more than its weight allows still has room. But a
// version with 15 queries a second measures its demand to only 25%, and routers would send that noise to other zones. So a cell
// says that such a version is as loaded as its others, unless it differs by more than chanceSigmas standard deviations.
const chanceSigmas = 3

// versionLoad is a version's demand over its weight.
type versionLoad struct {
	track        *track
	load, weight float64
}

// discountChance sets the demand that clients are told of each version that the cell holds.
func (d *Dispatcher) discountChance() {
	var sharing []versionLoad
	for _, t := range d.shares.held {
		t.toldDemand = t.offered.demand
		if weight := d.weightOf(t); t.sharesMachines() && weight > 0 && t.offered.demand >= 1 {
			sharing = append(sharing, versionLoad{t, t.offered.demand / weight, weight})
		}
	}
	usual := medianLoad(sharing)
	d.tenants.sharedLoad = usual
	for _, v := range sharing {
		t, expected := v.track, usual*v.weight
		variance := expected * t.variance / (2 * t.offered.averagedOver.Seconds())
		chance := chanceSigmas * math.Sqrt(variance)
		t.toldDemand = min(max(expected, t.offered.demand-chance), t.offered.demand+chance)
	}
}

func (t *track) sharesMachines() bool { return len(t.versions) > 0 && t.versions[0].shared }

// medianLoad returns the load that half of the weight is under. One version's flood doesn't move it, as it would the mean.
func medianLoad(versions []versionLoad) float64 {
	slices.SortStableFunc(versions, func(a, b versionLoad) int { return cmp.Compare(a.load, b.load) })
	half := 0.0
	for _, v := range versions {
		half += v.weight / 2
	}
	for _, v := range versions {
		half -= v.weight
		if half <= 0 {
			return v.load
		}
	}
	return 0
}
