package settings

import (
	"testing"

	"larkspur/internal/control/plan"
	"larkspur/internal/serve/policy"
	"larkspur/lab/long"
)

func TestWideRowsAreRatedWithinWhatTheDispatchersCanRelay(t *testing.T) {
	long.Test(t)
	const relayed = 0.5e9 // bytes a second, which one core passes on with TLS
	for name, c := range map[string]struct {
		scale                 float64
		features, dispatchers int
		pool                  plan.Pool
	}{
		"the peak":                 {scale: 1, features: 300},
		"a small pool":             {scale: 0.02, features: 100},
		"too few dispatchers":      {scale: 0.1, features: 300, dispatchers: 2},
		"fewer cells than of them": {scale: 1, features: 4000, dispatchers: 8, pool: plan.Pool{"accel": 2}},
	} {
		s, err := Read("peak")
		if err != nil {
			t.Fatal(err)
		}
		s = s.Scale(c.scale)
		s.Catalog.Features, s.Dispatchers, s.Pool = c.features, c.dispatchers, c.pool
		p, err := s.Plan(policy.Default)
		if err != nil {
			t.Fatal(err)
		}
		cores := p.Cells * s.DispatcherCores()
		if each := p.RatedQPS * s.Workload.MeanSize() * 4 * float64(c.features) / float64(cores); each > relayed {
			t.Errorf("%s: at the rating, each of %d cores must relay %.2f GB a second", name, cores, each/1e9)
		}
		if c.dispatchers == 0 && p.MachinesQPS > 0 {
			t.Errorf("%s: the planner chose too few dispatchers: %+v", name, p)
		}
	}
}
