// Package payload keeps bytes in pooled buffers with counted references. A buffer is reused only after its last reference
// has been released, and nobody changes bytes that another reference can see.
//
// So a query's rows can land once, and pass from a socket through a role to another socket with no copy. A reference that
// is never released costs only speed, because the collector frees its buffer. journal/transport.md has the measurements.
package payload

import (
	"sync/atomic"
	"unsafe"
)

// Ref is some bytes, and one counted reference to the buffer that holds them. The zero Ref is empty.
//
// Assigning a Ref moves the reference: only one of the two values may be released. Share makes another reference.
// References to one buffer may be used on different goroutines.
type Ref struct {
	bytes  []byte
	buffer *buffer // nil if the collector owns the bytes
	life   uint32  // of the buffer, when this reference was made
}

type buffer struct {
	// state has the number of references in its low half. Its high half is the buffer's life, which counts its returns to the
	// pool, so that a released reference is caught even after the buffer has found a new owner.
	//
	// Whoever has the only reference changes it with a plain store. A locked instruction would wait for the cache misses of the
	// copy before it, which cost a dispatcher about 1% with small queries.
	state  uint64
	memory []byte
	class  int
}

const lifeShift = 32

// New returns size bytes whose contents are undefined. It is safe from any goroutine.
func New(size int) Ref {
	if size == 0 {
		return Ref{}
	}
	b := take(size)
	b.state++
	life := uint32(b.state >> lifeShift)
	if w := watcher.Load(); w != nil {
		w.taken(b)
	}
	return Ref{bytes: b.memory[:size:size], buffer: b, life: life}
}

// Copy returns a copy of b in a pooled buffer.
func Copy(b []byte) Ref {
	r := New(len(b))
	copy(r.bytes, b)
	return r
}

// Of refers to memory that the collector owns, and that nobody changes from now on.
func Of(b []byte) Ref { return Ref{bytes: b} }

// Bytes returns the bytes, which are valid until this reference is released.
func (r Ref) Bytes() []byte { return r.bytes }

// Len returns the number of bytes.
func (r Ref) Len() int { return len(r.bytes) }

// Footprint is the memory that this reference keeps alive. For a part of a buffer, that is the whole buffer.
func (r Ref) Footprint() int {
	if r.buffer == nil {
		return cap(r.bytes)
	}
	return len(r.buffer.memory)
}

// Contains reports whether part is a slice of these bytes, and is not empty.
func (r Ref) Contains(part []byte) bool { return within(r.bytes, part) }

func within(whole, part []byte) bool {
	offset := uintptr(unsafe.Pointer(unsafe.SliceData(part))) - uintptr(unsafe.Pointer(unsafe.SliceData(whole)))
	return len(part) > 0 && offset < uintptr(len(whole)) && len(part) <= len(whole)-int(offset)
}

// Share returns another reference, to bytes in the same buffer. It panics if they are not, or if r has been released.
func (r Ref) Share(part []byte) Ref {
	if len(part) == 0 {
		return Ref{}
	}
	if r.buffer != nil {
		if !within(r.buffer.memory, part) {
			panic("payload: shared bytes that are outside the buffer")
		}
		r.mustBeLive(atomic.AddUint64(&r.buffer.state, 1) - 1)
	}
	r.bytes = part[:len(part):len(part)]
	return r
}

// Release gives the reference up, and leaves r empty. The last one returns the buffer to the pool.
func (r *Ref) Release() {
	if r.buffer != nil {
		r.release()
	}
	*r = Ref{}
}

func (r *Ref) release() {
	b := r.buffer
	before := atomic.LoadUint64(&b.state)
	r.mustBeLive(before)
	if uint32(before) > 1 && uint32(atomic.AddUint64(&b.state, ^uint64(0))) > 0 {
		return
	}
	b.state = uint64(r.life+1) << lifeShift
	if w := watcher.Load(); w != nil {
		w.returned(b)
	}
	if poisoning {
		poison(b.memory)
	}
	give(b)
}

// mustBeLive stops the process, because going on could answer one caller with another's rows.
func (r *Ref) mustBeLive(state uint64) {
	if uint32(state>>lifeShift) != r.life || uint32(state) == 0 {
		panic("payload: used a reference that had been released")
	}
}
