package wire

import (
	"slices"
	"unsafe"

	"larkspur/internal/base/node"
	"larkspur/internal/base/payload"
)

// Kept are rows that last until their one owner calls Release. Assigning a Kept moves it. Its Rows may be lent meanwhile.
type Kept struct {
	Rows
	copied payload.Ref // holds the bytes that lay outside a Buffer which is shared
}

// worthSharing reports whether so many bytes fill a good part of their buffer. Others are copied, so that a small query never
// keeps a large buffer alive.
func worthSharing(buffer payload.Ref, bytes int) bool {
	const leastFill = 4 // they take one part in this many
	return bytes >= node.MinShared && bytes*leastFill >= buffer.Footprint()
}

// KeepBytes makes lent bytes last until the caller releases them. It shares the buffer, which may be empty, or copies them.
func KeepBytes(buffer payload.Ref, b []byte) payload.Ref {
	if buffer.Keeps(b) && worthSharing(buffer, len(b)) {
		return buffer.Share(b)
	}
	return payload.Copy(b)
}

// bufferOf lends the buffer that holds a part of the frame which is being delivered. It is empty if there is none to share.
func bufferOf(c node.Conn, part []byte) payload.Ref {
	if len(part) >= node.MinShared {
		if holder, holds := c.(node.Holder); holds {
			return holder.Held(part)
		}
	}
	return payload.Ref{}
}

// appendBytes adds bytes to a frame, by reference if they lie in the buffer.
func appendBytes(d *node.Draft, buffer *payload.Ref, b []byte) {
	switch {
	case len(b) == 0:
	case buffer.Keeps(b):
		d.AppendRef(*buffer, b)
	default:
		copy(d.Append(len(b)), b)
	}
}

// Keep makes lent rows last. It shares their Buffer if that is worth it, and copies any bytes that lie outside it.
func (r *Rows) Keep() (k Kept) {
	k.Rows = *r
	inside, outside := 0, 0
	for run := range r.Runs() {
		if r.Buffer.Keeps(run) {
			inside += len(run)
		} else {
			outside += len(run)
		}
	}
	if worthSharing(r.Buffer, inside) {
		k.Buffer, k.copied = r.Buffer.Share(r.Buffer.Bytes()), payload.New(outside)
		k.moveTo(k.copied.Bytes())
		return k
	}
	buffer := payload.New(inside + outside)
	k.MoveTo(buffer.Bytes())
	k.Buffer = buffer
	return k
}

// IsSmall reports whether the rows are too small ever to be shared, and have no list of columns. A hot path then does better
// with MoveTo than with Keep, whose counts cost two cache misses.
func (r *Rows) IsSmall() bool { return len(r.IDs)+len(r.Features) < node.MinShared && !r.hasTable() }

// MoveTo copies all the bytes to memory that has room for PayloadBytes, and points the rows there.
func (r *Rows) MoveTo(memory []byte) {
	r.Buffer = payload.Ref{}
	r.moveTo(memory)
}

// moveTo moves the bytes that lie outside Buffer.
func (r *Rows) moveTo(memory []byte) {
	move := func(run *[]byte) {
		if n := len(*run); n == 0 {
			*run = nil
		} else if !r.Buffer.Keeps(*run) {
			copy(memory, *run)
			*run, memory = memory[:n:n], memory[n:]
		}
	}
	move(&r.IDs)
	move(&r.Features)
	r.Columns = slices.Clone(r.Columns)
	for i := range r.Columns {
		c := &r.Columns[i]
		move(&c.Label)
		move(&c.Lengths)
		move(&c.Data)
	}
}

// Footprint is the memory that the rows keep alive.
func (k *Kept) Footprint() int {
	return k.Buffer.Footprint() + k.copied.Footprint() + len(k.Columns)*int(unsafe.Sizeof(Column{}))
}

// Release gives the bytes up. Shopper, Count and Format stay. It does nothing the second time.
func (k *Kept) Release() {
	k.Buffer.Release()
	k.copied.Release()
	k.IDs, k.Features, k.Columns = nil, nil, nil
}
