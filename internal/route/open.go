package route

import (
	"slices"
	"time"

	"larkspur/internal/wire"
)

// pending is a query that has been sent and has not ended.
type pending struct {
	prev, next     *pending
	link           *link // nil in a free slot
	handle, key    uint64
	sent, deadline time.Duration
	lookAt, giveUp time.Duration
	slot           int32
	copyNumber     uint32
	holder         wire.Holder // of its ID
	claimed        bool        // by the sender
	asked          bool        // about its ID
	lost           bool        // its connection has closed
}

// openSet holds the open queries by slot, and by the time at which to look at them next.
//
// Queries with one deadline arrive in the order of that time, so a few sorted lists do the work of a heap in
// constant time: there is about one list for each deadline in use.
type openSet struct {
	slots []*pending
	free  []*pending
	lanes []*pending // the sentinels of circular lists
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
	*p = pending{prev: p, next: p, link: l, slot: p.slot}
	l.open++
	return p
}

// list sets when to look at the query next.
func (s *openSet) list(p *pending, lookAt time.Duration) {
	p.unlist()
	p.lookAt = lookAt
	i := slices.IndexFunc(s.lanes, func(lane *pending) bool { return lane.prev == lane || lane.prev.lookAt <= lookAt })
	if i < 0 {
		lane := &pending{}
		lane.prev, lane.next = lane, lane
		i, s.lanes = len(s.lanes), append(s.lanes, lane)
	}
	lane := s.lanes[i]
	p.prev, p.next = lane.prev, lane
	lane.prev.next, lane.prev = p, p
}

func (p *pending) unlist() {
	p.prev.next, p.next.prev = p.next, p.prev
	p.prev, p.next = p, p
}

func (s *openSet) remove(p *pending) {
	p.unlist()
	p.link.open--
	p.link = nil
	s.free = append(s.free, p)
}

// first returns the listed query to look at soonest, or nil.
func (s *openSet) first() (first *pending) {
	for _, lane := range s.lanes {
		if p := lane.next; p != lane && (first == nil || p.lookAt < first.lookAt) {
			first = p
		}
	}
	return first
}
