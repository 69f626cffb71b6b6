// Package assign solves the rectangular assignment problem.
package assign

import (
	"math"
	"slices"
)

// Unmatched stands for no row, or no column.
const Unmatched = -1

// Solver solves the rectangular assignment problem by shortest augmenting paths, and keeps its buffers between calls.
type Solver struct {
	RowPrice, ColPrice, dist []float64
	ColOf, RowOf, via, open  []int
}

// Reset starts a problem with nothing matched, and every price at 0. There must be no more rows than columns.
func (a *Solver) Reset(rows, cols int) {
	a.RowPrice, a.ColPrice = fill(a.RowPrice, rows, 0), fill(a.ColPrice, cols, 0)
	a.ColOf, a.RowOf, a.via = fill(a.ColOf, rows, Unmatched), fill(a.RowOf, cols, Unmatched), fill(a.via, cols, 0)
}

// Pair matches a row to a column.
func (a *Solver) Pair(row, col int) { a.ColOf[row], a.RowOf[col] = col, row }

// Complete gives each unmatched row a column of its own, at the least total cost. cost holds one row after another.
// Each matched row must be at its cheapest column, prices included. Prices may differ from 0 only in a square problem.
func (a *Solver) Complete(cost []float64) {
	for row := range a.ColOf {
		if a.ColOf[row] != Unmatched {
			continue
		}
		for col := a.shortestPath(cost, row, len(a.RowOf)); col != Unmatched; {
			from := a.via[col]
			a.RowOf[col] = from
			col, a.ColOf[from] = a.ColOf[from], col
		}
	}
}

// shortestPath runs Dijkstra's algorithm from a new row to the nearest free column, and returns that column.
// It then moves the prices so that no reduced cost is negative, which the next search relies on.
func (a *Solver) shortestPath(cost []float64, source, cols int) int {
	a.dist, a.open = fill(a.dist, cols, math.Inf(1)), a.open[:0]
	for col := range cols {
		a.open = append(a.open, col)
	}
	open, reached := a.open, 0.0 // settled columns gather at the front of a.open
	for row := source; row != Unmatched; row, open = a.RowOf[open[0]], open[1:] {
		line, base := cost[row*cols:][:cols], reached-a.RowPrice[row]
		nearest := 0
		reached = math.Inf(1)
		for k, col := range open {
			d := a.dist[col]
			if through := base + line[col] - a.ColPrice[col]; through < d {
				d, a.dist[col], a.via[col] = through, through, row
			}
			// Like machines tie all the time. Preferring a free column ends those searches at once.
			if d < reached || (d == reached && a.freer(col, open[nearest])) {
				nearest, reached = k, d
			}
		}
		open[0], open[nearest] = open[nearest], open[0]
	}
	settled := a.open[:cols-len(open)]
	a.RowPrice[source] += reached
	for _, col := range settled[:len(settled)-1] {
		a.RowPrice[a.RowOf[col]] += reached - a.dist[col]
		a.ColPrice[col] -= reached - a.dist[col]
	}
	return settled[len(settled)-1]
}

// freer reports whether col is free and other is not.
func (a *Solver) freer(col, other int) bool {
	return a.RowOf[col] == Unmatched && a.RowOf[other] != Unmatched
}

func fill[T any](s []T, n int, v T) []T {
	s = slices.Grow(s[:0], n)[:n]
	for i := range s {
		s[i] = v
	}
	return s
}
