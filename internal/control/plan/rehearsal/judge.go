package rehearsal

import (
	"slices"
	"time"
)

// Allowance is the share of queries that a trial may miss. A rating promises at most 1%, and the remainder is left for
// other luck and real hosts.
const Allowance = 0.006

// promised is the share that a rating may miss. It takes the place of Allowance for a Cell that is judged ByQueries.
const promised = 0.01

// That margin stands for the luck of the hours that a trial lacks. At a low rate a trial has many more windows, and past
// marginSteps they need only keep the promise. Otherwise the smallest pools would be rated for days, and the others for hours.
// A window of under fewQueries keeps the margin, since that is only a query or two. So does a cell of over fewMachines, where a higher
// rating lets a tenant's undeclared large queries into its share. See journal/small-pools-of-real-models.md.
const marginSteps, fewQueries, fewMachines = 100, 500, 2

// allowanceAt returns the share that may be missed in the window which starts at that step.
func (j *judge) allowanceAt(step int) float64 {
	if step > marginSteps && !j.strict {
		return promised
	}
	return Allowance
}

// A window is the promise's 10 s, or for a Minor cell, at least as long as windowQueries take to come. It slides by a tenth of itself.
const (
	windowSteps   = 10
	shortestStep  = time.Second
	windowQueries = 2000
)

// judge measures the part of a trial between its warm-up and the last queries, whose deadlines outlast it.
type judge struct {
	trial    *trial
	from, to time.Duration
	step     time.Duration // by which a window slides
	strict   bool          // every window keeps the margin
	types    []Usage

	// lost is set once one window has more misses than it may have, however the rest of it goes.
	lost           bool
	recent         []*query // missed in the latest window
	recentProducts int
	offered        float64 // the most products that a window is likely to have
	misses         int
}

type tally struct{ queries, products, missedQueries, missedProducts float64 }

func (a *tally) add(b tally) {
	*a = tally{a.queries + b.queries, a.products + b.products, a.missedQueries + b.missedQueries, a.missedProducts + b.missedProducts}
}

func (a *tally) misses() float64        { return a.missedQueries / max(a.queries, 1) }
func (a *tally) productMisses() float64 { return a.missedProducts / max(a.products, 1) }

func newJudge(t *trial, qps float64) *judge {
	end, deadline := t.queries[len(t.queries)-1].Arrived, t.cell.Workload.LongestDeadline()
	j := &judge{trial: t, step: shortestStep, types: make([]Usage, len(t.cell.Counts))}
	j.from, j.to = min(end/3, max(1500*time.Millisecond, 5*deadline)), max(end-deadline, 2*end/3)
	if t.cell.Minor {
		j.step = max(shortestStep, seconds(windowQueries/qps)/windowSteps)
	}
	machines := 0
	for _, count := range t.cell.Counts {
		machines += count * len(t.cells)
	}
	j.strict = machines > fewMachines || qps*(windowSteps*j.step).Seconds() < fewQueries
	// The fifth more covers a window that happens to be offered more than the mean.
	j.offered = 1.2 * qps * t.cell.Workload.MeanSize() * min(j.to-j.from, windowSteps*j.step).Seconds()
	return j
}

func (j *judge) ran(m *machine, c *batch, products int) {
	u := &j.types[m.typeIndex]
	slots := len(j.trial.cells) * j.trial.cell.Counts[m.typeIndex] * c.machine.Type.Slots
	u.Busy += float64(max(0, min(c.finish, j.to)-max(c.start, j.from))) / float64(j.to-j.from) / float64(slots)
	if c.start < j.from || c.start >= j.to {
		return
	}
	u.Batches++
	u.Products += products
	if m.Throttled() {
		u.ThrottledBatches++
	}
}

func (j *judge) missed(q *query) {
	if j.trial.cell.ByQueries {
		j.misses++
		j.lost = float64(j.misses) > promised*float64(len(j.trial.queries))
		return
	}
	j.recent, j.recentProducts = append(j.recent, q), j.recentProducts+q.size
	for j.recent[0].Arrived < q.Arrived-windowSteps*j.step {
		j.recent, j.recentProducts = j.recent[1:], j.recentProducts-j.recent[0].size
	}
	j.lost = j.lost || float64(j.recentProducts) > j.allowanceAt(int((q.Arrived-j.from)/j.step))*j.offered
}

func (j *judge) result() Result {
	w := j.trial.cell.Workload
	var all tally
	var waits []time.Duration
	steps := map[int]tally{}
	groups := make([]tally, quartiles+len(w.Classes))
	for i := range j.trial.queries {
		q := &j.trial.queries[i]
		outside := q.Arrived < j.from || q.Arrived >= j.to
		if outside || (!q.Ended && q.Deadline > j.trial.now) {
			continue
		}
		one := tally{queries: 1, products: float64(q.size)}
		if q.took == 0 {
			one.missedQueries, one.missedProducts = one.queries, one.products
		} else if i%16 == 0 {
			waits = append(waits, q.took)
		}
		all.add(one)
		groups[q.quartile].add(one)
		groups[quartiles+q.class].add(one)
		step := steps[int((q.Arrived-j.from)/j.step)]
		step.add(one)
		steps[int((q.Arrived-j.from)/j.step)] = step
	}
	r := Result{Misses: all.misses(), ProductMisses: all.productMisses(), Types: j.types}
	var allowed bool
	r.WorstWindow, allowed = j.judgeWindows(steps)
	for i := range groups {
		r.WorstGroup = max(r.WorstGroup, groups[i].misses())
	}
	slices.Sort(waits)
	if len(waits) > 0 {
		r.Median = waits[len(waits)/2]
	}
	served := all.products - all.missedProducts
	r.Held = all.queries > 0 && allowed && r.WorstGroup <= Allowance
	if j.trial.cell.ByQueries {
		r.Held = all.queries > 0 && r.Misses <= promised
		served = all.products * (1 - r.Misses)
	}
	r.SustainedQPS = (served - j.onCredit()) / (j.to - j.from).Seconds() / w.MeanSize()
	r.OfferedQPS = all.products / (j.to - j.from).Seconds() / w.MeanSize()
	return r
}

// judgeWindows returns the highest share that a window missed, and whether each stayed within its allowance.
func (j *judge) judgeWindows(steps map[int]tally) (worst float64, allowed bool) {
	allowed = true
	last := max(0, int((j.to-j.from)/j.step)+1-windowSteps)
	for step, t := range steps {
		if t.missedQueries == 0 {
			continue
		}
		for first := max(0, step+1-windowSteps); first <= min(step, last); first++ {
			var window tally
			for i := range windowSteps {
				window.add(steps[first+i])
			}
			missed := max(window.misses(), window.productMisses())
			worst, allowed = max(worst, missed), allowed && missed <= j.allowanceAt(first)
		}
	}
	return worst, allowed
}

// onCredit returns the products that were served by running above a sustained share, which can't go on.
func (j *judge) onCredit() float64 {
	products := 0.0
	for i, u := range j.types {
		// A throttled machine is over its share for good, and pays for that in speed.
		if share := j.trial.catalog.Types[i].SustainedShare(); u.Busy > share && 2*u.ThrottledBatches < u.Batches {
			products += float64(u.Products) * (1 - share/u.Busy)
		}
	}
	return products
}
