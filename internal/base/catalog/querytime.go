package catalog

import (
	"math"
	"time"
)

// A batch's time has two parts:
//
//	time = Curve(products) + QueryTime × queries
//
// The second is what the model does once for each query, such as reading a shopper's history. A query that is split pays it
// again in each of its parts.

// OneQuery, as the mean size of queries, says that a batch holds one query whatever its size.
const OneQuery = math.MaxInt32

// Time returns how long a batch takes that holds so many products, from so many queries or parts of queries.
func (t *Type) Time(products, queries int) time.Duration {
	return t.Curve.Time(products) + t.QueryTime*time.Duration(queries)
}

// Quickest returns the time of the shortest batch.
func (t *Type) Quickest() time.Duration { return t.Curve.Quickest().Time + t.QueryTime }

// CurveFor returns a batch's whole time by its products alone, where the mean query has querySize of them. A batch of n products
// is taken to hold n ÷ querySize queries, and one at least. The caller must not change the result.
func (t *Type) CurveFor(querySize float64) Curve {
	if t.QueryTime == 0 {
		return t.Curve
	}
	return t.appendCurveFor(make(Curve, 0, len(t.Curve)+2), querySize)
}

func (t *Type) appendCurveFor(c Curve, querySize float64) Curve {
	querySize = max(1, querySize)
	add := func(n int) {
		if len(c) == 0 || n > c.Max() {
			c = append(c, Point{n, t.Curve.Time(n) + time.Duration(float64(t.QueryTime)*max(1, float64(n)/querySize))})
		}
	}
	// The result bends at querySize, which may lie between two whole numbers.
	bends := [2]int{int(querySize), int(math.Ceil(querySize))}
	for _, p := range t.Curve {
		for _, n := range bends {
			if n < p.Products {
				add(n)
			}
		}
		add(p.Products)
	}
	return c
}

// Limit is the most products a second that one machine can serve in batches that take at most longest, where the mean query has
// querySize products.
func (t *Type) Limit(longest time.Duration, querySize float64) float64 {
	c := t.Curve
	if t.QueryTime > 0 {
		var room [32]Point // dispatchers ask after each batch, so the usual curve stays off the heap
		c = t.appendCurveFor(room[:0], querySize)
	}
	n := c.Best(longest)
	if n == 0 {
		return 0
	}
	return float64(t.Slots) * t.SustainedShare() * c.Rate(n)
}

// Work returns the machine time of one query in a full batch, counted in the products of queries of the mean size. Without a
// QueryTime that is its own products. With 2 ms a query and 0.01 ms a product, and a mean of 100, a query of 1 product counts for 67,
// and one of 1,000 for 400.
func (t *Type) Work(products int, querySize float64) float64 {
	if t.QueryTime == 0 {
		return float64(products)
	}
	// A product takes the curve's mean slope. On a nearly flat curve it still takes up room in a batch.
	first, last := t.Curve[0], t.Curve[len(t.Curve)-1]
	eachProduct, eachQuery := float64(max(last.Time-first.Time, last.Time/2))/float64(last.Products), float64(t.QueryTime)
	return (float64(products)*eachProduct + eachQuery) / (eachProduct + eachQuery/max(1, querySize))
}
