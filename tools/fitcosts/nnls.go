package main

import (
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/mat"
)

// nonNegativeLeastSquares returns the x ≥ 0 that minimises |a·x − b|, by the active-set method of Lawson and Hanson. Gonum has only
// the unconstrained solver that each step uses. The columns should be of like size.
func nonNegativeLeastSquares(a *mat.Dense, b []float64) ([]float64, error) {
	const tolerance = 1e-9
	rows, columns := a.Dims()
	target, x := mat.NewVecDense(rows, b), make([]float64, columns)
	var free []int // the columns whose x may be above 0
	for range 10 * columns {
		// Free the column along which the error falls most steeply.
		var residual, slope mat.VecDense
		residual.MulVec(a, mat.NewVecDense(columns, x))
		residual.SubVec(target, &residual)
		slope.MulVec(a.T(), &residual)
		for _, j := range free {
			slope.SetVec(j, 0)
		}
		steepest := floats.MaxIdx(slope.RawVector().Data)
		if slope.AtVec(steepest) <= tolerance {
			break
		}
		free = append(free, steepest)
		// Move towards the unconstrained solution for the free columns. Any that reaches 0 on the way is no longer free.
		for step := 0.0; step < 1 && len(free) > 0; {
			goal, err := leastSquares(a, free, target)
			if err != nil {
				return nil, err
			}
			step = 1
			for i, j := range free {
				if goal[i] < 0 {
					step = min(step, x[j]/(x[j]-goal[i]))
				}
			}
			for i, j := range free {
				x[j] += step * (goal[i] - x[j])
				if x[j] < tolerance*tolerance || goal[i] < 0 && x[j] < tolerance {
					x[j] = 0
				}
			}
			free = slices.DeleteFunc(free, func(j int) bool { return x[j] == 0 })
		}
	}
	return x, nil
}

// leastSquares solves a·x ≈ b with only some of a's columns.
func leastSquares(a *mat.Dense, columns []int, b *mat.VecDense) ([]float64, error) {
	some := mat.NewDense(b.Len(), len(columns), nil)
	for i, j := range columns {
		some.SetCol(i, mat.Col(nil, j, a))
	}
	var x mat.VecDense
	err := x.SolveVec(some, b)
	return x.RawVector().Data, err
}
