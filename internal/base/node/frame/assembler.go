package frame

import (
	"fmt"
	"sync/atomic"

	"larkspur/internal/base/memory"
	"larkspur/internal/base/node"
	"larkspur/internal/base/payload"
)

const (
	// MaxTrusted bounds the memory that lengths alone can buy, since announcing one costs a peer nothing. While a Budget stays
	// under it, a frame gets its whole buffer at once, and so lands once. Past it, a buffer is at most twice what has arrived.
	MaxTrusted = 64 << 20
	// leastBuffer is what a frame that isn't trusted starts with.
	leastBuffer = 4 << 10
)

// Budget counts the memory of the unfinished frames of many Assemblers, which may run on different goroutines.
type Budget struct{ bytes atomic.Int64 }

// Bytes returns the count.
func (b *Budget) Bytes() int { return int(b.bytes.Load()) }

// Frame is one whole frame.
type Frame struct {
	Kind byte
	Body []byte
	// Buffer holds Body, and must be released. It is empty if Body lies among the bytes that were given to the Assembler.
	Buffer payload.Ref
}

// MoveTo adds the frame to a queue, as one piece. A large body gets a buffer of its own, unless it has one.
func (f *Frame) MoveTo(q *payload.Queue) {
	if len(f.Body) < node.MinShared {
		copy(Reserve(q, f.Kind, len(f.Body)), f.Body)
		f.Buffer.Release()
		return
	}
	if f.Buffer.Len() == 0 {
		f.Buffer = payload.Copy(f.Body)
	}
	Begin(q, f.Kind, len(f.Body))
	q.Add(f.Buffer)
}

// Assembler finds the frames in a stream, however its reads fall. A frame that spans reads gets a buffer of its own.
type Assembler struct {
	Budget *Budget

	header  [Header]byte
	arrived int // of the unfinished frame, header included
	body    payload.Ref
}

// MidFrame reports whether part of a frame has come.
func (a *Assembler) MidFrame() bool { return a.arrived > 0 }

// Held returns the memory that the unfinished frame has.
func (a *Assembler) Held() int { return a.body.Len() }

// Landing returns the place of the stream's next bytes, or nil. Next doesn't copy bytes that were read into it.
func (a *Assembler) Landing() []byte { return a.body.Bytes()[max(0, a.arrived-Header):] }

// Next takes bytes up to the end of a frame, and returns the rest. If that made a frame whole, it puts the frame in f.
func (a *Assembler) Next(data []byte, f *Frame) (rest []byte, whole bool, err error) {
	if a.arrived == 0 && Length(data) <= len(data) {
		f.Kind, f.Body, rest = Cut(data)
		return rest, true, nil
	}
	if a.arrived < Header {
		n := copy(a.header[a.arrived:], data)
		a.arrived, data = a.arrived+n, data[n:]
		if a.arrived < Header {
			return nil, false, nil
		}
	}
	size := Length(a.header[:]) - Header
	if size > node.MaxFrame {
		return nil, false, fmt.Errorf("a frame of %d bytes is over the limit of %d", size, node.MaxFrame)
	}
	rest = a.fill(data, size)
	if a.arrived < Header+size {
		return nil, false, nil
	}
	a.Budget.bytes.Add(int64(-size))
	*f = Frame{Kind: a.header[Header-1], Body: a.body.Bytes(), Buffer: a.body}
	a.arrived, a.body = 0, payload.Ref{}
	return rest, true, nil
}

// fill adds bytes to a body of that size, and returns those that lie beyond it.
func (a *Assembler) fill(data []byte, size int) (rest []byte) {
	n := min(len(data), Header+size-a.arrived)
	if a.body.Len() < size && n >= len(a.Landing()) {
		old := a.body // data may lie in it
		defer old.Release()
		a.grow(size, a.arrived-Header+n)
	}
	if to := a.Landing(); n > 0 && &to[0] != &data[0] {
		copy(to, data[:n])
	}
	a.arrived += n
	return data[n:]
}

// grow moves the body to a larger buffer, and leaves the old one for the caller to release.
func (a *Assembler) grow(size, needed int) {
	room := size
	if total := a.Budget.bytes.Add(int64(size - a.body.Len())); total > memory.Bound[int64](MaxTrusted) {
		room = min(size, max(2*needed, leastBuffer))
		a.Budget.bytes.Add(int64(room - size))
	}
	grown := payload.New(room)
	copy(grown.Bytes(), a.body.Bytes()[:a.arrived-Header])
	a.body = grown
}

// Reset drops the unfinished frame.
func (a *Assembler) Reset() {
	a.Budget.bytes.Add(int64(-a.body.Len()))
	a.body.Release()
	a.arrived = 0
}
