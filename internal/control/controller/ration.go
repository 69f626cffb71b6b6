package controller

import (
	"maps"
	"time"

	"larkspur/internal/control/plan"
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

// ration is how many machines may be launched without touching the part of the bucket that is kept.
type ration struct {
	Launches int
	NextWave bool // that is enough for a wave, and the last one is up
	// Backlog says that the queued machines would wait too long, as when a new leader finds the bucket emptier than it thought.
	Backlog bool
}

// ration returns nil if the cloud has told of no limit. It also does until a first pool serves or is throttled, since a cloud
// may exempt that pool. Its machines are queued for the count of the cloud, and would otherwise look like a backlog.
func (l *leader) ration(d *draft, now time.Duration) *ration {
	bucket := l.ledger.Bucket()
	burst := float64(bucket.Burst)
	if burst == 0 || (d.base.Rating.LimitQPS == 0 && bucket.Tokens(now) == burst) {
		return nil
	}
	requested := d.rented + d.base.inStage(Requested)
	tokens, coming := bucket.Tokens(now)-float64(requested), requested+d.base.inStage(Booting)
	spare := tokens - keptLaunches*burst
	return &ration{max(0, int(spare)), spare >= waveLaunches*burst && coming == 0, -tokens > bucket.PerSecond*maxQueueWait.Seconds()}
}

func (s *situation) backlogged() bool { return s.Ration != nil && s.Ration.Backlog }

// launches returns how many machines a pool still has to get from the cloud.
func (s *situation) launches(p plan.Pool) int {
	return s.pool(func(i int, k stock) int { return p[s.Settings.Catalog.Types[i].Name] - k.held() + s.stuck(k) }).Machines()
}

// stuck counts the queued machines that a plan may replace with larger ones.
func (s *situation) stuck(k stock) int { return k.Requested * count(s.backlogged()) }

// exceeds reports whether a pool needs more launches than the ration.
func (s *situation) exceeds(p plan.Pool) bool {
	return s.Ration != nil && s.launches(p) > s.Ration.Launches
}

// rationed returns the plan, or one that meets the demand with fewer launches if it exceeds the ration.
func (s *situation) rationed(r plan.Request, p plan.Plan) plan.Plan {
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
func (m *moves) dropStuck() {
	for i, k := range m.Stock {
		if m.target.Rationed {
			m.dropIdle[i] = max(m.dropIdle[i], min(k.Requested, k.held()-m.wanted(i)))
		}
	}
}
