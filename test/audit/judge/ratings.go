package judge

import (
	"slices"
	"strings"
	"time"
)

// dispatcherLimit is the queries a second that one dispatcher is planned to carry.
const dispatcherLimit = 50_000

func meanSize(classes []Class) (mean float64) {
	var shares float64
	for _, c := range classes {
		var sum, weights float64
		for _, s := range c.Sizes {
			sum, weights = sum+s.Products*s.Weight, weights+s.Weight
		}
		mean, shares = mean+c.Share*sum/weights, shares+c.Share
	}
	return mean / shares
}

func deadlines(classes []Class) (shortest, longest time.Duration) {
	shortest = Never
	for _, c := range classes {
		shortest, longest = min(shortest, c.Deadline), max(longest, c.Deadline)
	}
	return shortest, longest
}

// machineType returns a type with no capacity if the catalog lacks the name. A model's version, as in ranker/2:small, has its type's curve.
func (e *Evidence) machineType(name string) *Type {
	name = name[strings.LastIndexByte(name, ':')+1:]
	if i := slices.IndexFunc(e.Types, func(t Type) bool { return t.Name == name }); i >= 0 {
		return &e.Types[i]
	}
	return &Type{}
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

// ratings holds the rating between minShare of the healthy machines' limit and the limit of all that could serve.
// With several deadlines the first takes the shortest and the second the longest, which can only be lenient.
func (e *Evidence) ratings(r *Report) {
	machines := slices.Concat(e.Ledger, e.Own)
	for at := e.Start; at < e.End; at += time.Second / 2 {
		if e.excused(at, at) {
			continue
		}
		v := e.latest(at)
		shortest, longest := deadlines(v.Workload.Classes)
		size, states := meanSize(v.Workload.Classes), v.states()
		var able, healthy float64
		var count int
		for _, m := range machines {
			if m.Booted > at || m.Ended < at-e.Slack || e.lost(m.Machine, at) {
				continue
			}
			t, factor := e.machineType(m.Type), e.slowdown(m.Machine, at)
			able += t.limit(time.Duration(float64(longest)/factor)) / factor / size
			well := m.Booted <= max(e.Start, at-excuse) && inService(states[m.Machine]) && !e.harmed(m.Machine, at-excuse, at)
			if well && (states[m.Machine] != "warned" || e.noticeRuns(m.Machine, at)) {
				healthy, count = healthy+t.limit(shortest-e.pathDelay(m.Machine, at))/size, count+1
			}
		}
		if v.RatedQPS > able*1.02 {
			r.Add(Violation, "2.over-rated", "at %v version %d is rated %.0f, on machines whose limit is %.0f", at, v.Version, v.RatedQPS, able)
		}
		least := minShare(v.Workload.Classes, healthy*size)
		healthy = min(healthy, e.dispatchersLimit(at))
		if count >= 30 && !e.MayUnderRate && v.RatedQPS < least*healthy {
			r.Add(Violation, "2.under-rated", "at %v version %d is rated %.0f, on healthy machines whose limit is %.0f", at, v.Version, v.RatedQPS, healthy)
		}
	}
}

// minShare is the part of its limit, in products a second, that a pool must be rated at. It is less if the largest query
// takes much of what the pool can score in that query's deadline.
func minShare(classes []Class, limit float64) float64 {
	var largest, taken float64
	for _, c := range classes {
		for _, s := range c.Sizes {
			part := s.Products / (limit * c.Deadline.Seconds())
			occurs := c.Share > 0 && s.Weight > 0
			outranks := s.Products > largest || s.Products == largest && part < taken
			if occurs && outranks {
				largest, taken = s.Products, part
			}
		}
	}
	switch {
	case taken <= 0.1:
		return 0.8
	case taken <= 0.25:
		return 0.6
	}
	return 0
}

func (e *Evidence) lost(node string, at time.Duration) bool {
	return e.anyFault(func(f *Fault) bool { return f.cuts("dispatcher") && f.during(at, at) && slices.Contains(f.Nodes, node) })
}

// noticeRuns reports whether every notice that may be a warned machine's has over a window left.
func (e *Evidence) noticeRuns(machine string, at time.Duration) bool {
	given := func(f *Fault) bool { return f.warns(machine) && f.during(at-excuse, at) }
	return e.anyFault(given) && !e.anyFault(func(f *Fault) bool { return given(f) && f.Until-excuse-e.Slack <= at })
}

func (e *Evidence) harmed(machine string, from, to time.Duration) bool {
	return e.anyFault(func(f *Fault) bool {
		harms := f.cuts("dispatcher") || f.Kind == "slow" || f.Kind == "restart"
		return harms && f.during(from, to) && slices.Contains(f.Nodes, machine)
	})
}

func (e *Evidence) slowdown(machine string, at time.Duration) float64 {
	factor := 1.0
	for _, f := range e.Faults {
		if f.Kind == "slow" && f.during(at, at) && f.hits(machine) {
			factor = max(factor, f.Factor)
		}
	}
	return factor
}

// pathDelay is what noise adds between a client and a machine: four hops if dispatchers are victims, and two if only it is.
// Like a machine's recovery, the end of a delay may take a window to notice.
func (e *Evidence) pathDelay(machine string, at time.Duration) (sum time.Duration) {
	for _, f := range e.Faults {
		switch {
		case f.Kind != "noise" || !f.during(at-excuse, at):
		case f.Role == "dispatcher" || f.Role == "":
			sum += 4 * f.Delay
		case f.hits(machine):
			sum += 2 * f.Delay
		}
	}
	return sum
}

// playedDelay is what noise adds to a hop between clients, dispatchers and registrars.
func (e *Evidence) playedDelay(at time.Duration) (sum time.Duration) {
	for i := range e.Faults {
		if f := &e.Faults[i]; f.Kind == "noise" && f.Role != "worker" && f.during(at, at) {
			sum += f.Delay
		}
	}
	return sum
}

func (e *Evidence) dispatchersLimit(at time.Duration) float64 {
	alive := map[string]bool{}
	for _, s := range e.Used {
		if s.At <= max(at, e.Start) && !alive[s.Node] && !e.lost(s.Node, at) {
			alive[s.Node] = true
		}
	}
	return float64(len(alive)) * dispatcherLimit
}

func (v *Version) states() map[string]string {
	states := map[string]string{}
	for _, g := range v.Pool {
		for _, m := range g.Machines {
			states[m] = g.State
		}
	}
	return states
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
