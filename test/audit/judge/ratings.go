package judge

import (
	"slices"
	"time"
)

func (v *Version) meanSize() (mean float64) {
	var shares float64
	for _, c := range v.Workload.Classes {
		var sum, weights float64
		for _, s := range c.Sizes {
			sum, weights = sum+s.Products*s.Weight, weights+s.Weight
		}
		mean, shares = mean+c.Share*sum/weights, shares+c.Share
	}
	return mean / shares
}

// limit is in products a second. On a straight piece of curve the best rate is at one end, or where it meets the deadline.
func (t *Type) limit(deadline time.Duration) (best float64) {
	for i, p := range t.Curve {
		if p.Time <= deadline {
			best = max(best, p.Products/p.Time.Seconds())
		} else if i > 0 && t.Curve[i-1].Time < deadline {
			q := t.Curve[i-1]
			best = max(best, (q.Products+(p.Products-q.Products)*float64(deadline-q.Time)/float64(p.Time-q.Time))/deadline.Seconds())
		}
	}
	if t.Burst.Share > 0 {
		best *= t.Burst.Share
	}
	return best * t.Slots
}

// ratings holds the rating between 80% of the healthy machines' limit and the limit of all that could serve.
// With several deadlines the first takes the shortest and the second the longest, which can only be lenient.
func (e *Evidence) ratings(r *Report) {
	for at := e.Start; at < e.End; at += time.Second / 2 {
		if e.excused(at, at) {
			continue
		}
		v := e.latest(at)
		shortest, longest := Never, time.Duration(0)
		for _, c := range v.Workload.Classes {
			shortest, longest = min(shortest, c.Deadline), max(longest, c.Deadline)
		}
		var able, healthy float64
		var count int
		for _, m := range e.Ledger {
			i := slices.IndexFunc(e.Types, func(t Type) bool { return t.Name == m.Type })
			if i < 0 || m.Booted > at || m.Ended < at-e.Slack || e.harmed(m.Machine, at, at) {
				continue
			}
			able += e.Types[i].limit(longest) / v.meanSize()
			if m.Booted <= max(e.Start, at-excuse) && v.state(m.Machine) == "serving" && !e.harmed(m.Machine, at-excuse, at) {
				healthy, count = healthy+e.Types[i].limit(shortest)/v.meanSize(), count+1
			}
		}
		if v.RatedQPS > able*1.02 {
			r.Add(Violation, "2.over-rated", "at %v version %d is rated %.0f, on machines whose limit is %.0f", at, v.Version, v.RatedQPS, able)
		}
		if count >= 30 && v.RatedQPS < 0.8*healthy {
			r.Add(Violation, "2.under-rated", "at %v version %d is rated %.0f, on healthy machines whose limit is %.0f", at, v.Version, v.RatedQPS, healthy)
		}
	}
}

func (e *Evidence) harmed(machine string, from, to time.Duration) bool {
	return e.anyFault(func(f *Fault) bool {
		return f.cuts("dispatcher") && f.during(from, to) && slices.Contains(f.Nodes, machine)
	})
}

// state is empty for a machine that the version lacks.
func (v *Version) state(machine string) string {
	for _, g := range v.Pool {
		if slices.Contains(g.Machines, machine) {
			return g.State
		}
	}
	return ""
}
