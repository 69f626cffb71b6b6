package report

import (
	"cmp"
	"slices"

	"larkspur/lab/check"
)

func (r *Result) countRollouts(rollouts check.Rollouts) {
	r.Rollouts, r.UnfinishedRollouts = rollouts.Count, rollouts.Unfinished
	if rollouts.Count > 0 {
		r.SlowestRollout = new(ms(rollouts.Slowest) / 1e3)
	}
}

func (r *Result) rolloutsText() string {
	switch {
	case r.SlowestRollout == nil:
		return ""
	case r.UnfinishedRollouts > 0:
		return format("%d, of which %d had not ended with the run; the slowest took at least %.1f s", r.Rollouts, r.UnfinishedRollouts, *r.SlowestRollout)
	}
	return format("%d; the slowest took %.1f s", r.Rollouts, *r.SlowestRollout)
}

func (r *Result) modelsText() string {
	if len(r.Models) == 0 {
		return ""
	}
	worst := slices.MinFunc(r.Models, func(a, b check.Model) int { return cmp.Compare(a.LowestShare, b.LowestShare) })
	return format("of %d, %s had the worst window, with %s answered", len(r.Models), worst.Name, percent(worst.LowestShare))
}
