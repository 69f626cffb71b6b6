package route

import (
	"container/heap"
	"time"

	"larkspur/internal/node"
	"larkspur/internal/wire"
)

// pending is a query that has been sent and has not ended.
type pending struct {
	lookAt      time.Duration
	place, slot int32      // in openSet.due and openSet.slots
	link        *link      // nil in a free slot
	second      *link      // where another attempt is open, if one is
	query       wire.Query // as it was sent; it has its rows only if it is movable
	sent        time.Duration
	failure     *Result     // how an attempt ended, while the other went on
	holder      wire.Holder // of its ID
	movable     bool
	asked       bool // about its ID
	lost        bool // the connection that link had has closed
}

func (p *pending) handle() uint64 { return p.query.Tag >> slotBits }

// giveUp is when the router ends the query itself.
func (p *pending) giveUp() time.Duration { return p.query.Due + wire.GiveUpAfter(p.query.Deadline) }

// openSet holds the open queries by slot, and by the time at which to look at them next.
type openSet struct {
	slots []*pending
	free  []*pending
	due   byLookAt
}

func (s *openSet) count() int { return len(s.slots) - len(s.free) }

func (s *openSet) at(slot int) *pending {
	if slot >= len(s.slots) {
		return nil
	}
	return s.slots[slot]
}

// add opens a query on the link. The caller fills it in, and lists it.
func (s *openSet) add(l *link) *pending {
	if len(s.free) == 0 {
		p := &pending{slot: int32(len(s.slots))}
		s.slots, s.free = append(s.slots, p), append(s.free, p)
	}
	p := s.free[len(s.free)-1]
	s.free = s.free[:len(s.free)-1]
	*p = pending{link: l, slot: p.slot, lookAt: node.Never, query: wire.Query{Rows: wire.Rows{Data: p.query.Rows.Data[:0]}}}
	l.open++
	heap.Push(&s.due, p)
	return p
}

// list sets when to look at the query next.
func (s *openSet) list(p *pending, lookAt time.Duration) {
	p.lookAt = lookAt
	heap.Fix(&s.due, int(p.place))
}

func (s *openSet) remove(p *pending) {
	heap.Remove(&s.due, int(p.place))
	p.dropSecond()
	p.link.open--
	p.link = nil
	s.free = append(s.free, p)
}

// first returns the query to look at soonest, or nil.
func (s *openSet) first() *pending {
	if len(s.due) == 0 {
		return nil
	}
	return s.due[0]
}

// byLookAt is a heap of queries.
type byLookAt []*pending

func (h *byLookAt) Len() int           { return len(*h) }
func (h *byLookAt) Less(i, j int) bool { return (*h)[i].lookAt < (*h)[j].lookAt }

func (h *byLookAt) Swap(i, j int) {
	a, b := (*h)[i], (*h)[j]
	(*h)[i], (*h)[j], a.place, b.place = b, a, b.place, a.place
}

func (h *byLookAt) Push(x any) {
	p, _ := x.(*pending)
	p.place, *h = int32(len(*h)), append(*h, p)
}

func (h *byLookAt) Pop() any {
	p := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return p
}
