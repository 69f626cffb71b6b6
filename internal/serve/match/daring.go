package match

// A refusal is a sure miss, and a query that only noise could make late is mostly in time. So a cell of one or two slots, whose queue
// chance alone fills, plans without most of its allowances. But in an overload every query is admitted right up to
// its deadline, and one that is late takes the place of another. So it dares less the more it refuses, and nothing while tenants compete.
// See journal/small-pools-of-real-models.md.
const (
	// With mostDaring, a batch that is packed right up to a deadline is late one time in five.
	mostDaring, daringSlots = 0.7, 2
	// It dares nothing once it has refused overloadShare of about the last daringMemory queries.
	overloadShare, daringMemory = 0.05, 200
)

// Refusals follows how many of its queries a policy refuses.
type Refusals struct{ share float64 }

// Note counts an admission. A query that is cut, or that the fair queue has ranked, stands for refusals that the policy never sees.
func (r *Refusals) Note(q *Query, admitted bool) {
	r.share -= r.share / daringMemory
	if !admitted || q.Cut > 0 || q.Standing != Ordinary {
		r.share += 1.0 / daringMemory
	}
}

// Daring returns the share of its allowances that a cell with so many slots goes without.
func (r *Refusals) Daring(slots int) float64 {
	if slots > daringSlots {
		return 0
	}
	return mostDaring * max(0, 1-r.share/overloadShare)
}
