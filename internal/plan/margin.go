package plan

import "time"

const (
	// A call should end plannedMargin early, which outlasts most stalls of a shared host, but keep minCallShare of its time.
	plannedMargin, minCallShare = 25 * time.Millisecond, 0.55
	// A rating gives up at most baseMarginCost of the pool for that. It is what hosts that freeze for 25 ms every 10 s
	// need for 99.9% at a deadline of 60 ms. journal/margin.md has the runs.
	baseMarginCost = 0.008
	// Such hosts have a jitter of up to baseJitter of the deadline. Each further share of it allows costPerJitter more,
	// up to maxMarginCost.
	baseJitter, costPerJitter, maxMarginCost = 0.2, 0.2, 0.05
)

// marginCost is the share of a pool's capacity that its rating leaves spare, for the policy to turn into margin.
// It is 0 where short calls are as efficient as long ones, since the margin is then free.
func (r *Request) marginCost(n counts) float64 {
	longest := r.practical(1).estimate(n)
	if r.isBaseline() || longest == 0 {
		return 0
	}
	deadline := float64(r.Workload.ShortestDeadline())
	jitter, callShare := float64(r.Workload.Delay.Jitter)/deadline, max(minCallShare, 1-float64(plannedMargin)/deadline)
	allowed := min(maxMarginCost, baseMarginCost+costPerJitter*max(0, jitter-baseJitter))
	return min(allowed, 1-r.practical(callShare).estimate(n)/longest)
}
