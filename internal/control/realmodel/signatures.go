package realmodel

import (
	"cmp"
	"slices"

	"larkspur/internal/base/tensor"
	"larkspur/internal/control/store"
)

// A shared pool's catalog is the profile of one model. The others' machines say how theirs differ.

// followSignatures saves how many features each model's ranking queries need, and whether the pool's queries go whole.
func (f *follower) followSignatures(d *store.Draft) {
	whole, merged := 0.0, 0.0 // the time that the queries of each kind take
	curve := d.Settings().Catalog.Types[0].Curve
	for i := range d.Settings().Models {
		m := &d.Settings().Models[i]
		var widths []int
		for j := range m.Versions {
			v := &m.Versions[j]
			signature := tensor.SignatureOf(new(f.holdings.Model(v.Tag)))
			if signature == nil {
				continue
			}
			widths = append(widths, signature.Ranking.Width)
			// The saved cost follows from the pool's kind, so it can't decide that.
			work := m.Planned(m.Traffic, v) * m.Traffic.Workload.MeanSize() * cmp.Or(f.holdings.Speed(v.Tag).Cost, 1)
			if takesACallEach(d.Settings(), m, signature) {
				whole += work / curve.Rate(int(max(1, m.Traffic.Workload.MeanSize())))
			} else {
				merged += work / curve.Rate(curve.Max())
			}
		}
		followWidths(d, m, widths)
	}
	// The margin keeps a pool with much of both from changing back and forth.
	const margin = 2
	if whole > merged || merged > margin*whole {
		markWhole(d, whole > merged)
	}
}

// followWidths has dispatchers check a model's ranking queries for the number of features that its versions take. If those differ,
// only the machines check.
func followWidths(d *store.Draft, m *store.Model, widths []int) {
	if len(widths) == 0 {
		return
	}
	width := slices.Min(widths)
	if width != slices.Max(widths) {
		width = 0
	}
	if width != store.FeaturesOf(m) {
		d.EditModel(m.Name).HeldFeatures = new(width)
		d.Note("%s needs %d features", m.Name, width)
	}
}

// markWhole sets Whole on every type.
func markWhole(d *store.Draft, whole bool) {
	if d.Settings().Catalog.Whole() == whole {
		return
	}
	c := &d.EditSettings().Catalog
	c.Types = slices.Clone(c.Types)
	for i := range c.Types {
		c.Types[i].Whole = whole
	}
	if whole {
		d.Note("most of the pool's work goes whole, and it is rated for that")
	} else {
		d.Note("most of the pool's work is merged and split, and it is rated for that")
	}
}
