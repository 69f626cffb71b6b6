package ilp

import (
	"cmp"
	"math"
	"slices"
)

const (
	// gap is the share by which a solution may fall short of the best. Proving the last machine of 12,000 costs much
	// and saves nothing.
	gap = 1e-4
	// effort caps the search, in tableau cells updated, so that its result doesn't depend on a clock.
	effort       = 10_000_000
	stepEffort   = 2000 // to set up one programme
	nearlyWhole  = 1e-6 // how far from a whole number a variable may be, for floating-point error
	hopelessness = 10   // times effort, if it has found nothing at all
)

// Rounding says which way a fraction should be tried first: the way that is likelier to stay feasible.
type Rounding bool

// The two ways.
const (
	Down Rounding = false
	Up   Rounding = true
)

// search is branch and bound: it takes the most promising open branch, and dives from it to a whole solution.
type search struct {
	*Problem
	goal  Sum
	first Rounding
	want  int
	found []Solution // best first
	open  []branch   // best last
	spent int
}

type branch struct {
	ranges []span
	bound  float64
}

// Best returns up to n solutions with the highest goal, best first, that differ in their whole variables.
// A large problem gets the best that a bounded search finds.
func (p *Problem) Best(goal Sum, n int, first Rounding) []Solution {
	s := search{Problem: p, goal: goal, first: first, want: n, open: []branch{{slices.Clone(p.ranges), math.Inf(1)}}}
	for len(s.open) > 0 && !s.tired() {
		b := s.open[len(s.open)-1]
		s.open = s.open[:len(s.open)-1]
		if s.promising(b.bound) {
			s.dive(b.ranges)
		}
	}
	return s.found
}

func (s *search) tired() bool {
	return s.spent > hopelessness*effort || (s.spent > effort && len(s.found) > 0)
}

func (s *search) promising(bound float64) bool {
	if len(s.found) < s.want {
		return true
	}
	worst := s.found[s.want-1].Of(s.goal)
	return bound > worst+gap*math.Abs(worst)
}

func (s *search) dive(ranges []span) {
	for !s.tired() {
		x := s.relax(s.goal, ranges)
		s.spent += stepEffort + len(s.scratch.cells)*s.scratch.pivots
		if x == nil || !s.promising(x.Of(s.goal)) {
			return
		}
		i := slices.IndexFunc(s.whole, func(v Var) bool { return math.Abs(x[v]-math.Round(x[v])) > nearlyWhole })
		if i < 0 {
			s.keep(x, ranges)
			return
		}
		v := s.whole[i]
		near, far := span{ranges[v].least, math.Floor(x[v])}, span{math.Ceil(x[v]), ranges[v].most}
		if s.first == Up {
			near, far = far, near
		}
		s.postpone(ranges, v, far, x.Of(s.goal))
		ranges[v] = near
	}
}

// keep records a whole solution. If runners-up are wanted, it opens branches for every other point of its ranges.
func (s *search) keep(x Solution, ranges []span) {
	for _, v := range s.whole {
		x[v] = math.Round(x[v])
	}
	s.found = append(s.found, x)
	slices.SortStableFunc(s.found, func(a, b Solution) int { return cmp.Compare(b.Of(s.goal), a.Of(s.goal)) })
	s.found = s.found[:min(len(s.found), s.want)]
	if s.want == 1 {
		return
	}
	for _, v := range s.whole {
		s.postpone(ranges, v, span{ranges[v].least, x[v] - 1}, x.Of(s.goal))
		s.postpone(ranges, v, span{x[v] + 1, ranges[v].most}, x.Of(s.goal))
		ranges[v] = span{x[v], x[v]}
	}
}

func (s *search) postpone(ranges []span, v Var, to span, bound float64) {
	if to.least > to.most {
		return
	}
	b := branch{slices.Clone(ranges), bound}
	b.ranges[v] = to
	at, _ := slices.BinarySearchFunc(s.open, bound, func(o branch, bound float64) int { return cmp.Compare(o.bound, bound) })
	s.open = slices.Insert(s.open, at, b)
}
