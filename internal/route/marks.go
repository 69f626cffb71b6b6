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
	keys    map[uint64]struct{}
	unheard map[uint32]struct{} // the copies not known to have won
}

type mark struct {
	claim wire.Claim
	made  time.Duration
}

func (m *marks) has(key uint64) bool {
	if len(m.order) == 0 {
		return false
	}
	_, ok := m.keys[key]
	return ok
}

// add hands the claim to silent dispatchers too: one that wakes reads it before any later copy.
func (m *marks) add(c wire.Claim, now time.Duration, links []*link) {
	if m.keys == nil {
		m.keys, m.unheard = map[uint64]struct{}{}, map[uint32]struct{}{}
	}
	m.order, m.keys[c.Key], m.unheard[c.Copy] = append(m.order, mark{c, now}), struct{}{}, struct{}{}
	for _, l := range links {
		if l.opened {
			c.Send(l.conn)
		}
	}
}

func (m *marks) sendAll(l *link) {
	if len(m.unheard) == 0 || l.main != l {
		return
	}
	for _, k := range m.order {
		if _, ok := m.unheard[k.claim.Copy]; ok {
			k.claim.Send(l.conn)
		}
	}
}

func (m *marks) expire(now time.Duration) {
	for ; len(m.order) > 0 && now-m.order[0].made > registrar.Keep; m.order = m.order[1:] {
		delete(m.keys, m.order[0].claim.Key)
		delete(m.unheard, m.order[0].claim.Copy)
	}
	if len(m.order) == 0 {
		*m = marks{}
	}
}
