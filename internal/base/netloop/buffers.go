package netloop

import (
	"bytes"
	"slices"
)

const (
	// readSize is the most bytes that one read of a socket takes. usualBuffer is the bytes that a new buffer starts with.
	readSize    = 256 << 10
	usualBuffer = 20 << 10
	// The loop keeps at most maxSpare buffers of at most maxKept bytes, so memory returns after a burst.
	maxSpare = 256
	maxKept  = 256 << 10
	// It also keeps larger ones, up to maxLargeBytes in all. A model with hundreds of features gets batches of megabytes, and
	// fresh memory for each took more of a worker's time than all else (journal/worker.md).
	maxLargeBytes = 32 << 20
)

// buffers are shared by a loop's connections, so that an idle connection holds none.
type buffers struct {
	raw, plain []byte // what one read brought, and the same decrypted
	spare      [][]byte
	large      [][]byte // smallest first
	// partialGrowth is the bytes taken for unfinished frames since they were last counted.
	partialGrowth int
}

func scratch(b *[]byte) []byte {
	if *b == nil {
		*b = make([]byte, readSize)
	}
	return *b
}

// warm touches the buffers that the first frames will use, so that those don't wait for the system to find pages.
func (p *buffers) warm() {
	clear(scratch(&p.raw)[:usualBuffer])
	p.spare = append(p.spare, touched(), touched())
}

func touched() []byte { return bytes.Repeat([]byte{1}, usualBuffer)[:0] }

// orSpare returns b, or a spare buffer if b is nil.
func (p *buffers) orSpare(b []byte) []byte {
	if last := len(p.spare) - 1; b == nil && last >= 0 {
		b, p.spare[last] = p.spare[last], nil
		p.spare = p.spare[:last]
	}
	return b
}

// roomy is orSpare for a buffer that is about to grow by that many bytes. If a large spare one can hold them, and b can't,
// it moves b's bytes there and recycles b.
func (p *buffers) roomy(b []byte, more int) []byte {
	b = p.orSpare(b)
	last := len(p.large) - 1
	if need := len(b) + more; need <= max(cap(b), maxKept) || last < 0 || need > cap(p.large[last]) {
		return b
	}
	moved := append(p.large[last], b...)
	p.large = slices.Delete(p.large, last, last+1)
	p.recycle(&b)
	return moved
}

// recycle takes the buffer, and leaves nil in its place.
func (p *buffers) recycle(b *[]byte) {
	if c := cap(*b); c > 0 && c <= maxKept && len(p.spare) < maxSpare {
		p.spare = append(p.spare, (*b)[:0])
	} else if c > maxKept && c <= maxLargeBytes {
		p.keepLarge((*b)[:0])
	}
	*b = nil
}

// keepLarge drops the smallest large buffers to make room.
func (p *buffers) keepLarge(b []byte) {
	i, _ := slices.BinarySearchFunc(p.large, cap(b), func(kept []byte, size int) int { return cap(kept) - size })
	p.large = slices.Insert(p.large, i, b)
	for i, total := len(p.large)-1, 0; i >= 0; i-- {
		total += cap(p.large[i])
		if total > maxLargeBytes {
			p.large = slices.Delete(p.large, 0, i+1)
			return
		}
	}
}
