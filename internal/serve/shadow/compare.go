package shadow

import (
	"cmp"
	"math"
	"slices"

	"larkspur/internal/base/config"
	"larkspur/internal/base/shoppers"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
)

const (
	// A list with over mostPairs pairs of products is judged by a sample of that many. One answer's figure is then off by about 0.03, and a
	// hundred answers' by 0.003.
	mostPairs = 256
	best      = 10
	// mostScore keeps the sums finite, which JSON needs.
	mostScore = 1e100
)

// comparer has scratch memory.
type comparer struct {
	callers, shadows []float64
	selector         tensor.Selector
	callersBest      []uint16
}

// add compares a shadow version's scores with those that the caller got. Either may be nil. The seed chooses the sample of pairs.
func (c *comparer) add(u *config.ShadowUsage, callers, shadows *tensor.Tensor, seed uint64) {
	if callers == nil || shadows == nil || callers.Len() != shadows.Len() || callers.Len() < 1 || callers.Len() > wire.MaxProducts {
		return
	}
	c.callers, c.shadows = numbers(c.callers[:0], callers), numbers(c.shadows[:0], shadows)
	u.Compared++
	c.addScores(u)
	if same, of := c.countPairs(seed); of > 0 {
		u.Ranked++
		u.Agreement += float64(same) / float64(of)
		u.SameBest += c.sameBest(callers, shadows)
	}
}

func numbers(list []float64, t *tensor.Tensor) []float64 {
	for i := range t.Len() {
		list = append(list, t.Number(i))
	}
	return list
}

func isFinite(x float64) bool { return math.Abs(x) <= math.MaxFloat64 }

func (c *comparer) addScores(u *config.ShadowUsage) {
	var callers, shadows, difference, finite float64
	flawed := false
	for i, a := range c.callers {
		switch b := c.shadows[i]; {
		case !isFinite(b):
			flawed = flawed || cmp.Compare(a, b) != 0
		case isFinite(a):
			a, b = min(max(a, -mostScore), mostScore), min(max(b, -mostScore), mostScore)
			callers, shadows, difference, finite = callers+a, shadows+b, difference+math.Abs(a-b), finite+1
		}
	}
	if flawed {
		u.NotFinite++
	}
	if finite == 0 {
		return
	}
	u.Averaged++
	u.CallersScore, u.Score, u.Difference = u.CallersScore+callers/finite, u.Score+shadows/finite, u.Difference+difference/finite
}

// countPairs counts the pairs of products that the caller's scores put in an order, and those of them that the shadow's put in the same. A tie
// is not the same order, so a version that gives every product one score agrees in none. NaN comes last, as it does in a top K.
func (c *comparer) countPairs(seed uint64) (same, of int) {
	count := func(i, j int) {
		if order := cmp.Compare(c.callers[i], c.callers[j]); order != 0 {
			of++
			if order == cmp.Compare(c.shadows[i], c.shadows[j]) {
				same++
			}
		}
	}
	n := len(c.callers)
	if n*(n-1)/2 <= mostPairs {
		for i := range n {
			for j := range i {
				count(i, j)
			}
		}
		return same, of
	}
	seed = shoppers.Mix(seed)
	for pair := range uint64(mostPairs) {
		bits := shoppers.Mix(seed + pair)
		count(int(bits>>32*uint64(n)>>32), int(bits&math.MaxUint32*uint64(n)>>32))
	}
	return same, of
}

// sameBest returns the share of the caller's best products that are among the shadow's best too.
func (c *comparer) sameBest(callers, shadows *tensor.Tensor) float64 {
	c.callersBest = append(c.callersBest[:0], c.selector.Best(callers, nil, best)...)
	same := 0
	for _, row := range c.selector.Best(shadows, nil, best) {
		if slices.Contains(c.callersBest, row) {
			same++
		}
	}
	return float64(same) / float64(len(c.callersBest))
}
