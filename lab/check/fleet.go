package check

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/plan"
	"larkspur/lab/record"
)

// fleet is what the ledger, the versions and the faults show of the machines.
type fleet struct {
	actual *catalog.Catalog
	// hit has the faults of each machine, other than noise. wanted says when it was in the saved pool, and not draining.
	hit    map[string][]*record.Fault
	wanted map[string]spans
	noise  []noise
	// epochs divide all time wherever a delay starts or stops counting.
	epochs []Span
	// These are set only in a run with a pipeline. models is by machine.
	pools  []modelPool
	models map[string]string
}

// noise is one event's delay.
type noise struct {
	*record.Fault
	victims map[string]bool
	// The record doesn't say which dispatcher a machine worked for, so these bound what its own one suffered.
	someDispatcher, everyDispatcher bool
}

func newFleet(run *record.Run, facts *record.Facts, versions History, r *reach) *fleet {
	fl := &fleet{
		actual: &run.Scenario.Actual, hit: map[string][]*record.Fault{},
		wanted: versions.members(func(g *record.Group) bool { return g.State != record.Draining }),
	}
	if run.Scenario.Pipeline() != nil {
		fl.pools, fl.models = poolsOf(run.Scenario), modelsOfMachines(versions)
	}
	edges := []time.Duration{-node.Never, node.Never}
	for i := range facts.Faults {
		switch f := &facts.Faults[i]; {
		case f.Kind == record.Noise:
			n := noise{Fault: f, victims: map[string]bool{}, everyDispatcher: true}
			for _, name := range f.Nodes {
				n.victims[name] = true
			}
			for _, d := range r.members[node.Dispatcher] {
				hit := len(f.Nodes) == 0 || n.victims[d.Name]
				n.someDispatcher, n.everyDispatcher = n.someDispatcher || hit, n.everyDispatcher && hit
			}
			fl.noise, edges = append(fl.noise, n), append(edges, f.At, f.Until, later(f.Until, Window))
		case f.Role == node.Worker || f.Kind == record.Reclaim || f.Kind == record.Slow:
			for _, name := range f.Nodes {
				fl.hit[name] = append(fl.hit[name], f)
			}
		}
	}
	slices.Sort(edges)
	for i := 1; i < len(edges); i++ {
		if edges[i-1] < edges[i] {
			fl.epochs = append(fl.epochs, Span{edges[i-1], edges[i]})
		}
	}
	return fl
}

// A query makes two hops between its client and its dispatcher, and two between that and its machine.
const hopsEachLeg = 2

// minDelay is the least that noise can have added to the path of a machine's queries at t.
func (fl *fleet) minDelay(machine string, t time.Duration) (sum time.Duration) {
	for _, n := range fl.noise {
		if n.At <= t && t < n.Until {
			sum += n.onPath(n.everyDispatcher, n.victims[machine])
		}
	}
	return sum
}

// maxDelay is the most. It still counts a delay for a window after its end, in which the controllers may notice that.
func (fl *fleet) maxDelay(machine string, t time.Duration) (sum time.Duration) {
	for _, n := range fl.noise {
		if n.At <= t && t < later(n.Until, Window) {
			sum += n.onPath(n.someDispatcher, n.victims[machine])
		}
	}
	return sum
}

func (n *noise) onPath(dispatcher, machine bool) time.Duration {
	switch {
	case dispatcher:
		return 2 * hopsEachLeg * n.Delay
	case machine:
		return hopsEachLeg * n.Delay
	}
	return 0
}

// kind is a set of machines that have one limit each.
type kind struct {
	machineType string
	delay       time.Duration
	model       string // as in a modelPool
}

// census counts machines. A slowed one is a fraction.
type census map[kind]float64

// pools divides the machines by their delay, and rounds fractions up.
func (c census) pools() map[time.Duration]plan.Pool {
	pools := map[time.Duration]plan.Pool{}
	for k, count := range c {
		if n := int(math.Ceil(count - 1e-6)); n > 0 {
			if pools[k.delay] == nil {
				pools[k.delay] = plan.Pool{}
			}
			pools[k.delay][k.machineType] += n
		}
	}
	return pools
}

func (c census) machines() (n int) {
	for _, pool := range c.pools() {
		n += pool.Machines()
	}
	return n
}

