// Package buffer holds the memory of a cell's open queries: their [Rows], and their [Answer] as its parts come in. Every byte of
// either is counted in one [Pool], against which the cell bounds its memory.
package buffer

import (
	"math/bits"

	"larkspur/internal/base/memory"
	"larkspur/internal/base/node/prefetch"
)

const (
	// Buffers come in powers of two, up to 1<<largestShift bytes, or 32 KiB. A larger one isn't kept.
	largestShift = 15
	// maxSpareBytes bounds the memory that a burst leaves behind in unused buffers.
	maxSpareBytes = 32 << 20
)

// Pool reuses the memory of small rows and of scores, the latest first, as it may still be in a cache.
//
// They are kept by size. If each query kept its own, all would grow to the largest query's size, which costs a dispatcher
// a thousand page faults a second for its first half minute at the peak.
type Pool struct {
	spare       [largestShift + 1][][]byte
	bytes, idle int // in use, and spare
}

// Bytes is the memory of all rows and answers.
func (p *Pool) Bytes() int { return p.bytes }

func sizeClass(size int) int { return bits.Len(uint(size - 1)) }

// get returns a buffer of that length, with whatever it last held.
func (p *Pool) get(size int) []byte {
	p.bytes += size
	if size == 0 || size > 1<<largestShift {
		return make([]byte, size)
	}
	class := sizeClass(size)
	last := len(p.spare[class]) - 1
	if last < 0 {
		return make([]byte, size, 1<<class)
	}
	b := p.spare[class][last]
	p.spare[class], p.idle = p.spare[class][:last], p.idle-cap(b)
	if last > 0 {
		prefetch.Slice(p.spare[class][last-1][:size])
	}
	return b[:size]
}

// put takes back what get returned, and leaves nil in its place.
func (p *Pool) put(b *[]byte) {
	size := len(*b)
	p.bytes -= size
	if size > 0 && size <= 1<<largestShift && p.idle < memory.Bound(maxSpareBytes) {
		class := sizeClass(size)
		p.spare[class], p.idle = append(p.spare[class], *b), p.idle+cap(*b)
	}
	*b = nil
}
