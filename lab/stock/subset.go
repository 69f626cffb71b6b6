package stock

import "math"

// subsetSize is about how many gateways a REST caller uses. With few, its calls and their answers come close enough together on
// each connection to share packets (journal/stock-path.md).
const subsetSize = 2

// subset is a caller's arc of a ring on which each gateway has a length of 1. The callers' arcs begin evenly apart, and are
// a whole number of those gaps long, so together they cover every gateway alike.
type subset struct {
	start, length float64
	gateways      int
	phase         float64 // of the last pick, as a share of the arc
}

func newSubset(index, callers, gateways int) subset {
	gap := float64(gateways) / float64(callers)
	gaps := min((subsetSize*callers+gateways-1)/gateways, callers)
	return subset{start: float64(index) * gap, length: float64(gaps) * gap, gateways: gateways}
}

// next steps by the golden ratio, which spreads any run of picks evenly over the arc.
func (s *subset) next() (gateway int) {
	_, s.phase = math.Modf(s.phase + math.Phi)
	return int(s.start+s.phase*s.length) % s.gateways
}

// share returns the part of the picks that a gateway gets.
func (s *subset) share(gateway int) (share float64) {
	for _, at := range [...]float64{float64(gateway), float64(gateway + s.gateways)} {
		share += max(0, min(at+1, s.start+s.length)-max(at, s.start)) / s.length
	}
	return share
}
