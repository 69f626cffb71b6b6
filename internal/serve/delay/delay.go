// Package delay estimates how long frames take on one path between two processes.
//
// A Path answers with quantiles of its latest samples, and keeps no average. So a stall, which spoils one or two samples
// by any amount, changes nothing, while a delay that lasts shows within a few samples and is forgotten as quickly.
package delay

import (
	"slices"
	"time"
)

// window is how many samples a Path keeps: about half a second of a busy machine's results, or of a client's pings.
const window = 16

// Path holds the latest delays of one path. The zero value has no samples, and answers 0.
type Path struct {
	latest, sorted [window]micros // latest is a ring
	count, next    uint8
	baseline       micros
}

// micros keeps a Path small, since a dispatcher touches one for every result.
type micros int32

func (m micros) duration() time.Duration { return time.Duration(m) * time.Microsecond }

// Observe adds a sample.
func (p *Path) Observe(d time.Duration) {
	sample := micros(max(0, min(d, time.Minute)) / time.Microsecond)
	sorted := p.sorted[:p.count]
	if p.count == window {
		i, _ := slices.BinarySearch(sorted, p.latest[p.next])
		sorted = slices.Delete(sorted, i, i+1)
	}
	i, _ := slices.BinarySearch(sorted, sample)
	p.count = uint8(len(slices.Insert(sorted, i, sample)))
	p.latest[p.next], p.next = sample, (p.next+1)%window
	// A queue makes delays uneven. If they have all risen by much more than they differ, the path itself is longer.
	// Where the hosts also stall, only the quicker half shows that. It must then be far more even than a standing queue leaves it.
	longer := p.count == window && p.rank(0)-p.baseline > min(4*(p.rank(0.8)-p.rank(0)), 24*(p.rank(0.5)-p.rank(0)))
	if quick := p.rank(0.25); quick < p.baseline || p.baseline == 0 || longer {
		p.baseline = max(quick, 1)
	}
}

func (p *Path) rank(share float64) micros {
	return p.sorted[int(share*float64(max(p.count, 1)-1))]
}

// Known reports whether there is a sample.
func (p *Path) Known() bool { return p.count > 0 }

// Quickest is the lowest of the latest delays.
func (p *Path) Quickest() time.Duration { return p.rank(0).duration() }

// Median is the median of the latest delays.
func (p *Path) Median() time.Duration { return p.Rank(0.5) }

// Rank is a quantile of the latest delays: that share of them were no longer.
func (p *Path) Rank(share float64) time.Duration { return p.rank(share).duration() }

// Spread is the 80th percentile of the latest delays, less the quickest.
func (p *Path) Spread() time.Duration { return (p.rank(0.8) - p.rank(0)).duration() }

// Spike measures a passing stall. It takes the sample in the middle of the window, and returns how far that exceeds both
// the quickest sample before it and the quickest after it. A lasting step in the delay, up or down, gives 0.
func (p *Path) Spike() time.Duration {
	if p.count < window {
		return 0
	}
	at := func(age int) micros { return p.latest[(int(p.next)+age)%window] }
	before, after := at(window/2), at(window/2)
	for i := range window / 2 {
		before, after = min(before, at(i)), min(after, at(window/2+i))
	}
	return (at(window/2) - max(before, after)).duration()
}

// Baseline is the path's delay with nothing queued: the lowest that the lower quartile has been since the path last grew
// longer. Whatever a sample has above it was spent in queues and stalls.
func (p *Path) Baseline() time.Duration { return p.baseline.duration() }

// Keep drops all but the n latest samples. The baseline stays.
func (p *Path) Keep(n int) {
	var kept Path
	for age := min(n, int(p.count)); age > 0; age-- {
		kept.Observe(p.latest[(int(p.next)+window-age)%window].duration())
	}
	kept.baseline = p.baseline
	*p = kept
}
