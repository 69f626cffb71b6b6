package payload

// Keeps reports whether this reference keeps part alive, so that Share may be given it. Unlike Contains, it is true of any
// bytes in the same buffer. It is false of an empty part.
func (r Ref) Keeps(part []byte) bool {
	if r.buffer == nil {
		return within(r.bytes, part)
	}
	return within(r.buffer.memory, part)
}
