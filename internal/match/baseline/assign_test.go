package baseline

import (
	"math"
	"testing"

	"pgregory.net/rapid"
)

func bruteForce(cost []float64, cols int, used uint) float64 {
	if len(cost) == 0 {
		return 0
	}
	best := math.Inf(1)
	for col := range cols {
		if used&(1<<col) == 0 {
			best = min(best, cost[col]+bruteForce(cost[cols:], cols, used|1<<col))
		}
	}
	return best
}

func TestAssignmentMatchesBruteForce(t *testing.T) {
	var solver assigner
	entry := rapid.OneOf(rapid.Float64Range(0, 60), rapid.SampledFrom([]float64{1, 2, costClose, costLate, costTooLarge}))
	rapid.Check(t, func(t *rapid.T) {
		for range 20 {
			rows := rapid.IntRange(1, 6).Draw(t, "rows")
			cols := rapid.IntRange(rows, 7).Draw(t, "cols")
			cost := rapid.SliceOfN(entry, rows*cols, rows*cols).Draw(t, "cost")
			total, used := 0.0, map[int]bool{}
			for row, col := range solver.solve(cost, rows, cols) {
				total, used[col] = total+cost[row*cols+col], true
			}
			if want := bruteForce(cost, cols, 0); len(used) != rows || math.Abs(total-want) > 1e-6 {
				t.Fatalf("%d rows got %d columns for %v, and the best is %v", rows, len(used), total, want)
			}
		}
	})
}
