package pack

import (
	"container/heap"
	"time"

	"larkspur/internal/catalog"
	"larkspur/internal/match"
	"larkspur/internal/node"
)

// turnSlack covers the dispatcher's own late wake-up when it sends a call just before a slot frees.
const turnSlack = 400 * time.Microsecond

// seat is a machine's place in its group.
type seat struct {
	*match.Machine
	group    *group
	ready    time.Duration // when its next call should be sent
	index    int
	strength float64 // as counted in the group
}

// group is the machines of one type, in a heap by when each wants its next call.
type group struct {
	machineType *catalog.Type
	sizes       sizes
	seats       []*seat
	strength    float64 // summed

	// These follow the traffic; see retune.
	caution  float64       // of a typical machine
	longest  time.Duration // the longest call worth running at this load, in the profile's time
	want     int           // the size of a full call
	overhead float64       // the products that one more call costs
	rate     float64       // of the whole group, in products a second
}

func (g *group) Len() int           { return len(g.seats) }
func (g *group) Less(i, j int) bool { return g.seats[i].ready < g.seats[j].ready }

func (g *group) Swap(i, j int) {
	g.seats[i], g.seats[j] = g.seats[j], g.seats[i]
	g.seats[i].index, g.seats[j].index = i, j
}

func (g *group) Push(x any) {
	s, _ := x.(*seat)
	s.index = len(g.seats)
	g.seats = append(g.seats, s)
}

func (g *group) Pop() any {
	last := len(g.seats) - 1
	s := g.seats[last]
	g.seats[last], g.seats = nil, g.seats[:last]
	return s
}

// first returns the machine that is ready soonest.
func (g *group) first(now time.Duration, o *Options) *seat {
	for {
		switch s := g.seats[0]; {
		case s.ready == unscheduled:
			s.schedule(now, o)
		case s.ready <= now && s.overdue(now):
			s.setReady(node.Never) // until its result comes
		default:
			return s
		}
	}
}

// countReady counts the ready machines under an index of the heap, and stops at about enough.
func (g *group) countReady(now time.Duration, index, enough int) int {
	if index >= len(g.seats) || enough <= 0 || g.seats[index].ready > now {
		return 0
	}
	n := 1 + g.countReady(now, 2*index+1, enough-1)
	return n + g.countReady(now, 2*index+2, enough-n)
}

func (s *seat) setReady(at time.Duration) {
	if at != s.ready {
		s.ready = at
		heap.Fix(s.group, s.index)
	}
}

// schedule sets when the machine's next call should be sent.
func (s *seat) schedule(now time.Duration, o *Options) {
	link, free := s.Link, s.FreeAt(now)
	ready := free - link.Hop - link.Out - turnSlack
	switch rest := s.RestUntil(); {
	case s.InFlight() >= s.Type.Slots && s.doubt(now) > 4*(2*link.Hop+link.Out+turnSlack):
		// A call queued behind a noisy one would have to allow for both. It costs less to wait for the result.
		ready = node.Never
	case rest > free && !o.NoRest:
		ready = rest - link.Hop // no sooner, since an idle machine starts a call as it arrives
	}
	s.setReady(ready)
}

// doubt is how much later than predicted the machine's slot may free.
func (s *seat) doubt(now time.Duration) time.Duration {
	return time.Duration(float64(s.FreeAt(now)-now) * 3 * s.Noise())
}

// overdue reports whether a result is so late that the machine's timeline can't be trusted.
func (s *seat) overdue(now time.Duration) bool {
	due, busy := s.DueBack()
	return busy && now > due+turnSlack
}

// slot is a machine's next call, before anything has been put in it.
type slot struct {
	*seat
	// A call whose profile time is d can hold an entry if d × caution ≤ its deadline − opens.
	opens   time.Duration
	caution float64
}

func (s *seat) slot(now time.Duration) slot {
	link := s.Link
	start := max(s.FreeAt(now), now+link.Hop+link.Out)
	if s.InFlight() >= s.Type.Slots {
		start += s.lag()
	}
	return slot{s, start + link.Hop + link.Back, s.Caution()}
}

// lag is how much later than predicted the running call may end. It adds little to the next call's own caution,
// because the two errors are independent.
func (s *seat) lag() time.Duration {
	return time.Duration(float64(s.group.longest) * s.Noise())
}

// fitBy returns the best call that ends by a deadline.
func (s *slot) fitBy(deadline time.Duration) *fit {
	return s.group.sizes.within(min(s.group.longest, time.Duration(float64(deadline-s.opens)/s.caution)))
}

// needs returns the earliest deadline that leaves that much of the profile's time.
func (s *slot) needs(d time.Duration) time.Duration {
	return s.opens + time.Duration(float64(d)*s.caution) + 1
}
