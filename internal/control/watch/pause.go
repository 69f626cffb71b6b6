package watch

import (
	"math"
	"reflect"

	"larkspur/internal/base/catalog"
)

// Load that comes back after a pause is most likely what it was before, and there is no time then to measure it and to rent for it. So a
// workload that the pool has been planned for outlasts a pause: by pauseWorth times as long as it had lasted, and by longestPause samples
// at most. One that hasn't lasted settledSamples may have been a flood, and soon expires.
const settledSamples, pauseWorth, longestPause = 20, 60, 3600

// pause tells a pause in the load from its end.
type pause struct {
	declared     catalog.Workload
	size         float64 // the rated mix's mean, when it began
	lasted, idle int     // samples
}

// holds takes a sample, and reports whether the rated and planned workloads should stand, though no query has come.
func (p *pause) holds(v *View) bool {
	const sameSize = 0.1
	s := &v.Settings
	if declared := s.DeclaredWorkload(); !reflect.DeepEqual(declared, &p.declared) {
		*p = pause{declared: *declared}
	}
	if v.Sample.Queries == 0 {
		p.idle++
		if p.idle > min(pauseWorth*p.lasted, longestPause) {
			p.lasted = 0
		}
		return p.lasted >= settledSamples
	}
	p.lasted, p.idle = p.lasted+1, 0
	if size := s.Workload.MeanSize(); max(math.Abs(s.PlannedWorkload().MeanSize()-size), math.Abs(p.size-size)) > sameSize*size {
		p.lasted, p.size = 0, size
	}
	return false
}
