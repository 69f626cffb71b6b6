package netloop

import (
	"cmp"
	"errors"
	"slices"

	"larkspur/internal/base/memory"
	"larkspur/internal/base/node"
)

// maxPartialBytes bounds the frames that have begun to arrive, on all of a loop's connections together. It holds a
// dozen of the largest queries, or three frames of node.MaxFrame.
const maxPartialBytes = 256 << 20

var errTooManyPartial = errors.New("unfinished frames take too much memory, and this connection's is among the largest")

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

// shedUnfinished closes the connections with the largest unfinished frames, until the rest are within the limit.
func (l *Loop) shedUnfinished() {
	var holders []*conn
	for c := range l.conns.all {
		if c.MidFrame() {
			holders = append(holders, c)
		}
	}
	slices.SortFunc(holders, func(a, b *conn) int { return cmp.Compare(b.in.frames.Held(), a.in.frames.Held()) })
	for _, c := range holders {
		if l.unfinished.Bytes() > memory.Bound(maxPartialBytes) {
			c.fail(errTooManyPartial)
			c.in.frames.Reset() // a suspended connection would keep it
		}
	}
}
