package wire

import "time"

// WayBack is the part of a query's deadline that passes outside the cluster's view. The sender of a query is often not its
// caller: a gateway, a proxy or another cell must still pass the reply on. The zero value is for a sender that is the caller.
//
// It shortens the deadline, and never counts as time that the query has waited. For example, a query with a deadline of 60 ms
// and a Margin of 12 ms is 0 ms old when it reaches a gateway, and its reply must be back there within 48 ms.
type WayBack struct {
	// Usual is how long that takes for most queries. An answer counts as in time if it leaves this much to spare.
	Usual time.Duration
	// Margin is how long to allow for it, so that nearly every answer is in time. 0 <= Usual <= Margin.
	Margin time.Duration
}

const wayBackBytes = 16

// Within bounds what a peer has sent to the query's deadline.
func (w WayBack) Within(deadline time.Duration) WayBack {
	margin := min(max(w.Margin, 0), deadline)
	return WayBack{Usual: min(max(w.Usual, 0), margin), Margin: margin}
}

// By returns when a reply must be at the query's sender, for the caller to have it within that span of sending the query.
// So By(q.Deadline) is the end of the deadline, as the sender sees it.
func (q *Query) By(span time.Duration) time.Duration { return q.Due + span - q.Back.Margin }
