package observe

import (
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/stats"
)

const (
	// When the network's delay changes, the rating is promised to follow within 10 s. A longer path must last
	// pathRiseSamples, so that one bad second doesn't count and the lower rating is still saved in that time. A shorter
	// one must last pathFallSamples, which fits in it too.
	pathRiseSamples, pathFallSamples = 4, 6
	// Jitter is the tail of a distribution, so it wanders more than the path does, and costs less capacity.
	jitterRiseSamples, jitterFallSamples = 6, 30
	// A change counts if it exceeds both a share of the shortest deadline and a share of the saved value. At 60 ms that is
	// 2 ms of path, which is under half a percent of the reference pool's capacity, or 2 ms of jitter.
	pathShareOfDeadline, pathShareOfSaved     = 1.0 / 30, 0.1
	jitterShareOfDeadline, jitterShareOfSaved = 1.0 / 30, 0.15
	// expirySamples is how long a measurement stands when there is no traffic to renew it.
	expirySamples = 30
)

// Delays finds lasting change in the network's delay. Its zero value is ready.
type Delays struct {
	paths, jitters []time.Duration // the latest samples
	unmeasured     int             // samples in a row
}

// Observe takes one sample, which is zero if no cell measured, and returns the delay that the rating should assume.
// That is usually the workload's own. With nothing measured it returns to the one that the operator expects.
func (d *Delays) Observe(measured catalog.Delay, rated *catalog.Workload, expected catalog.Delay) catalog.Delay {
	if measured == (catalog.Delay{}) {
		d.unmeasured++
		if d.unmeasured < expirySamples {
			return rated.Delay
		}
		d.paths, d.jitters = nil, nil
		return expected
	}
	d.unmeasured = 0
	d.paths = append(stats.Last(d.paths, pathFallSamples-1), max(measured.Path, catalog.QuietPath))
	d.jitters = append(stats.Last(d.jitters, jitterFallSamples-1), measured.Jitter)

	deadline, delay := rated.ShortestDeadline(), rated.Delay
	was := max(delay.Path, catalog.QuietPath)
	tolerance := max(part(deadline, pathShareOfDeadline), part(was, pathShareOfSaved))
	if path, moved := lasting(d.paths, was, tolerance, pathRiseSamples, pathFallSamples); moved {
		delay.Path = path
		if path <= catalog.QuietPath+part(deadline, pathShareOfDeadline) {
			delay.Path = 0
		}
	}
	tolerance = max(part(deadline, jitterShareOfDeadline), part(delay.Jitter, jitterShareOfSaved))
	if jitter, moved := lasting(d.jitters, delay.Jitter, tolerance, jitterRiseSamples, jitterFallSamples); moved {
		delay.Jitter = jitter
		if jitter <= part(deadline, jitterShareOfDeadline) {
			delay.Jitter = 0
		}
	}
	return delay
}

// lasting returns the level of the latest samples, if all of the last rise are above was by more than the tolerance, or
// all of the last fall are that far below it.
func lasting(samples []time.Duration, was, tolerance time.Duration, rise, fall int) (level time.Duration, moved bool) {
	const grain = 500 * time.Microsecond // finer differences aren't worth a rehearsal of their own
	switch {
	case len(samples) >= rise && slices.Min(stats.Last(samples, rise)) > was+tolerance:
		return stats.Median(stats.Last(samples, rise)).Round(grain), true
	case len(samples) >= fall && slices.Max(stats.Last(samples, fall)) < was-tolerance:
		return stats.Median(stats.Last(samples, fall)).Round(grain), true
	}
	return was, false
}

// common returns the delay that the cells have in common: the highest that over a quarter of them reach, and two at
// least if there are two. One bad cell is for the dispatchers to route around, and no reason to plan the whole pool anew.
func common(cells []catalog.Delay) catalog.Delay {
	if len(cells) == 0 {
		return catalog.Delay{}
	}
	var paths, jitters []time.Duration
	for _, d := range cells {
		paths, jitters = append(paths, d.Path), append(jitters, d.Jitter)
	}
	slices.Sort(paths)
	slices.Sort(jitters)
	i := max(0, len(cells)-1-max(1, len(cells)/4))
	return catalog.Delay{Path: paths[i], Jitter: jitters[i]}
}

func part(d time.Duration, share float64) time.Duration { return time.Duration(float64(d) * share) }