// limit returns the limit of the machines, each for the deadlines less its delay. It is exact unless both the delays and
// the deadlines differ. Then it may be low, since it gives the machines of each delay the whole mix of classes.
func (fl *fleet) limit(c census, classes []catalog.Class) (qps float64) {
	if fl.pools != nil {
		return fl.pipelineLimit(c, classes, false)
	}
	pools := c.pools()
	for _, delay := range slices.Sorted(maps.Keys(pools)) {
		qps += plan.Limit(fl.actual, shortened(classes, delay), pools[delay])
	}
	return qps
}

// highLimit is never low. Where limit may be, it gives every machine the least delay that any has.
func (fl *fleet) highLimit(c census, classes []catalog.Class) float64 {
	if fl.pools != nil {
		return fl.pipelineLimit(c, classes, true)
	}
	delays := slices.Collect(maps.Keys(c.pools()))
	if len(delays) < 2 || !slices.ContainsFunc(classes, func(class catalog.Class) bool { return class.Deadline != classes[0].Deadline }) {
		return fl.limit(c, classes)
	}
	alike := census{}
	for k, count := range c {
		alike[kind{k.machineType, slices.Min(delays), k.model}] += count
	}
	return fl.limit(alike, classes)
}

// shortened returns a workload whose deadlines are less a delay.
func shortened(classes []catalog.Class, delay time.Duration) *catalog.Workload {
	w := &catalog.Workload{Classes: slices.Clone(classes), GapCV: 1}
	for i := range w.Classes {
		w.Classes[i].Deadline = max(0, w.Classes[i].Deadline-delay)
	}
	return w
}

// step is a change in the number of machines of one kind.
type step struct {
	at time.Duration
	kind
	by float64
}

// timeline counts machines over time.
type timeline struct {
	*fleet
	delay func(machine string, t time.Duration) time.Duration
	steps []step
}

func (tl *timeline) add(r *record.Rental, during spans, weight float64) {
	for _, epoch := range tl.epochs {
		k := kind{r.Type, tl.delay(r.Machine, epoch.From), tl.models[r.Machine]}
		for _, s := range during.within(spans{epoch}) {
			tl.steps = append(tl.steps, step{s.From, k, weight}, step{s.To, k, -weight})
		}
	}
}

// stretches divides the time from 0 to end wherever the machines change, and at the cuts. The census is reused.
func (tl *timeline) stretches(end time.Duration, cuts []time.Duration) iter.Seq2[Span, census] {
	steps := append(slices.Clone(tl.steps), step{at: 0}, step{at: end})
	for _, at := range cuts {
		steps = append(steps, step{at: at})
	}
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	return func(yield func(Span, census) bool) {
		c := census{}
		for i := 0; steps[i].at < end; i++ {
			c[steps[i].kind] += steps[i].by
			if s := (Span{max(steps[i].at, 0), steps[i+1].at}); s.From < s.To && !yield(s, c) {
				return
			}
		}
	}
}

// ableSpans says when a machine could have run a batch, however slowly.
func (fl *fleet) ableSpans(r *record.Rental) spans {
	var down []Span
	for _, f := range fl.hit[r.Machine] {
		if f.Kind == record.Reclaim {
			down = append(down, Span{f.Until, node.Never})
		} else if f.Cuts(node.Dispatcher) {
			down = append(down, Span{f.At, cmp.Or(f.Restarted, f.Until)})
		}
	}
	return spans{{r.Booted, r.Ended}}.minus(union(down))
}

// addAble counts a machine during some of its ableSpans, and as a fraction while it was slowed.
func (fl *fleet) addAble(tl *timeline, r *record.Rental, up spans) {
	for _, f := range fl.hit[r.Machine] {
		if f.Kind == record.Slow && f.Factor > 0 {
			slowed := up.within(spans{{f.At, f.Until}})
			tl.add(r, slowed, 1/f.Factor)
			up = up.minus(slowed)
		}
	}
	tl.add(r, up, 1)
}

// healthySpans says when the rating had to count a machine. Controllers get one window to notice that it has booted or
// recovered, and may drop a warned one a window before its end, since the rating has to fall first.
func (fl *fleet) healthySpans(r *record.Rental) spans {
	var unwell []Span
	for _, f := range fl.hit[r.Machine] {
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
	return spans{{from, r.Ended}}.minus(union(unwell)).within(fl.wanted[r.Machine])
}
