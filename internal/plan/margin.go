package plan

import "time"

const (
	// A call should end plannedMargin early, which outlasts most stalls of a shared host, but keep minCallShare of its time.
	plannedMargin, minCallShare = 25 * time.Millisecond, 0.55
	// A rating gives up at most baseMarginCost of the pool for that. It is what hosts that freeze for 25 ms every 10 s
	// need for 99.9% at a deadline of 60 ms. journal/margin.md has the runs.
	baseMarginCost = 0.013
	// A smaller pool has spare capacity already, since it is rated for unlucky speeds and for bursts. Both shrink with the
	// root of its size, so doubtsSpare times its speedDoubt counts toward the margin. That is fitted to keep the peak's
	// price the same at scale 0.1 and 1.
	doubtsSpare = 3
	// Once the jitter passes baseJitter of the deadline a rating gives up more, to work off the backlog that each stall
	// leaves, until at roughJitter it gives up roughCost in all. Hosts that freeze for 12 ms every second and 25 ms every 5 s are
	// there. journal/delay-in-the-plan.md has the runs.
	baseJitter, roughJitter, roughCost = 0.122, 0.17, 0.045
)

// marginCost is the share of a pool's capacity that its rating leaves spare, for the policy to turn into margin.
// On quiet hosts it is 0 where short calls are so efficient that the slack of every rating pays for the margin.
func (r *Request) marginCost(n counts) float64 {
	longest := r.practical(1).estimate(n)
	if r.isBaseline() || longest == 0 {
		return 0
	}
	deadline := float64(r.Workload.ShortestDeadline())
	callShare := max(minCallShare, 1-float64(plannedMargin)/deadline)
	roughness := (float64(r.Workload.Delay.Jitter)/deadline - baseJitter) / (roughJitter - baseJitter)
	lacking := 1 - r.practical(callShare).estimate(n)/longest - slack
	base := max(0, min(baseMarginCost-doubtsSpare*r.speedDoubt(n), lacking))
	return base + (roughCost-base)*max(0, min(1, roughness))
}
