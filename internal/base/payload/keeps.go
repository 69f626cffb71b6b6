package payload

import "unsafe"

// Keeps reports whether this reference keeps part alive, so that Share may be given it. Unlike Contains, it is true of any
// bytes in the same buffer. It is false of an empty part.
func (r Ref) Keeps(part []byte) bool {
	if r.buffer == nil {
		return within(r.bytes, part)
	}
	return within(r.buffer.memory, part)
}

// Join returns two parts of these bytes as one slice, if the second starts where the first ends.
func (r Ref) Join(first, second []byte) (joined []byte, adjacent bool) {
	if !r.Contains(first) || !r.Contains(second) || r.offset(first)+len(first) != r.offset(second) {
		return nil, false
	}
	end := r.offset(second) + len(second)
	return r.bytes[r.offset(first):end:end], true
}

func (r Ref) offset(part []byte) int {
	return int(uintptr(unsafe.Pointer(unsafe.SliceData(part))) - uintptr(unsafe.Pointer(unsafe.SliceData(r.bytes))))
}
