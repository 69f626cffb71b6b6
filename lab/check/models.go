package check

import (
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/lab/scenario"
)

const (
	// modelWindowQueries is the fewest queries in one of a model's windows.
	modelWindowQueries = 2000
	// afterZoneLoss is the time that the lowest share of any model leaves out.
	afterZoneLoss = 30 * time.Second
)

// padded fills a window of fewer than modelWindowQueries queries with ones that went well. Only a model that has too few in the
// whole run gets such a window, and it then fails only if it would have whatever came next.
func padded(good, all, queries uint64) (paddedGood, paddedAll uint64) {
	if queries == 0 || queries >= modelWindowQueries {
		return good, all
	}
	extra := all * (modelWindowQueries - queries) / queries
	return good + extra, all + extra
}

// models judges the clause that each model keeps its 99% while its own load is within its own rating. With one model that
// is the clause on the whole pool.
func (j *judge) models(loads *tenantLoads) {
	s, within := j.run.Scenario, j.withinOwnRating(loads)
	j.LowestModelShare = 1
	for model := range s.ModelCount() {
		own, name := j.tally.ofModel(model), s.ModelID(model).Model
		lowest := 1.0
		for w := range own.windowsOf(modelWindowQueries, own.outside(j.leftOut(model), own.everyBucket()), nil) {
			lowest = min(lowest, Share(w.Answered, w.Offered))
		}
		j.LowestModelShare = min(j.LowestModelShare, lowest)
		if within == nil {
			continue
		}
		judged := own.outside(j.Excused, within[model])
		j.enforce(own.windowsOf(modelWindowQueries, judged, nil), rule{ModelShare, 99, "queries of model " + name + ", within its rating, were in time",
			func(w *window) (uint64, uint64) { return padded(w.InTime, w.Offered, w.Offered) }})
		j.enforce(own.windowsOf(modelWindowQueries, judged, nil), rule{ModelShare, 99, "products of model " + name + ", within its rating, were in time",
			func(w *window) (uint64, uint64) { return padded(w.InTimeProducts, w.Products, w.Offered) }})
		all := Sum(own.counts)
		j.Models = append(j.Models, Model{name, all.Offered, Share(all.InTime, all.Offered), lowest, own.start(len(judged)).Seconds()})
	}
}

// Model is how one of several models fared, its floods included.
type Model struct {
	Name        string  `json:"name"`
	Offered     uint64  `json:"offered"`
	InTimeShare float64 `json:"in_time_share"`
	// LowestShare is its part in the Verdict's LowestModelShare.
	LowestShare float64 `json:"lowest_share"`
	// SecondsWithinRating is the time for which promise 2 covered it.
	SecondsWithinRating float64 `json:"seconds_within_rating"`
}

// leftOut returns the time that doesn't count towards a model's lowest share.
func (j *judge) leftOut(model int) spans {
	list := slices.Clone(j.Excused)
	for _, f := range j.run.Scenario.Floods() {
		if f.Model == model { // to the end of the bucket in which the flood ends
			list = append(list, Span{f.From, f.To + max(j.tally.step, j.tally.queues.step) - 1})
		}
	}
	for _, loss := range j.run.Scenario.Losses() {
		list = append(list, Span{loss.From, loss.From + afterZoneLoss})
	}
	return union(list)
}

// withinOwnRating returns, for each of several models, the buckets in which its load was within its rating. It returns nil for
// one model.
func (j *judge) withinOwnRating(loads *tenantLoads) [][]int {
	s, g := j.run.Scenario, j.tally.queues.grid
	if s.ModelCount() == 1 || len(j.Versions) == 0 {
		return nil
	}
	within := make([][]int, s.ModelCount())
	for bucket := range g.buckets {
		for model, m := range loads.ofModels(g.start(bucket), g.start(bucket+1)) {
			if m.isWithin() {
				within[model] = append(within[model], bucket)
			}
		}
	}
	return within
}

