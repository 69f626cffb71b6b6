package baseline

import (
	"math"
	"slices"

	"larkspur/internal/serve/match"
	"larkspur/lab/policies/assign"
)

const unmatched = assign.Unmatched

const (
	// fewQueries is the most that are quicker to match afresh than by repairing the previous matching.
	fewQueries = 16
	// rounding is how much dearer than its cheapest, in milliseconds, a slot's query may be and still be kept.
	rounding = 1e-7
)

// waiting is a query in KAIROS's queue, with its place in the latest matching.
type waiting struct {
	match.Part
	priced bool    // it took part in that matching
	slot   int     // or unmatched
	price  float64 // its dual price, on the scale on which the dearest slot's is 0
}

// matcher finds the cheapest matching of queries to slots.
//
// One matching differs from the next by a query or two, and by a constant for each slot, which moves no query's price.
// So it keeps the pairs that are still provably best, and searches only for the rest. A stale price costs time, and
// never changes the total.
type matcher struct {
	assign.Solver
	square []float64
}

// match sets each query's slot. cost holds each query's cost on every slot, one query after another.
func (m *matcher) match(cost []float64, queries []waiting, slots int) {
	if len(queries) <= min(fewQueries, slots) {
		m.afresh(cost, queries, slots)
	} else {
		m.repair(cost, queries, slots)
	}
}

// afresh has the queries as its rows.
func (m *matcher) afresh(cost []float64, queries []waiting, slots int) {
	m.Reset(len(queries), slots)
	m.Complete(cost)
	for i := range queries {
		q := &queries[i]
		q.priced, q.slot, q.price = true, m.ColOf[i], m.RowPrice[i]
	}
}

// repair has the slots as its rows. Dummy slots or queries, which cost nothing, make the problem square.
func (m *matcher) repair(cost []float64, queries []waiting, slots int) {
	n := max(slots, len(queries))
	m.Reset(n, n)
	m.square = slices.Grow(m.square[:0], n*n)[:n*n]
	clear(m.square)
	for i, q := range queries {
		for j, c := range cost[i*slots:][:slots] {
			m.square[j*n+i] = c
		}
		m.ColPrice[i] = math.Inf(-1) // keeps every row away from a new query until it is priced
		if q.priced {
			m.ColPrice[i] = q.price
		}
	}
	m.keep(queries, slots)
	m.priceNewcomers(queries)
	m.Complete(m.square)

	dearest := slices.Max(m.RowPrice[:slots])
	for i := range queries {
		q := &queries[i]
		q.priced, q.slot, q.price = true, m.RowOf[i], m.ColPrice[i]+dearest
		if q.slot >= slots {
			q.slot = unmatched
		}
	}
}

// keep pairs each row with a column that is cheapest for it: its previous one if it can, else any that is free.
func (m *matcher) keep(queries []waiting, slots int) {
	n := len(m.RowOf)
	for row := range min(slots+1, n) {
		least := math.Inf(1)
		for col, c := range m.square[row*n:][:n] {
			c -= m.ColPrice[col]
			if c < least {
				least = c
			}
		}
		if math.IsInf(least, 1) {
			least = 0 // every query is new
		}
		m.RowPrice[row] = least
	}
	for row := slots + 1; row < n; row++ {
		m.RowPrice[row] = m.RowPrice[slots]
	}
	try := func(row, col int) {
		if m.RowOf[col] == unmatched && m.ColOf[row] == unmatched && m.square[row*n+col]-m.ColPrice[col] <= m.RowPrice[row]+rounding {
			m.Pair(row, col)
		}
	}
	for i, q := range queries {
		if q.priced && q.slot != unmatched && q.slot < slots {
			try(q.slot, i)
		}
	}
	for row := n - 1; row >= 0; row-- { // dummies first, which have the least choice
		for col := n - 1; col >= 0 && m.ColOf[row] == unmatched; col-- {
			try(row, col)
		}
	}
}

// priceNewcomers gives each new query the highest price at which no row would rather have it.
func (m *matcher) priceNewcomers(queries []waiting) {
	n := len(m.RowOf)
	for i, q := range queries {
		if q.priced {
			continue
		}
		m.ColPrice[i] = math.Inf(1)
		for row := range n {
			m.ColPrice[i] = min(m.ColPrice[i], m.square[row*n+i]-m.RowPrice[row])
		}
	}
}
