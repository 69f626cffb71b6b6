package wire

import (
	"cmp"
	"fmt"
	"math"
)

// CheckLeastScored refuses a number that can't be the least share of its list that a caller takes.
func CheckLeastScored(share float64) error {
	if !(share > 0 && share <= 1) {
		return fmt.Errorf("the least share of a list to score must be above 0 and at most 1, and this one is %v", share)
	}
	return nil
}

// Least returns the Query.Least for that share of that many products, rounded up. A share of 0 asks for no short answer.
func Least(share float64, products int) int {
	const rounding = 1e-9 // so that 0.07 of 100 products is 7, and not 8
	if share == 0 {
		return 0
	}
	least := int(math.Ceil(share*float64(products) - rounding))
	return min(products, max(1, least))
}

// Rows returns how many rows a prediction has, if its query had that many.
func (r *Reply) Rows(listed int) int { return cmp.Or(r.Scored, listed) }

// Short reports whether some products of a prediction went unscored for want of capacity.
func (r *Reply) Short() bool {
	if r.Ranked != nil {
		return r.Ranked.Shrunk
	}
	return r.Scored > 0
}

// ScoredOf returns how many products were scored at all, from the first on, if its query had that many.
func (r *Reply) ScoredOf(listed int) int {
	if r.Ranked != nil {
		return r.Ranked.Stages[0].Rows
	}
	return r.Rows(listed)
}
