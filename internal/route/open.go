package route

import (
	"slices"
	"time"
)

// pending is a query that has been sent and has not ended.
type pending struct {
	prev, next      *pending
	link            *link  // nil in a free slot
	doubt           *doubt // nil until lookAt, or until the connection is lost
	handle          uint64
	sent, deadline  time.Duration
	lookAt, giveUp  time.Duration
	slot            int32
	copyNumber      uint32
	claimed, repeat bool
}

// openSet holds the open queries by slot, and by the time at which they fall into doubt.
//
// Queries with one deadline arrive in the order of that time, so a few sorted lists do the work of a heap in
// constant time: there is about one list for each deadline in use.
type openSet struct {
	slots []*pending
	keys  []uint64 // by slot, side by side so that a search is quick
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

func (s *openSet) has(key uint64) bool {
	for slot, k := range s.keys {
		if k == key && s.slots[slot].link != nil {
			return true
		}
	}
	return false
}

func (s *openSet) add(l *link, key uint64, lookAt time.Duration) *pending {
	if len(s.free) == 0 {
		p := &pending{slot: int32(len(s.slots))}
		s.slots, s.keys, s.free = append(s.slots, p), append(s.keys, 0), append(s.free, p)
	}
	p := s.free[len(s.free)-1]
	s.free = s.free[:len(s.free)-1]
	s.keys[p.slot], p.link, p.lookAt = key, l, lookAt
	l.open++

	i := slices.IndexFunc(s.lanes, func(lane *pending) bool { return lane.prev == lane || lane.prev.lookAt <= lookAt })
	if i < 0 {
		lane := &pending{}
		lane.prev, lane.next = lane, lane
		i, s.lanes = len(s.lanes), append(s.lanes, lane)
	}
	lane := s.lanes[i]
	p.prev, p.next = lane.prev, lane
	lane.prev.next, lane.prev = p, p
	return p
}

// unlist takes the query out of its lane. It stays open.
func (p *pending) unlist() {
	p.prev.next, p.next.prev = p.next, p.prev
	p.prev, p.next = p, p
}

func (s *openSet) remove(p *pending) {
	p.unlist()
	p.link.open--
	p.link, p.doubt = nil, nil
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
