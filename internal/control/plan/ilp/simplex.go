package ilp

import "math"

// tolerance is what counts as zero, in rows whose largest coefficient is 1.
const tolerance = 1e-9

// tableau is a dense simplex dictionary for: maximise cost·x, where rows·x ≤ bounds and x ≥ 0.
// Row m is the objective and row m+1 is the first phase's. Column n is the first phase's variable, and n+1 the bounds.
type tableau struct {
	m, n          int
	cells         []float64
	pivots        int
	basic, others []int // the variable of each row, and of each column
}

const artificial = -1

func (t *tableau) reset(m, n int) {
	t.m, t.n, t.pivots = m, n, 0
	t.cells = append(t.cells[:0], make([]float64, (m+2)*(n+2))...)
	t.basic, t.others = t.basic[:0], t.others[:0]
	for i := range m {
		t.basic = append(t.basic, n+i)
		t.row(i)[n] = -1
	}
	for j := range n {
		t.others = append(t.others, j)
	}
	t.others = append(t.others, artificial)
	t.row(m + 1)[n] = 1
}

func (t *tableau) row(i int) []float64 { return t.cells[i*(t.n+2) : (i+1)*(t.n+2)] }

// solve returns an optimal x, or nil if the programme is infeasible or unbounded.
func (t *tableau) solve() []float64 {
	worst := 0
	for i := range t.m {
		if t.row(i)[t.n+1] < t.row(worst)[t.n+1] {
			worst = i
		}
	}
	if t.m > 0 && t.row(worst)[t.n+1] < -tolerance {
		t.pivot(worst, t.n)
		if !t.climb(t.m+1) || t.row(t.m + 1)[t.n+1] < -100*tolerance {
			return nil
		}
		t.dropArtificial()
	}
	if !t.climb(t.m) {
		return nil
	}
	x := make([]float64, t.n)
	for i, v := range t.basic {
		if v >= 0 && v < t.n {
			x[v] = max(0, t.row(i)[t.n+1])
		}
	}
	return x
}

// dropArtificial takes the first phase's variable out of the basis, where it may be left at zero.
func (t *tableau) dropArtificial() {
	for i, v := range t.basic {
		if v != artificial {
			continue
		}
		row, largest := t.row(i), 0
		for j := range t.n + 1 {
			if math.Abs(row[j]) > math.Abs(row[largest]) {
				largest = j
			}
		}
		t.pivot(i, largest)
	}
}

// climb pivots until the objective in that row can't rise. It returns false if it can rise for ever.
func (t *tableau) climb(objective int) bool {
	// The steepest column is quick but can cycle where many rows are tight. Bland's rule can't, so it takes over.
	patience := 4 * (t.m + t.n)
	for step := range 20 * patience {
		column := t.entering(objective, step > patience)
		if column < 0 {
			return true
		}
		row := t.leaving(column)
		if row < 0 {
			return false
		}
		t.pivot(row, column)
	}
	return false
}

func (t *tableau) entering(objective int, bland bool) int {
	best, costs := -1, t.row(objective)
	for j, v := range t.others {
		if costs[j] > -tolerance || (v == artificial && objective == t.m) {
			continue
		}
		if best < 0 {
			best = j
			continue
		}
		better := costs[j] < costs[best]
		if bland {
			better = v < t.others[best]
		}
		if better {
			best = j
		}
	}
	return best
}

func (t *tableau) leaving(column int) int {
	best, least := -1, 0.0
	for i := range t.m {
		row := t.row(i)
		if row[column] <= tolerance {
			continue
		}
		ratio := max(0, row[t.n+1]) / row[column]
		smallest := best < 0 || ratio < least
		if smallest || (ratio == least && t.basic[i] < t.basic[best]) {
			best, least = i, ratio
		}
	}
	return best
}

func (t *tableau) pivot(r, c int) {
	t.pivots++
	source := t.row(r)
	inverse := 1 / source[c]
	for i := range t.m + 2 {
		row := t.row(i)
		if i == r || row[c] == 0 {
			continue
		}
		factor := row[c] * inverse
		for j, a := range source {
			row[j] -= a * factor
		}
		row[c] = -factor
	}
	for j := range source {
		source[j] *= inverse
	}
	source[c] = inverse
	t.basic[r], t.others[c] = t.others[c], t.basic[r]
}
