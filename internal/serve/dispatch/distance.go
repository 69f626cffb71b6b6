package dispatch

import (
	"time"

	"larkspur/internal/serve/match"
)

// urgency is how much one client's path matters to the rating. Only the queries that the pool is rated for count. The rating takes the
// delay out of the shortest deadline, so a query with a longer one counts for less, and for as much less delay.
type urgency struct {
	weight float64
	scaled float64 // the weight, times the shortest deadline's share of each query's
}

func (u *urgency) note(shortest, deadline time.Duration) {
	share := min(1, float64(shortest)/float64(deadline))
	u.weight, u.scaled = u.weight+share*share, u.scaled+share*share*share
}

// take returns what a delay on the client's path counts for, and starts again.
func (u *urgency) take(delay time.Duration) (counted weighted) {
	if u.weight > 0 {
		counted = weighted{match.Scale(delay, u.scaled/u.weight), u.weight}
	}
	*u = urgency{}
	return counted
}
