// Package logged works out a scenario's traffic from a prediction log.
package logged

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/serve/predlog/logfile"
	"larkspur/lab/scenario"
)

const (
	// mostClasses is a scenario's limit.
	mostClasses = 32
	// sameDeadline is how near two deadlines must be to share a class. A gRPC caller's own timeout shortens each by a little.
	sameDeadline = 0.1
	// rareShare of the queries may be in no class. A few odd deadlines would otherwise decide the plan.
	rareShare = 0.01
	// leastRows give a rate within 10%.
	leastRows = 100
)

// Log is what a prediction log says of the traffic.
type Log struct {
	scenario.Traffic
	Rows  int
	Start time.Time
	// Models has the names that its queries have called, in order.
	Models []string
	// Dropped is how many rows its writers have dropped. The load leaves them out.
	Dropped uint64
}

// tally is all that is kept of the rows, so that a log of any length can be read.
type tally struct {
	rows        int
	first, last time.Time
	seconds     map[int64]span
	sizes       map[time.Duration]map[int]float64 // queries, by deadline and size
}

// Read reads the log at a path, which is as for logfile.ReadArrivals. Unless model is empty, it takes only the queries that called that.
func Read(path, model string) (*Log, error) {
	t, called := tally{seconds: map[int64]span{}, sizes: map[time.Duration]map[int]float64{}}, map[string]bool{}
	dropped, err := logfile.ReadArrivals(path, func(a logfile.Arrival) {
		if a.Model != "" {
			called[a.Model] = true
		}
		if model == "" || a.Model == model {
			t.add(a)
		}
	})
	l := &Log{Rows: t.rows, Models: slices.Sorted(maps.Keys(called)), Dropped: dropped}
	switch {
	case err != nil:
		return nil, err
	case model != "" && !called[model]:
		return nil, fmt.Errorf("no query in %s calls %q; they call %.64q", path, model, l.Models[:min(len(l.Models), 16)])
	case t.rows < leastRows:
		return nil, fmt.Errorf("%s has %d rows, and it takes %d to tell a load: log for longer, or log a larger share", path, t.rows, leastRows)
	case len(t.sizes) == 0:
		return nil, fmt.Errorf("every query in %s was refused before its products were read, so it gives no sizes", path)
	case t.last.Sub(t.first) < time.Second:
		return nil, fmt.Errorf("%s covers %v, and it takes 1s to tell a load", path, t.last.Sub(t.first))
	case model != "":
		l.Models = []string{model}
	}
	if len(l.Models) == 1 {
		l.Callee = l.Models[0]
	}
	l.Classes = t.classes()
	l.Start, l.Load = t.first, loadOf(t.spans())
	return l, nil
}

func (t *tally) add(a logfile.Arrival) {
	if t.rows == 0 || a.Time.Before(t.first) {
		t.first = a.Time
	}
	if a.Time.After(t.last) {
		t.last = a.Time
	}
	t.rows++
	t.seconds[a.Time.Unix()] = t.seconds[a.Time.Unix()].plus(span{rows: 1, queries: a.Queries, variance: a.Queries * a.Queries})
	if a.Size == 0 {
		return
	}
	deadline := a.Deadline.Round(time.Millisecond)
	if t.sizes[deadline] == nil {
		t.sizes[deadline] = map[int]float64{}
	}
	t.sizes[deadline][a.Size] += a.Queries
}

// classes makes a class of the commonest deadline and those near it, then of the commonest that is left, and so on.
func (t *tally) classes() (classes []catalog.Class) {
	queries, all := map[time.Duration]float64{}, 0.0
	left := slices.Sorted(maps.Keys(t.sizes))
	for _, deadline := range left {
		queries[deadline] = total(sizesOf(t.sizes[deadline]))
		all += queries[deadline]
	}
	slices.SortStableFunc(left, func(a, b time.Duration) int { return cmp.Compare(queries[b], queries[a]) })
	for covered := 0.0; len(left) > 0 && covered < 1-rareShare && len(classes) < mostClasses; {
		commonest, merged := left[0], map[int]float64{}
		isNear := func(d time.Duration) bool { return math.Abs(float64(d-commonest)) <= sameDeadline*float64(commonest) }
		for _, deadline := range left {
			if isNear(deadline) {
				for size, n := range t.sizes[deadline] {
					merged[size] += n
				}
			}
		}
		c := catalog.Class{Name: fmt.Sprintf("in-%dms", commonest.Milliseconds()), Deadline: commonest, Sizes: sizesOf(merged)}
		own := total(c.Sizes)
		for i := range c.Sizes {
			c.Sizes[i].Weight /= own
		}
		c.Share = own / all
		classes, covered, left = append(classes, c), covered+c.Share, slices.DeleteFunc(left, isNear)
	}
	return classes
}

func sizesOf(queries map[int]float64) (sizes []catalog.Size) {
	for _, products := range slices.Sorted(maps.Keys(queries)) {
		sizes = append(sizes, catalog.Size{Products: products, Weight: queries[products]})
	}
	return sizes
}

func total(sizes []catalog.Size) (sum float64) {
	for _, s := range sizes {
		sum += s.Weight
	}
	return sum
}

// String tells a user what was read.
func (l *Log) String() string {
	workload, peak := catalog.Workload{Classes: l.Classes}, l.Load.Peak(0)
	peakAt := l.Load[slices.IndexFunc(l.Load, func(p scenario.LoadPoint) bool { return p.QPS == peak })].At
	var deadlines []time.Duration
	for _, c := range l.Classes {
		deadlines = append(deadlines, c.Deadline)
	}
	s := fmt.Sprintf("The log has %d rows over %v, from %s. Its peak is %.0f queries a second, after %v. They have %.0f products on average, and the deadlines %v.",
		l.Rows, l.Load.End().Round(time.Second), l.Start.UTC().Format(time.RFC3339), peak, peakAt.Round(time.Second), workload.MeanSize(), deadlines)
	if len(l.Models) > 1 {
		s += fmt.Sprintf("\nThey call %d models or pipelines, which count as one. --log-model takes only one's queries.", len(l.Models))
	}
	if l.Dropped > 0 {
		s += fmt.Sprintf("\nIts dispatchers dropped %d more rows, so the real load was higher.", l.Dropped)
	}
	return s
}
