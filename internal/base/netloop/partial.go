package netloop

import (
	"cmp"
	"errors"
	"net/netip"
	"slices"

	"larkspur/internal/base/memory"
	"larkspur/internal/base/node"
)

// maxPartialBytes bounds the frames that have begun to arrive, on all of a loop's connections together. It holds a
// dozen of the largest queries, or three frames of node.MaxFrame.
const maxPartialBytes = 256 << 20

var errTooManyPartial = errors.New("unfinished frames take too much memory, and this peer has most of it")

// reportUnfinished follows the delivery of some bytes, and tells the handler if they ended inside a frame.
func (c *conn) reportUnfinished() {
	if c.closed || !c.in.frames.MidFrame() {
		return
	}
	if c.loop.unfinished.Bytes() > memory.Bound(maxPartialBytes) {
		c.loop.shedUnfinished()
	}
	if r, ok := c.handler.(node.Receiver); ok && !c.closed {
		r.Receiving(c)
	}
}

// holder is whom an unfinished frame counts for: a tenant, or else a host.
type holder struct {
	tokenHash string
	host      netip.Addr
}

func (c *conn) holder() holder {
	if hash := c.link.peer.TokenHash; hash != "" {
		return holder{tokenHash: hash}
	}
	return holder{host: c.link.host}
}

// shedUnfinished has the holder that has most give up its largest unfinished frame, until the rest are within the limit.
func (l *Loop) shedUnfinished() {
	var conns []*conn
	held := map[holder]int{}
	for c := range l.conns.all {
		if c.MidFrame() {
			conns = append(conns, c)
			held[c.holder()] += c.in.frames.Held()
		}
	}
	for len(conns) > 0 && l.unfinished.Bytes() > memory.Bound(maxPartialBytes) {
		c := slices.MaxFunc(conns, func(a, b *conn) int {
			return cmp.Or(cmp.Compare(held[a.holder()], held[b.holder()]), cmp.Compare(a.in.frames.Held(), b.in.frames.Held()))
		})
		held[c.holder()] -= c.in.frames.Held()
		conns = slices.DeleteFunc(conns, func(other *conn) bool { return other == c })
		c.fail(errTooManyPartial)
		c.in.frames.Reset() // a suspended connection would keep it
	}
}
