package route

import (
	"time"

	"larkspur/internal/registrar"
	"larkspur/internal/wire"
)

// marks remembers the IDs that the router had to respond to before it could win them. Until one is won, another
// client's copy can get a second response. So each goes to every dispatcher that is connected or later connects, and
// each of those keeps trying for the rest of the window.
type marks struct {
	order   []mark // oldest first
	first   int    // the number of order[0]; marks are numbered as they are made
	oldest  int    // no mark before this number is still to be won
	keys    map[uint64]struct{}
	unheard map[uint32]int // the numbers of those not yet won, by copy
}

type mark struct {
	claim wire.Claim
	made  time.Duration
	heard bool
}

func (m *marks) has(key uint64) bool {
	if len(m.order) == 0 {
		return false
	}
	_, ok := m.keys[key]
	return ok
}

func (m *marks) add(c wire.Claim, now time.Duration) {
	if m.keys == nil {
		m.keys, m.unheard = map[uint64]struct{}{}, map[uint32]int{}
	}
	m.keys[c.Key], m.unheard[c.Copy] = struct{}{}, m.first+len(m.order)
	m.order = append(m.order, mark{claim: c, made: now})
}

func (m *marks) retire(copyNumber uint32) {
	if n, ok := m.unheard[copyNumber]; ok {
		delete(m.unheard, copyNumber)
		m.order[n-m.first].heard = true
	}
	for m.oldest-m.first < len(m.order) && m.order[m.oldest-m.first].heard {
		m.oldest++
	}
}

func (m *marks) expire(now time.Duration) {
	for len(m.order) > 0 && now-m.order[0].made > registrar.Keep {
		m.retire(m.order[0].claim.Copy)
		delete(m.keys, m.order[0].claim.Key)
		m.order, m.first = m.order[1:], m.first+1
	}
	if len(m.order) == 0 {
		m.order, m.keys, m.unheard = nil, nil, nil
	}
}

// sendMarks gives each connection the marks that it lacks, as far as the budget goes. They take turns, so that one
// which leads nowhere can't use it all. Silent ones get them too: a dispatcher that wakes reads them before any later copy.
func (r *Router) sendMarks() {
	m := &r.marks
	for sent := len(m.unheard) > 0; sent; {
		sent = false
		for _, l := range r.links {
			if !l.opened {
				continue
			}
			i := max(l.nextMark, m.oldest) - m.first
			for i < len(m.order) && m.order[i].heard {
				i++
			}
			if i < len(m.order) && r.afford(0) {
				m.order[i].claim.Send(l.conn)
				i, sent = i+1, true
			}
			l.nextMark = m.first + i
		}
	}
}
