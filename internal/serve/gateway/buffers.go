package gateway

import (
	"math/bits"
	"sync"
)

// A query's bytes pass through five buffers. Fresh memory is never in the cache, and filling it costs about 1 µs for
// each KB, so they are reused. The one that was returned last is taken first.

// scratchBytes holds a typical query's body, rows or scores. Buffers come in that size and its doublings, up to pieceBytes.
const scratchBytes = 4 << 10

type scratch []byte

var scratches [6]sync.Pool

// sizeClass is how often scratchBytes must be doubled to hold that many.
func sizeClass(bytes int) int { return bits.Len(uint(max(bytes, 1)-1) / scratchBytes) }

// borrow returns an empty slice of the scratch that s points to, taking one if there is none.
func borrow(s **scratch) []byte { return borrowFor(s, 0) }

// borrowFor is borrow for that many bytes. A smaller scratch is given back. If none is large enough, it returns nil.
func borrowFor(s **scratch, bytes int) []byte {
	if *s != nil && cap(**s) >= bytes {
		return **s
	}
	class := sizeClass(bytes)
	giveBack(s)
	if class >= len(scratches) {
		return nil
	}
	*s, _ = scratches[class].Get().(*scratch)
	if *s == nil {
		*s = new(make(scratch, 0, scratchBytes<<class))
	}
	return **s
}

// giveBack says that nothing points into the scratch any more, if there is one.
func giveBack(s **scratch) {
	if *s != nil {
		scratches[sizeClass(cap(**s))].Put(*s)
		*s = nil
	}
}
