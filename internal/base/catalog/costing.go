package catalog

import (
	"cmp"
	"slices"
	"time"
)

// A model that shares machines has the catalog's curve, stretched by two figures. Its largest batch takes cost times as long, and
// its smallest cost times tilt. Between them it rises as the catalog's does.

// Costing returns the profile of a model with a cost and a tilt. Its time for each query grows with the cost.
func (t *Type) Costing(cost, tilt float64) *Type {
	own := *t
	own.Curve, own.QueryTime = t.Curve.Costing(cost, tilt), time.Duration(cmp.Or(cost, 1)*float64(t.QueryTime))
	return &own
}

// Costing returns the curve of a model with a cost and a tilt, for either of which 0 stands for 1.
func (c Curve) Costing(cost, tilt float64) Curve {
	cost, tilt = cmp.Or(cost, 1), cmp.Or(tilt, 1)
	if cost == 1 && tilt == 1 {
		return c
	}
	own := slices.Clone(c)
	for i, p := range c {
		extra := (tilt - 1) * float64(c[0].Time) * (1 - c.risen(p.Products))
		own[i].Time = max(time.Microsecond, time.Duration(cost*(float64(p.Time)+extra)))
	}
	return own
}

// risen returns how much of the curve's whole rise comes before a size, from 0 to 1. A flat curve is taken to rise evenly.
func (c Curve) risen(products int) float64 {
	first, last := c[0], c[len(c)-1]
	share := float64(products-first.Products) / float64(max(1, last.Products-first.Products))
	if last.Time > first.Time {
		share = float64(c.Time(products)-first.Time) / float64(last.Time-first.Time)
	}
	return min(max(share, 0), 1)
}

// Fit returns the cost and the tilt of a model, from the times of a small batch and a larger one.
func (c Curve) Fit(small, large Point) (cost, tilt float64) {
	from, to := c.risen(small.Products), c.risen(large.Products)
	if to <= from {
		return float64(large.Time) / float64(c.Time(large.Products)), 1
	}
	rise := max(0, float64(large.Time-small.Time)/(to-from))
	least := max(float64(small.Time)-from*rise, float64(small.Time)/float64(small.Products))
	cost = (least + rise) / float64(c[len(c)-1].Time)
	return cost, least / float64(c[0].Time) / cost
}
