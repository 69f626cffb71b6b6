package netloop

import (
	"cmp"
	"fmt"
	"slices"

	"larkspur/internal/base/node/frame"
)

const (
	// maxPartialBytes bounds the frames that have begun to arrive, on all of a loop's connections together. It holds a
	// dozen of the largest queries, or three frames of node.MaxFrame.
	maxPartialBytes = 256 << 20
	// partialStep is how much may be allocated for them between two counts, each of which visits every connection.
	partialStep = 16 << 20
)

var errTooManyPartial = fmt.Errorf("unfinished frames take over %d MiB, and this connection's is among the largest", maxPartialBytes>>20)

// landing returns where the stream's next bytes should be put. For a large frame that is their place in it, so that
// extend has nothing to move. Otherwise it is the scratch buffer.
func (c *conn) landing(scratch []byte) []byte {
	if frame.Length(c.in) <= maxKept || c.tap != nil {
		return scratch
	}
	if end := min(frame.Length(c.in), cap(c.in), len(c.in)+len(scratch)); end > len(c.in) {
		return c.in[len(c.in):end]
	}
	return scratch
}

// Keep serves node.Keep. A large frame has a buffer to itself, which is swapped for the caller's.
func (c *conn) Keep(body, buffer []byte) []byte {
	if len(c.in) <= maxKept {
		return append(buffer[:0], body...)
	}
	body, c.in = c.in[frame.Header:], buffer[:0]
	return body
}

// extend adds bytes to the frame that is arriving. If all such frames then take too much, it closes the connections
// with the largest, which may include this one.
func (c *conn) extend(data []byte) {
	l := c.loop
	had := cap(c.in)
	c.in = l.roomy(c.in, frame.Length(c.in)-len(c.in)) // a spare buffer for all of it, while there is little to move
	c.in = append(l.roomy(c.in, len(data)), data...)
	if cap(c.in) == had {
		return
	}
	l.partialGrowth += cap(c.in) - had
	if l.partialGrowth < partialStep {
		return
	}
	l.partialGrowth = 0
	var holders []*conn
	total := 0
	for other := range l.conns.all {
		if other.in != nil {
			holders, total = append(holders, other), total+cap(other.in)
		}
	}
	if total <= maxPartialBytes {
		return
	}
	slices.SortFunc(holders, func(a, b *conn) int { return cmp.Compare(cap(b.in), cap(a.in)) })
	for i := 0; total > maxPartialBytes; i++ {
		total -= cap(holders[i].in)
		holders[i].fail(errTooManyPartial)
		holders[i].in = nil
	}
}
