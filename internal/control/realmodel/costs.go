package realmodel

import (
	"cmp"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/tensor"
	"larkspur/internal/control/holdings"
	"larkspur/internal/control/place"
	"larkspur/internal/control/store"
)

// Real models that share machines differ in speed. Each version has a cost: how many times as long its batches take as the catalog's
// curves say. The pool is planned and rated for the mean cost of its load, and each version is placed and rated by its own.

// A cost is saved again once the machines' measure is off by more than costStep times, either way.
const costStep = 1.1

// followCosts saves the costs that the machines have measured.
func (f *follower) followCosts(d *store.Draft) {
	d.Settings().EachVersion(func(m *store.Model, v *store.ModelVersion) {
		signature := tensor.SignatureOf(new(f.holdings.Model(v.Tag)))
		whole := signature != nil && takesACallEach(d.Settings(), m, signature)
		measured, saved := costOf(d.Settings(), m, v, f.holdings.Speed(v.Tag), whole), cmp.Or(v.Cost, 1)
		if measured > 0 && max(measured/saved, saved/measured) > costStep {
			d.EditModel(m.Name).Version(v.Version).Cost = measured
			d.Note("%s takes %.2g times as long as the catalog says", v.Tag, measured)
		}
	})
}

// costOf returns the cost of a version's queries at some speed, or 0 if that isn't known. It is the highest on any type.
//
// The planner takes a pool's queries to be of one kind: all go whole, or none does. A version of the other kind is counted by the
// time that it really takes. One that goes whole pays a batch's fixed time for each query, which can be most of its cost.
func costOf(s *store.Settings, m *store.Model, v *store.ModelVersion, speed holdings.Speed, whole bool) (cost float64) {
	if speed.Cost == 0 {
		return 0
	}
	w, poolIsWhole := &m.Traffic.Workload, s.Catalog.Whole()
	if !whole && !poolIsWhole && speed.Tilt <= 1 { // the usual case, in which no type is dearer than another
		return speed.Cost
	}
	for i := range s.Catalog.Types {
		t := &s.Catalog.Types[i]
		own, batches := t.Costing(speed.Cost, speed.Tilt), place.BatchesOf(t, w)
		listed, stretched := t.CurveFor(w.MeanSize()), own.CurveFor(w.MeanSize())
		switch {
		case whole && poolIsWhole:
			cost = max(cost, wholeRate(t, w)/wholeRate(own, w))
		case whole:
			cost = max(cost, listed.Rate(int(batches.Full))/wholeRate(own, w))
		case poolIsWhole:
			onEachCopy := m.Planned(m.Traffic, v) * w.MeanSize() / float64(max(place.SafeCopies, m.MinZones, len(s.ClientZones)))
			cost = max(cost, wholeRate(t, w)/stretched.Rate(int(batches.Size(place.QueriesOf(w), onEachCopy))))
		default: // a quiet model's batch is one query, and a busy one's is full, so the dearer of those counts
			size := int(w.MeanSize())
			cost = max(cost, speed.Cost, listed.Rate(size)/stretched.Rate(size))
		}
	}
	return cost
}

// wholeRate returns the products a second that one slot scores, if each of a workload's queries is a batch.
func wholeRate(t *catalog.Type, w *catalog.Workload) float64 {
	seconds := 0.0
	for _, class := range w.Classes {
		for _, size := range class.Sizes {
			seconds += class.Share * size.Weight * t.Time(size.Products, 1).Seconds()
		}
	}
	return w.MeanSize() / seconds
}