// modelLoad is one model's scheduled load beside its rating, in queries a second of the load's own classes.
type modelLoad struct {
	load float64
	// A flood counts as so many queries as take the same machine time.
	floods float64
	// rated is its share of a fixed demand, if that is owed and more than its rating.
	rated float64
}

func (m modelLoad) isWithin() bool { return m.load+m.floods <= m.rated*(1+1e-9) }

// ofModels returns each model's load between two near times.
func (l *tenantLoads) ofModels(from, to time.Duration) []modelLoad {
	s, middle := l.run.Scenario, (from+to)/2
	shares := slices.Clone(l.firstShares)
	for _, swap := range s.Swaps() {
		swap.Apply(shares, middle)
	}
	v, load, owed := l.Versions.At(middle), s.Load.At(middle, l.run.RatedQPS), 0.0
	if l.owed.has(middle) {
		owed = l.fixedDemand()
	}
	models := make([]modelLoad, len(shares))
	for i, share := range shares {
		models[i] = modelLoad{load: share * load, rated: max(v.Models[l.modelNames[i]].RatedQPS, share*owed)}
	}
	for _, f := range l.floods {
		if f.From < to && from < f.To {
			models[f.Model].floods += l.part(f.QPS, []catalog.Class{f.Class()}) / l.part(1, l.run.ClassesAt(middle))
		}
	}
	return models
}

// modelFlooded reports whether a flood takes one of several models above its own rating. The pool then counts as above its
// rating, since the other models' spare capacity is not owed to a flood. Owed is in products a second: the flooded models'
// ratings, and the whole load of the others.
func (l *tenantLoads) modelFlooded(from, to time.Duration) (over bool, owed float64) {
	isOn := func(f scenario.Flooding) bool { return f.From < to && from < f.To }
	if len(l.modelNames) == 1 || len(l.Versions) == 0 || !slices.ContainsFunc(l.floods, isOn) {
		return false, 0
	}
	for _, m := range l.ofModels(from, to) {
		if m.floods > 0 && !m.isWithin() {
			over, owed = true, owed+m.rated
		} else {
			owed += m.load + m.floods
		}
	}
	return over, owed * (&catalog.Workload{Classes: l.run.ClassesAt(from)}).MeanSize()
}

// modelZones judges the clause that each model serves from min_zones zones, or from all that aren't lost. After a fault, and
// after a zone's return, the pool has the usual time to recover.
func (j *judge) modelZones() {
	s := j.run.Scenario
	if s.Models == nil || s.Models.MinZones == 1 {
		return
	}
	var setbacks []Span
	for _, loss := range s.Losses() {
		setbacks = append(setbacks, Span{loss.To, loss.To})
	}
	judged, zones := j.settled(setbacks), len(s.Catalog.Zones())
	for model := range s.Models.Count {
		name, fewest := s.ModelID(model).Model, zones
		var short spans
		for i := range j.Versions {
			v, inForce := &j.Versions[i], j.Versions.span(i)
			lost := lostAt(s, max(inForce.From, 0))
			has := len(slices.DeleteFunc(slices.Clone(v.Models[name].Zones), func(zone string) bool { return slices.Contains(lost, zone) }))
			if has >= min(s.Models.MinZones, zones-len(lost)) {
				continue
			}
			for _, span := range (spans{inForce}).within(judged) {
				short, fewest = short.extend(span), min(fewest, has)
			}
		}
		if d := short.length(); d > j.run.ClockError {
			j.violateOver(ModelZones, short[0].From, throughout(short[0].From, short[len(short)-1].To),
				"for %v model %s served from as few as %d zones, and must serve from %d", d.Round(time.Millisecond), name, fewest, s.Models.MinZones)
		}
	}
}

// lostAt lists the zones that are lost at t.
func lostAt(s *scenario.Scenario, t time.Duration) (zones []string) {
	for _, loss := range s.Losses() {
		if loss.From <= t && t < loss.To {
			zones = append(zones, loss.Zone)
		}
	}
	return zones
}
