package route

import (
	"time"

	"larkspur/internal/registrar"
	"larkspur/internal/wire"
)

// burns remembers the keys that the router responded to itself. The lost dispatcher may never have claimed them, so
// a second copy would win unless another dispatcher is asked to.
type burns struct {
	keys   map[uint64]struct{}
	order  []burn // oldest first
	unsent int    // at the end of order
}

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

func (b *burns) add(key uint64, now time.Duration) {
	if b.keys == nil {
		b.keys = map[uint64]struct{}{}
	}
	b.keys[key] = struct{}{}
	b.order = append(b.order, burn{key, now})
	b.unsent++
}

// send hands the keys that no dispatcher has been told of to l, unless it is nil.
func (b *burns) send(l *link) {
	for ; l != nil && b.unsent > 0; b.unsent-- {
		wire.SendBurn(l.conn, b.order[len(b.order)-b.unsent].key)
	}
}

func (b *burns) expire(now time.Duration) {
	for len(b.order) > 0 && now-b.order[0].at > registrar.Keep {
		delete(b.keys, b.order[0].key)
		b.order = b.order[1:]
	}
	if b.unsent = min(b.unsent, len(b.order)); len(b.order) == 0 {
		*b = burns{}
	}
}
