package check

import (
	"cmp"
	"math"
	"slices"
	"time"

	"larkspur/internal/lab/record"
	"larkspur/internal/node"
	"larkspur/internal/plan"
)

const (
	leastRating    = 0.8 // of the healthy machines' limit
	leastMachines  = 30
	burstiestGapCV = 2
	// mostRating allows for what can lift a pool a little over its limit: the 1% of misses, speed spread and credit.
	mostRating = 1.02
)

// baselines are the policies that the promise exempts from the clause on under-rating. They are named here, and not
// asked of the planner, so that no new policy can become exempt by accident.
var baselines = []string{"kairos", "kairos-guarded", "least-request"}

// change is a step in the number of machines of one type.
type change struct {
	at          time.Duration
	machineType string
	by          float64
}

type changes []change

func (c *changes) add(machineType string, during spans, weight float64) {
	for _, s := range during {
		*c = append(*c, change{s.From, machineType, weight}, change{s.To, machineType, -weight})
	}
}

// ratings holds the rating between the bounds that the machines set, as the ledger and the faults show them.
func (j *judge) ratings() {
	if len(j.Versions) == 0 {
		return
	}
	hit := map[string][]*record.Fault{}
	for i := range j.facts.Faults {
		if f := &j.facts.Faults[i]; f.Role == node.Worker || f.Kind == record.Reclaim || f.Kind == record.Slow {
			for _, name := range f.Nodes {
				hit[name] = append(hit[name], f)
			}
		}
	}
	wanted := j.Versions.members(func(g *record.Group) bool { return g.State != record.Draining })
	var able, healthy changes
	for i := range j.facts.Ledger {
		r := &j.facts.Ledger[i]
		able.addAble(r, hit[r.Machine])
		healthy.add(r.Type, healthySpans(r, hit[r.Machine]).within(wanted[r.Machine]), 1)
	}

	j.bound(able, OverRated, "above the limit of the %d machines that could serve, %.0f",
		func(rated, limit float64, _ int) bool { return rated > mostRating*limit })
	if !slices.Contains(baselines, j.run.Policy) && j.run.Scenario.Workload.GapCV <= burstiestGapCV {
		j.bound(healthy, UnderRated, "under 80%% of the limit of the %d healthy machines, %.0f",
			func(rated, limit float64, machines int) bool {
				return machines >= leastMachines && rated < leastRating*limit
			})
	}
}

// addAble counts a machine whenever it could have run a call, and a slowed one as a fraction.
func (c *changes) addAble(r *record.Rental, faults []*record.Fault) {
	var down []Span
	for _, f := range faults {
		if f.Kind == record.Reclaim {
			down = append(down, Span{f.Until, node.Never})
		} else if f.Cuts(node.Dispatcher) {
			down = append(down, Span{f.At, f.Until})
		}
	}
	up := spans{{r.Booted, r.Ended}}.minus(union(down))
	for _, f := range faults {
		if f.Kind == record.Slow && f.Factor > 0 {
			slowed := up.within(spans{{f.At, f.Until}})
			c.add(r.Type, slowed, 1/f.Factor)
			up = up.minus(slowed)
		}
	}
	c.add(r.Type, up, 1)
}

// healthySpans says when the rating had to count a machine. Controllers get one window to notice that it has booted or
// recovered, and may drop a warned one a window before its end, since the rating has to fall first.
func healthySpans(r *record.Rental, faults []*record.Fault) spans {
	var unwell []Span
	for _, f := range faults {
		if f.Kind == record.Reclaim {
			unwell = append(unwell, Span{f.Until - Window, node.Never})
		} else {
			unwell = append(unwell, Span{f.At, later(f.Until, Window)})
		}
	}
	from := r.Booted
	if from > 0 {
		from = later(from, Window)
	}
	return spans{{from, r.Ended}}.minus(union(unwell))
}

// bound reports each stretch in which the rating broke a bound, if more of it is unexcused than clocks can explain.
func (j *judge) bound(list changes, clause Clause, what string, broken func(rated, limit float64, machines int) bool) {
	for i := range j.Versions {
		list = append(list, change{at: j.Versions[i].At})
	}
	list = append(list, change{at: 0}, change{at: j.run.End()})
	slices.SortStableFunc(list, func(a, b change) int { return cmp.Compare(a.at, b.at) })

	var (
		counts       = map[string]float64{}
		stretch      spans
		rated, limit float64 // at the stretch's start
		machines     int
	)
	report := func() {
		if d := stretch.length(); d > j.run.ClockError {
			j.violate(clause, stretch[0].From, "for %v the rating of %.0f queries a second was "+what, d.Round(time.Millisecond), rated, machines, limit)
		}
		stretch = nil
	}
	for i := 0; list[i].at < j.run.End(); i++ {
		c := list[i]
		counts[c.machineType] += c.by
		judged := spans{{max(c.at, 0), list[i+1].at}}.minus(j.Excused)
		if len(judged) == 0 {
			continue
		}
		pool, size := plan.Pool{}, 0
		for _, t := range j.run.Scenario.Catalog.Types {
			pool[t.Name] = int(math.Ceil(counts[t.Name] - 1e-6))
			size += pool[t.Name]
		}
		v := j.Versions.At(c.at)
		l := plan.Limit(&j.run.Scenario.Actual, &v.Workload, pool)
		if !broken(v.RatedQPS, l, size) {
			report()
			continue
		}
		if stretch == nil {
			rated, limit, machines = v.RatedQPS, l, size
		}
		stretch = append(stretch, judged...)
	}
	report()
}
