// Package prefetch asks the processor for memory that will soon be used. It changes nothing but speed.
//
// Little that a dispatcher touches is still in a cache from the last time. Met one after another, those misses were over a
// tenth of its time. Asked for together, they overlap.
package prefetch

import "unsafe"

// maxBytes is the most that one call fetches. Past it the processor has seen the pattern, and fetches ahead by itself.
const maxBytes = 2048

// Value fetches what p points to. p may be nil.
func Value[T any](p *T) { lines(unsafe.Pointer(p), min(maxBytes, unsafe.Sizeof(*p))) }

// Slice fetches the elements of s.
func Slice[T any](s []T) {
	if len(s) > 0 {
		lines(unsafe.Pointer(&s[0]), min(maxBytes, uintptr(len(s))*unsafe.Sizeof(s[0])))
	}
}

// Outer fetches the T whose first field is at p. It reads nothing, so it doesn't wait for memory as following a pointer would.
func Outer[T, First any](p *First) {
	var outer *T
	lines(unsafe.Pointer(p), min(maxBytes, unsafe.Sizeof(*outer)))
}

// Boxed fetches the first two lines of what the pointer in an interface points to.
func Boxed(pointer any) {
	const twoLines = 128
	lines((*[2]unsafe.Pointer)(unsafe.Pointer(&pointer))[1], twoLines)
}

// Between fetches a struct up to one of its fields.
func Between[T, Field any](p *T, end *Field) {
	lines(unsafe.Pointer(p), min(maxBytes, uintptr(unsafe.Pointer(end))-uintptr(unsafe.Pointer(p))))
}
