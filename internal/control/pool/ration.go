package pool

import (
	"maps"
	"time"

	"larkspur/internal/control/plan"
	"larkspur/internal/control/provider"
)

// A cloud limits how many machines start, whatever their size. Small machines are often the cheapest, so a pool that
// always chose by price would empty the bucket, and the next reclaim would find nothing to replace its machines with.
//
// So the leader keeps part of the bucket for what the demand needs. A plan that would dig into that part takes larger
// machines, and those are swapped for cheap ones in waves, as the bucket refills. journal/zones.md has the runs.
const (
	// keptLaunches is the share of the bucket that is kept. On EC2, 500 large machines replace 30% of the peak's pool.
	keptLaunches = 0.5
	// waveLaunches is the share of the bucket that must be spare for the next wave.
	waveLaunches = 0.2
	// maxQueueWait is the longest wait for tokens that isn't worth a new plan. It is about one boot.
	maxQueueWait = 30 * time.Second
)

// Ration is how many machines may be launched without touching the part of the bucket that is kept.
type Ration struct {
	Launches int
	NextWave bool // that is enough for a wave, and the last one is up
	// Backlog says that the queued machines would wait too long, as when a new leader finds the bucket emptier than it thought.
	Backlog bool
}

func (s *Situation) backlogged() bool { return s.Ration != nil && s.Ration.Backlog }

// launches returns how many machines a pool still has to get from the cloud.
func (s *Situation) launches(p plan.Pool) int {
	return s.Count(func(i int, k Stock) int { return p[s.Settings.Catalog.Types[i].Name] - k.Held() + s.stuck(k) }).Machines()
}

// stuck counts the queued machines that a plan may replace with larger ones.
func (s *Situation) stuck(k Stock) int { return k.Requested * count(s.backlogged()) }

// exceeds reports whether a pool needs more launches than the ration.
func (s *Situation) exceeds(p plan.Pool) bool {
	return s.Ration != nil && s.launches(p) > s.Ration.Launches
}

// rationed returns the plan, or one that meets the demand with fewer launches if it exceeds the ration.
func (s *Situation) rationed(r plan.Request, p plan.Plan) plan.Plan {
	if r.DemandQPS == 0 || p.Short || !s.exceeds(p.Pool) {
		return p
	}
	r.Launches, r.Supply = &s.Ration.Launches, maps.Clone(r.Supply)
	for i, t := range s.Settings.Catalog.Types {
		supply, stuck := r.Supply[t.Name], s.stuck(s.Stock[i])
		supply.Held, supply.HeldPrice = supply.Held-stuck, max(0, supply.HeldPrice-money(stuck)*t.Price)
		r.Supply[t.Name] = supply
	}
	if fewer, err := plan.Solve(r); err == nil && !fewer.Short && s.launches(fewer.Pool) < s.launches(p.Pool) {
		return s.withoutOwn(r, fewer)
	}
	return p
}

// dropStuck gives up the queued machines that a rationed target has no place for. They hold money that it needs.
func (m *Moves) dropStuck() {
	for i, k := range m.Stock {
		if m.Target.Rationed {
			m.DropIdle[i] = max(m.DropIdle[i], min(k.Requested, k.Held()-m.wanted(i)))
		}
	}
}

// NewRation returns the ration, given the cloud's bucket and how many machines are requested and booting.
func NewRation(bucket *provider.Bucket, requested, booting int, now time.Duration) *Ration {
	burst, tokens := float64(bucket.Burst), bucket.Tokens(now)-float64(requested)
	spare := tokens - keptLaunches*burst
	return &Ration{max(0, int(spare)), spare >= waveLaunches*burst && requested+booting == 0, -tokens > bucket.PerSecond*maxQueueWait.Seconds()}
}
