package whole

import (
	"container/heap"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/match"
)

// compared is how many of each type's machines are compared for a query, so that a slow one doesn't stand in the way.
const compared = 3

// seats keeps the machines of each type in the order in which they are ready for a batch.
type seats struct {
	of     map[*match.Machine]*seat
	groups []*group
	next   []*seat // scratch
	// shared says that the other policy has queries waiting too. The two then take turns on each machine.
	shared bool
}

// group is the machines of one type, as a heap.
type group struct {
	*catalog.Type
	seats    []*seat
	strength float64 // the sum of the machines' capacities, as multiples of the profile's
}

type seat struct {
	*match.Machine
	group    *group
	index    int
	ready    time.Duration // when its next batch should be sent, or node.Never until a result comes
	strength float64       // as counted in the group
	lent     bool          // its latest batch was the other policy's
}

func (ss *seats) add(m *match.Machine) {
	i := slices.IndexFunc(ss.groups, func(g *group) bool { return g.Type == m.Type })
	if i < 0 {
		i, ss.groups = len(ss.groups), append(ss.groups, &group{Type: m.Type})
	}
	s := &seat{Machine: m, group: ss.groups[i], ready: -node.Never, strength: m.Yield(catalog.OneQuery)}
	ss.of[m], s.group.strength = s, s.group.strength+s.strength
	heap.Push(s.group, s)
}

func (ss *seats) remove(m *match.Machine) {
	s := ss.of[m]
	delete(ss.of, m)
	s.group.strength -= s.strength
	heap.Remove(s.group, s.index)
	ss.groups = slices.DeleteFunc(ss.groups, func(g *group) bool { return len(g.seats) == 0 })
}

// schedule sets when a machine's next batch should be sent.
func (ss *seats) schedule(now time.Duration, s *seat) {
	const lateTimer = retryEvery / 2
	l, frees := s.Link, s.FreeAt(now)
	early := l.Hop + l.Out + max(match.UsualJitter, l.Turn) + lateTimer
	switch due, _ := s.DueBack(); {
	case s.InFlight() < s.Type.Slots:
		s.ready = frees - early
	case now > due+lateTimer:
		s.ready = node.Never // its timeline can't be trusted
	case !ss.shared:
		s.ready = frees - early
	case s.lent:
		s.ready = frees - early - s.Ending()
	default:
		s.ready = frees
	}
	if rest := s.CooldownUntil(); rest > frees {
		s.ready = max(s.ready, rest-l.Hop) // no sooner, since an idle machine starts a batch as it arrives
	}
	strength := s.Yield(catalog.OneQuery)
	s.group.strength, s.strength = s.group.strength+strength-s.strength, strength
	heap.Fix(s.group, s.index)
}

// upcoming returns a few machines of each type that are ready soonest. Idle ones take turns at that. The list is valid
// until the next call.
func (ss *seats) upcoming(now time.Duration) []*seat {
	ss.next = ss.next[:0]
	for _, g := range ss.groups {
		ss.next = append(ss.next, g.seats[:min(len(g.seats), compared)]...)
	}
	for _, s := range ss.next {
		ss.schedule(now, s)
	}
	return ss.next
}

// rate is the queries of that size which the machines score in a second.
func (ss *seats) rate(products int) (queries float64) {
	for _, g := range ss.groups {
		queries += g.strength * g.rateOfEach(products)
	}
	return queries
}

// rebound is what a query may count on beyond that rate, since stalls may have hidden it.
func (ss *seats) rebound(now time.Duration, q *match.Query, products int) (queries float64) {
	doubt := match.Doubt(q.Deadline - q.Arrived)
	if doubt == 0 {
		return 0
	}
	for _, g := range ss.groups {
		each := g.rateOfEach(products)
		for _, s := range g.seats {
			queries += s.Rebound(now-doubt) * s.strength * each
		}
	}
	return queries
}

// rateOfEach is the queries of that size which a machine scores in a second, by its profile.
func (g *group) rateOfEach(products int) float64 {
	return float64(g.Slots) * g.SustainedShare() / g.Time(products, 1).Seconds()
}

// opens returns when a batch would start. A machine whose result is overdue is taken to need as long again.
func (s *seat) opens(now time.Duration) time.Duration {
	if s.ready == node.Never {
		return now + max(now-s.BusyUntil(), s.Ending())
	}
	return max(s.FreeAt(now), s.CooldownUntil())
}

// safeEnd returns when all but a few batches of that size would be back.
func (s *seat) safeEnd(now time.Duration, products int) time.Duration {
	return s.opens(now) + s.Link.Out + match.Scale(s.Type.Time(products, 1), s.Caution()) + s.Link.Hop + s.Link.Back
}

// bestEnd returns when a batch of that size would be back if the machine were idle, and at least as quick as its profile.
func (s *seat) bestEnd(now time.Duration, products int) time.Duration {
	return now + 2*s.Link.Hop + min(s.Type.Time(products, 1), s.Predict(products))
}

// precedes reports whether a machine is a better choice than another, given when each would end a batch in time.
func (s *seat) precedes(now, end time.Duration, other *seat, otherEnd time.Duration) bool {
	if ready := s.ready <= now; ready != (other.ready <= now) {
		return ready
	}
	return end < otherEnd
}

func (g *group) Len() int           { return len(g.seats) }
func (g *group) Less(i, j int) bool { return g.seats[i].ready < g.seats[j].ready }

func (g *group) Swap(i, j int) {
	g.seats[i], g.seats[j] = g.seats[j], g.seats[i]
	g.seats[i].index, g.seats[j].index = i, j
}

func (g *group) Push(x any) {
	s := x.(*seat)
	s.index, g.seats = len(g.seats), append(g.seats, s)
}

func (g *group) Pop() any {
	s := g.seats[len(g.seats)-1]
	g.seats = g.seats[:len(g.seats)-1]
	return s
}
