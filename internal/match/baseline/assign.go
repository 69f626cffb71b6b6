package baseline

import (
	"math"
	"slices"
)

const unmatched = -1

// assigner solves the rectangular assignment problem by shortest augmenting paths, and keeps its buffers between calls.
type assigner struct {
	rowPrice, colPrice, dist []float64
	colOf, rowOf, via, open  []int
}

// reset starts a problem with nothing matched, and every price at 0. There must be no more rows than columns.
func (a *assigner) reset(rows, cols int) {
	a.rowPrice, a.colPrice = fill(a.rowPrice, rows, 0), fill(a.colPrice, cols, 0)
	a.colOf, a.rowOf, a.via = fill(a.colOf, rows, unmatched), fill(a.rowOf, cols, unmatched), fill(a.via, cols, 0)
}

func (a *assigner) pair(row, col int) { a.colOf[row], a.rowOf[col] = col, row }

// complete gives each unmatched row a column of its own, at the least total cost. cost holds one row after another.
// Each matched row must be at its cheapest column, prices included. Prices may differ from 0 only in a square problem.
func (a *assigner) complete(cost []float64) {
	for row := range a.colOf {
		if a.colOf[row] != unmatched {
			continue
		}
		for col := a.shortestPath(cost, row, len(a.rowOf)); col != unmatched; {
			from := a.via[col]
			a.rowOf[col] = from
			col, a.colOf[from] = a.colOf[from], col
		}
	}
}

// shortestPath runs Dijkstra's algorithm from a new row to the nearest free column, and returns that column.
// It then moves the prices so that no reduced cost is negative, which the next search relies on.
func (a *assigner) shortestPath(cost []float64, source, cols int) int {
	a.dist, a.open = fill(a.dist, cols, math.Inf(1)), a.open[:0]
	for col := range cols {
		a.open = append(a.open, col)
	}
	open, reached := a.open, 0.0 // settled columns gather at the front of a.open
	for row := source; row != unmatched; row, open = a.rowOf[open[0]], open[1:] {
		line, base := cost[row*cols:][:cols], reached-a.rowPrice[row]
		nearest := 0
		reached = math.Inf(1)
		for k, col := range open {
			d := a.dist[col]
			if through := base + line[col] - a.colPrice[col]; through < d {
				d, a.dist[col], a.via[col] = through, through, row
			}
			// Like machines tie all the time. Preferring a free column ends those searches at once.
			if d < reached || (d == reached && a.rowOf[col] == unmatched && a.rowOf[open[nearest]] != unmatched) {
				nearest, reached = k, d
			}
		}
		open[0], open[nearest] = open[nearest], open[0]
	}
	settled := a.open[:cols-len(open)]
	a.rowPrice[source] += reached
	for _, col := range settled[:len(settled)-1] {
		a.rowPrice[a.rowOf[col]] += reached - a.dist[col]
		a.colPrice[col] -= reached - a.dist[col]
	}
	return settled[len(settled)-1]
}

func fill[T any](s []T, n int, v T) []T {
	s = slices.Grow(s[:0], n)[:n]
	for i := range s {
		s[i] = v
	}
	return s
}
