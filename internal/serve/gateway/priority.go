package gateway

import (
	"time"
)

// Triton's "priority" parameter says whose queries to refuse first. 1 is the highest, and is also the default, so only a
// query that asks to ever yields. Priorities compare within one model, since no other's machines would be freed, and
// within one tenant, or among all callers where there are no tenants.
//
// A pressure from 0 to lowestRank says how many of the lowest ranks are shed, the last of them in part. Each refusal
// raises it by yieldStep, as far as that sheds only lower ranks than the refused query's. Each answer to a rank that is
// not being shed lowers it by yieldStep × toleratedRefusals. So the lower ranks get what the higher ones leave.
const (
	// A query's rank is its priority less 1. All priorities past lowestRank count as one.
	lowestRank = 3
	// yieldStep sheds a whole rank after ten refusals.
	yieldStep = 0.1
	// toleratedRefusals is the share of the higher ranks that is refused in the end. It is a fifth of promise 2's allowance.
	toleratedRefusals = 0.002
	// yieldFor is how long the pressure lasts without a refusal, and how long a rank counts as in use after its last query.
	yieldFor = time.Second
)

func rankOf(priority uint64) int { return int(min(max(priority, 1)-1, lowestRank)) }

// priorities belongs to the backend's loop.
type priorities struct {
	pressure float64
	until    time.Duration
	inUse    [lowestRank + 1]time.Duration // until then
}

// rankings has each model's priorities, by State.key.
type rankings map[string]*priorities

func (r *rankings) of(model string) *priorities {
	if *r == nil {
		*r = rankings{}
	}
	if (*r)[model] == nil {
		(*r)[model] = new(priorities)
	}
	return (*r)[model]
}

// yieldShare notes a query of that rank, and returns the share of such queries to shed.
func (p *priorities) yieldShare(now time.Duration, rank int) float64 {
	p.inUse[rank] = now + yieldFor
	if now > p.until {
		p.pressure = 0
	}
	return min(p.pressure-float64(lowestRank-rank), 1)
}

// highest returns the highest rank in use.
func (p *priorities) highest(now time.Duration) (rank int) {
	for rank < lowestRank && now > p.inUse[rank] {
		rank++
	}
	return rank
}

// refused raises the pressure, but only as far as sheds the ranks below this one. A rank's own refusals never shed it.
func (p *priorities) refused(now time.Duration, rank int) {
	if most := float64(lowestRank - rank); p.pressure <= most {
		p.pressure, p.until = min(p.pressure+yieldStep, most), now+yieldFor
	}
}

// answered lowers the pressure a little, unless the rank is itself being shed.
func (p *priorities) answered(rank int) {
	if p.pressure <= float64(lowestRank-rank) {
		p.pressure = max(p.pressure-yieldStep*toleratedRefusals, 0)
	}
}
