package ilp

import "slices"

// manyVariables is the size from which a problem is worth narrowing.
const manyVariables = 400

// narrowed returns the ranges, with each variable fixed that some constraint leaves no room to rise. A pool of one type among 48 has
// mostly such variables, and the simplex method would spend seconds on pivots that gain nothing.
func (p *Problem) narrowed(ranges []span) []span {
	if len(ranges) < manyVariables {
		return ranges
	}
	ranges = slices.Clone(ranges)
	for changed := true; changed; {
		changed = false
		for _, c := range p.rows {
			if !c.leavesNoRoom(ranges) {
				continue
			}
			for _, term := range c.sum {
				if r := &ranges[term.Var]; term.Times > 0 && r.most > r.least {
					r.most, changed = r.least, true
				}
			}
		}
	}
	return ranges
}

// leavesNoRoom reports whether a constraint is tight with every variable at its least, and none can loosen it.
func (c constraint) leavesNoRoom(ranges []span) bool {
	sum := 0.0
	for _, term := range c.sum {
		r := ranges[term.Var]
		if term.Times < 0 && r.most > r.least {
			return false
		}
		sum += term.Times * r.least
	}
	return sum >= c.most
}
