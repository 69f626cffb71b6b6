package catalog

import (
	"cmp"
	"slices"
	"time"
)

// Point is the time that a batch of some size takes.
type Point struct {
	Products int           `json:"products"`
	Time     time.Duration `json:"time"`
}

// Curve gives a batch's time by its size: linear between points, flat below the first. Sizes rise, but times may dip.
type Curve []Point

// Max is the largest batch.
func (c Curve) Max() int { return c[len(c)-1].Products }

// Time returns how long a batch of n products takes. Past Max, where only a query that goes whole can be, the
// time grows in proportion.
func (c Curve) Time(n int) time.Duration {
	if n <= c[0].Products {
		return c[0].Time
	}
	for i := 1; i < len(c); i++ {
		if a, b := c[i-1], c[i]; n <= b.Products {
			return a.Time + (b.Time-a.Time)*time.Duration(n-a.Products)/time.Duration(b.Products-a.Products)
		}
	}
	return c[len(c)-1].Time * time.Duration(n) / time.Duration(c.Max())
}

// Rate is the products a second of one slot that runs batches of n products.
func (c Curve) Rate(n int) float64 { return float64(n) / c.Time(n).Seconds() }

// Largest returns the largest batch that takes at most longest, or 0 if none does.
// Among the batches that fit, none that is smaller is implied to fit too, because a curve may dip.
func (c Curve) Largest(longest time.Duration) int {
	for i := len(c) - 1; i >= 0; i-- {
		if c[i].Time <= longest {
			return c.reach(i, longest)
		}
	}
	return 0
}

// Best returns the size with the highest rate among batches that take at most longest, or 0 if none does.
func (c Curve) Best(longest time.Duration) int {
	best, rate := 0, 0.0
	for i, p := range c {
		if p.Time > longest {
			continue
		}
		// The rate is monotonic along a segment, so only the ends of its feasible part can be best.
		for _, n := range [2]int{p.Products, c.reach(i, longest)} {
			if r := c.Rate(n); r >= rate {
				best, rate = n, r
			}
		}
	}
	return best
}

// reach follows the segment after point i, which fits in longest, as far as it fits.
func (c Curve) reach(i int, longest time.Duration) int {
	if i == len(c)-1 {
		return c[i].Products
	}
	a, b := c[i], c[i+1]
	if b.Time <= longest {
		return b.Products
	}
	return a.Products + int((longest-a.Time)*time.Duration(b.Products-a.Products)/(b.Time-a.Time))
}

// Quickest returns the point whose batch takes the least time.
func (c Curve) Quickest() Point {
	return slices.MinFunc(c, func(a, b Point) int { return cmp.Compare(a.Time, b.Time) })
}
