package match

import "time"

// MayQueue reports whether a part may be queued on a busy machine, as a batch that takes that long. A policy sends a batch only as a
// slot frees, so that a more urgent query can still go first. But none can if the part is due within the shortest deadline.
//
// It is for a part that must stay on the machine which runs the rest of its query. See journal/small-pools-of-real-models.md.
func (m *Machine) MayQueue(now time.Duration, p Part, takes, shortestDeadline time.Duration) bool {
	q := p.Query
	yields := q.Standing == Borrowing || q.Deadline > now+shortestDeadline
	inTime := m.FreeAt(now)+takes+m.Link.Hop <= q.Deadline
	if yields || !inTime {
		return false
	}
	return m.CooldownUntil() <= now && !m.PrefersSizes()
}
