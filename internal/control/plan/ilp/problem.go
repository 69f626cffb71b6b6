// Package ilp solves small linear programmes in which some variables must be whole numbers.
package ilp

import (
	"math"
	"slices"
)

// Var is one variable of a Problem.
type Var int

// Term is a multiple of a variable.
type Term struct {
	Times float64
	Var   Var
}

// Sum is a linear expression.
type Sum []Term

// Times returns a multiple of the variable.
func (v Var) Times(k float64) Sum { return Sum{{k, v}} }

// Plus returns s + k × other.
func (s Sum) Plus(k float64, other Sum) Sum {
	s = slices.Grow(slices.Clip(s), len(other))
	for _, t := range other {
		s = append(s, Term{k * t.Times, t.Var})
	}
	return s
}

// Solution has a value for each variable.
type Solution []float64

// Of returns the value of an expression.
func (x Solution) Of(s Sum) float64 {
	sum := 0.0
	for _, t := range s {
		sum += t.Times * x[t.Var]
	}
	return sum
}

// Problem is a set of variables and constraints. Its zero value is empty and ready to use.
type Problem struct {
	ranges  []span
	whole   []Var
	rows    []constraint
	scratch tableau
}

type span struct{ least, most float64 }

type constraint struct {
	sum  Sum
	most float64
}

// Real adds a variable from least to most, which may be infinite.
func (p *Problem) Real(least, most float64) Var {
	p.ranges = append(p.ranges, span{least, most})
	return Var(len(p.ranges) - 1)
}

// Whole adds a variable that must be a whole number.
func (p *Problem) Whole(least, most int) Var {
	v := p.Real(float64(least), float64(most))
	p.whole = append(p.whole, v)
	return v
}

// AtMost requires s ≤ most.
func (p *Problem) AtMost(s Sum, most float64) { p.rows = append(p.rows, constraint{s, most}) }

// AtLeast requires s ≥ least.
func (p *Problem) AtLeast(s Sum, least float64) { p.AtMost(Sum{}.Plus(-1, s), -least) }

// Relaxed maximises the goal with fractions allowed. It returns nil if there is no solution, or no highest one.
func (p *Problem) Relaxed(goal Sum) Solution { return p.relax(goal, p.ranges) }

// relax solves for how far each variable is above its least value. Those that can't move get no column.
func (p *Problem) relax(goal Sum, ranges []span) Solution {
	ranges = p.narrowed(ranges)
	x, column := make(Solution, len(ranges)), make([]int, len(ranges))
	rows, columns := len(p.rows), 0
	for v, r := range ranges {
		if r.least > r.most {
			return nil
		}
		x[v], column[v] = r.least, -1
		if r.least == r.most {
			continue
		}
		column[v] = columns
		columns++
		if !math.IsInf(r.most, 1) {
			rows++
		}
	}
	t := &p.scratch
	t.reset(rows, columns)
	fill := func(row []float64, s Sum, sign, bound float64) {
		largest := 0.0
		for _, term := range s {
			largest = max(largest, math.Abs(term.Times))
		}
		if largest == 0 {
			largest = 1
		}
		for _, term := range s {
			if j := column[term.Var]; j >= 0 {
				row[j] += sign * term.Times / largest
			}
		}
		row[columns+1] = bound / largest
	}
	for i, c := range p.rows {
		fill(t.row(i), c.sum, 1, c.most-x.Of(c.sum))
	}
	next := len(p.rows)
	for v, r := range ranges {
		if column[v] >= 0 && !math.IsInf(r.most, 1) {
			t.row(next)[column[v]], t.row(next)[columns+1] = 1, r.most-r.least
			next++
		}
	}
	fill(t.row(rows), goal, -1, 0)
	above := t.solve()
	if above == nil {
		return nil
	}
	for v, j := range column {
		if j >= 0 {
			x[v] += above[j]
		}
	}
	return x
}
