package route

import (
	"time"

	"larkspur/internal/registrar"
	"larkspur/internal/wire"
)

// burns remembers the keys that the router responded to itself. The lost dispatcher may never have claimed them, so
// a second copy would win unless another dispatcher is asked to. That one may be frozen or cut from the registrars
// too, and the lost one may wake and give its own grants back, so the keys are repeated for the whole window.
type burns struct {
	keys  map[uint64]struct{}
	order []burn // oldest first
	next  int    // in order, to repeat
}

// repeatedBurns is the most keys that are repeated with one ping.
const repeatedBurns = 512

type burn struct {
	key uint64
	at  time.Duration
}

func (b *burns) has(key uint64) bool {
	if len(b.order) == 0 {
		return false
	}
	_, ok := b.keys[key]
	return ok
}

// add notes a key, and hands it to l unless that is nil.
func (b *burns) add(key uint64, now time.Duration, l *link) {
	if b.keys == nil {
		b.keys = map[uint64]struct{}{}
	}
	b.keys[key] = struct{}{}
	b.order = append(b.order, burn{key, now})
	if l != nil {
		wire.SendBurn(l.conn, key)
	}
}

// repeat hands the next keys in turn to l, unless it is nil.
func (b *burns) repeat(now time.Duration, l *link) {
	for n := min(len(b.order), repeatedBurns); l != nil && n > 0; n-- {
		b.next %= len(b.order)
		if k := b.order[b.next]; now-k.at <= registrar.Window {
			wire.SendBurn(l.conn, k.key)
		}
		b.next++
	}
}

func (b *burns) expire(now time.Duration) {
	for len(b.order) > 0 && now-b.order[0].at > registrar.Keep {
		delete(b.keys, b.order[0].key)
		b.order, b.next = b.order[1:], max(0, b.next-1)
	}
	if len(b.order) == 0 {
		*b = burns{}
	}
}
