package dispatch

// A batch takes one call to the model for each set of parameters in it, and its time is predicted as one call's. So only
// k sets may be merged: those that at least one in k of the version's latest queries with parameters have. k is as many
// calls as fit in a third of the deadline, from 2 to 8. Any other query is a batch of its own, whose time is predicted
// rightly, unless it is so large that it needs to be split.
//
// Without this, one caller with an ID among its parameters makes every batch late. See journal/parameters.md.
const (
	recentSets                       = 256
	fewestMergedSets, mostMergedSets = 2, 8
)

// parameterSet stands for all of a query's parameters.
type parameterSet struct {
	hash uint64 // 0 if it has none, or once a version has counted it
	rare bool   // that version's verdict
}

// parameterSets holds the hashes of the latest queries with parameters that one version has been offered.
type parameterSets struct {
	latest [recentSets]uint64
	seen   int
}

// keepApart reports whether a query needs a batch of its own for its parameters. The first answer for a query stands.
func (s *parameterSets) keepApart(v *version, q *query) bool {
	if q.parameters.hash == 0 || len(v.machines) == 0 {
		return q.parameters.rare
	}
	m := v.machines[0].machine
	calls := int(q.limit / 3 / max(m.Type.Curve.Time(1), 1))
	merged := min(max(calls, fewestMergedSets), mostMergedSets)
	equal := s.count(q.parameters.hash)
	isRare := equal*merged < min(s.seen, recentSets)
	q.parameters = parameterSet{rare: isRare && q.Size <= m.Within(q.limit/2)}
	return q.parameters.rare
}

// count adds a hash to the latest, and returns how many of those are equal to it.
func (s *parameterSets) count(hash uint64) (equal int) {
	s.latest[s.seen%recentSets] = hash
	s.seen++
	for _, other := range &s.latest {
		if other == hash {
			equal++
		}
	}
	return equal
}
