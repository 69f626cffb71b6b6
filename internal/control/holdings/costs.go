package holdings

import (
	"cmp"
	"slices"
	"time"
)

// A version's speed is taken again once the machines' measure is off by more than costStep times, either way. Each such change is
// saved, so those under costLeap times are taken together, once in every costsEvery.
const (
	costStep, costLeap = 1.2, 2
	costsEvery         = 5 * time.Second
)

// Speed is how one version's curve differs from the catalog's, as in wire.Wanted. It is zero until a machine has measured it.
type Speed struct{ Cost, Tilt float64 }

// Speed returns the speed that orders give for a version, as of the latest Place.
func (t *Tracker) Speed(id string) Speed { return t.speeds[id] }

// followSpeeds takes each version's speed from its median machine. Of two it believes the faster, so that a slow machine isn't
// taken for a slow model.
func (t *Tracker) followSpeeds(now time.Duration) {
	speeds, due := map[string]Speed{}, t.speedsAt+costsEvery
	for id, all := range t.measuredSpeeds() {
		slices.SortFunc(all, func(a, b Speed) int { return cmp.Compare(a.Cost, b.Cost) })
		was, is := t.speeds[id], all[(len(all)-1)/2]
		speeds[id] = was
		switch change := max(is.Cost/was.Cost, was.Cost/is.Cost); {
		case change > costLeap, change > costStep && now >= due:
			speeds[id], t.speedsAt = is, now
		case change > costStep:
			t.wakeAt(due)
		}
	}
	t.speeds = speeds
}

func (t *Tracker) measuredSpeeds() map[string][]Speed {
	const least, most = 1e-3, 1e3
	measured := map[string][]Speed{}
	for i := range t.placed {
		report := &t.machines[t.placed[i].Name].report
		for id, cost := range report.Costs {
			tilt := cmp.Or(report.Tilts[id], 1)
			measured[id] = append(measured[id], Speed{min(max(cost, least), most), min(max(tilt, least), most)})
		}
	}
	return measured
}
