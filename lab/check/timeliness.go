package check

import (
	"slices"
	"time"

	"larkspur/lab/record"
)

// busyClientQueries is how many judged queries make a client busy. With fewer, its share is mostly chance.
const busyClientQueries = 1000

// maxFrozenShare is the share of the time for which noise may freeze its victims, and its start still excuse nothing.
// The last digit keeps a sum of exactly 2% from passing it by rounding.
const maxFrozenShare = 0.02 + 1e-12

// opensWindow reports whether the start of some noise excuses anything.
func opensWindow(noise *record.Fault) bool { return noise.Delay > 0 || noise.Frozen > maxFrozenShare }

// excused returns the 10 s from each fault, which promise 2 doesn't cover. For the chosen classes each span opens one
// deadline earlier, because a query that is still open when its dispatcher dies is lost to that fault too.
func excused(run *record.Run, faults []record.Fault, chosen func(class string) bool) spans {
	var starts []time.Duration
	for _, f := range faults {
		switch f.Kind {
		case record.Kill, record.Pause, record.Partition, record.Slow, record.SlowHost:
			starts = append(starts, f.At)
		case record.Noise:
			if opensWindow(&f) {
				starts = append(starts, f.At)
			}
		case record.Reclaim:
			// A notice of 10 s must not become an excuse by being noted a moment short.
			if f.Until-f.At < Window-run.ClockError {
				starts = append(starts, f.At)
			}
		}
	}
	phases := run.Phases()
	for _, p := range phases[1:] {
		starts = append(starts, p.At)
	}
	var list []Span
	for _, at := range starts {
		list = append(list, Span{at - run.ClockError, at + Window})
		for i, p := range phases {
			until := at
			if i+1 < len(phases) {
				until = min(at, phases[i+1].At)
			}
			for _, c := range p.Classes {
				if chosen(c.Name) {
					list = append(list, Span{max(p.At, at-c.Deadline-run.ClockError), until})
				}
			}
		}
	}
	return union(list)
}

// timeliness judges what promise 2 says of answers.
func (j *judge) timeliness() {
	t := j.tally
	var atRating, above []int
	rated := make([]float64, t.buckets)
	var current *record.Version
	var meanSize float64
	loads := j.tenantLoads()
	owed, bound := loads.owed, "the rating"
	for i := range t.buckets {
		middle := t.start(i+1) - t.step/2
		// A flood may begin or end within a bucket, whose queries are then partly above the rating.
		on, over, products := loads.floodOver(t.start(i))
		if !over {
			on, over, products = loads.floodOver(t.start(i+1) - 1)
		}
		if flooded, ofModels := loads.modelFlooded(t.start(i), t.start(i+1)); flooded && (!over || ofModels < products) {
			over, products = true, ofModels
		}
		if over {
			above, rated[i] = append(above, i), products*t.step.Seconds()
			continue
		} else if on || !j.Versions.Exceeded(j.run, middle) {
			atRating = append(atRating, i)
			continue
		}
		v := j.Versions.At(middle)
		ratedQPS := v.RatedQPS
		if owed.has(middle) {
			ratedQPS = max(ratedQPS, j.fixedDemand())
		}
		if !exceeds(j.run, middle, ratedQPS) {
			atRating, bound = append(atRating, i), "the rating or the fixed demand"
			continue
		}
		if v != current {
			current, meanSize = v, v.Workload.MeanSize()
		}
		above, rated[i] = append(above, i), ratedQPS*meanSize*t.step.Seconds()
	}
	j.groups(atRating)
	atRating, above = t.outside(j.Excused, atRating), t.outside(j.Excused, above)
	j.AtRating, j.AboveRating = t.start(len(atRating)), t.start(len(above))

	j.LowestShare = j.enforce(t.all().windows(atRating, nil), rule{InTimeQueries, 99, "queries at or below " + bound + " were in time",
		func(w *window) (uint64, uint64) { return w.InTime, w.Offered }})
	j.enforce(t.all().windows(atRating, nil), rule{InTimeProduct, 99, "products at or below " + bound + " were in time",
		func(w *window) (uint64, uint64) { return w.InTimeProducts, w.Products }})
	j.tenants(slices.Sorted(slices.Values(slices.Concat(atRating, above))), loads)
	j.models(loads)
	j.bystanderGroups(above, loads)
	j.LowestAnsweredShare = 1
	for w := range t.all().windows(t.outside(j.Excused, t.everyBucket()), nil) {
		j.LowestAnsweredShare = min(j.LowestAnsweredShare, Share(w.Answered, w.Offered))
	}

	// Above the rating, a short answer counts, and so do its products.
	j.enforce(t.all().windows(above, nil), rule{Shedding, 99, "queries above the rating that weren't refused at once as overloaded were in time",
		func(w *window) (uint64, uint64) { return w.Answered, w.Offered - w.Shed }})
	// Just above the rating, or with smaller queries than it assumes, fewer products may be offered than are rated.
	j.enforce(t.all().windows(above, rated), rule{Goodput, 97, "rated products were in time",
		func(w *window) (uint64, uint64) { return w.ScoredProducts, min(w.Products, uint64(max(w.rated, 0))) }})
}

// sumGroups adds up each column, over the run and over the judged buckets.
func (t *Tally) sumGroups(judged []int) []Group {
	groups := make([]Group, len(t.groups))
	for bucket := range t.buckets {
		counted := len(judged) > 0 && judged[0] == bucket
		if counted {
			judged = judged[1:]
		}
		for column, cell := range t.Groups[bucket*len(groups):][:len(groups)] {
			g, offered, inTime := &groups[column], uint64(cell[0]), uint64(cell[0]-cell[1])
			g.Offered, g.InTime = g.Offered+offered, g.InTime+inTime
			if counted {
				g.Judged, g.JudgedInTime = g.Judged+offered, g.JudgedInTime+inTime
			}
		}
	}
	return groups
}

// groups judges each over the buckets at the rating. A class is excused only by its own deadline, not by another's longer one.
func (j *judge) groups(atRating []int) {
	t := j.tally
	groups := t.sumGroups(t.outside(j.Excused, atRating))[:t.shared]
	for _, p := range j.run.Phases() {
		for _, c := range p.Classes {
			column := slices.Index(t.groups, "class "+c.Name)
			own := excused(j.run, j.facts.Faults, func(class string) bool { return class == c.Name })
			groups[column] = t.sumGroups(t.outside(own, atRating))[column]
		}
	}
	for column, g := range groups {
		g.Name = t.groups[column]
		if g.Offered > 0 {
			j.Groups = append(j.Groups, g)
		}
		j.holdGroup(InTimeGroup, column, g, "queries at or below the rating in time")
	}
}

func (j *judge) holdGroup(clause Clause, column int, g Group, what string) {
	if t := j.tally; !holds(g.JudgedInTime, g.Judged) && (!t.isClient(column) || g.Judged >= busyClientQueries) {
		j.violateOver(clause, j.run.End(), extent{until: j.run.End()}, "over the run, %s had %d of %d %s: %.3f%%, under 99%%",
			t.groups[column], g.JudgedInTime, g.Judged, what, 100*Share(g.JudgedInTime, g.Judged))
	}
}
