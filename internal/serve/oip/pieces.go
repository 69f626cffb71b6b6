package oip

import (
	"iter"
	"net/http"
	"slices"

	"larkspur/internal/base/tensor"
)

// Pieces is Append for a response that is too large to hold as JSON. The body is the text, and then the raw parts.
// The text comes in pieces of about that size, each valid until the next, and can be had any number of times.
// The caller must set LengthHeader to its length, if binary.
func (r *Response) Pieces(h http.Header, binary bool, size int) (text iter.Seq[[]byte], raw [][]byte) {
	for i := range r.Outputs {
		if t := &r.Outputs[i]; goesRaw(t, binary, r.Plain) {
			raw = append(raw, t.Raw)
		}
	}
	// The frame is the text with every list of elements left empty. It is cut where each tensor's belong.
	var written []*Tensor
	cuts := []int{0}
	frame := r.appendJSON(nil, h, binary, func(b []byte, t *Tensor) []byte {
		written, cuts = append(written, t), append(cuts, len(b)+1)
		return append(b, "[]"...)
	})
	cuts = append(cuts, len(frame))
	return func(yield func([]byte) bool) {
		b := slices.Clone(frame[:cuts[1]])
		for i, t := range written {
			comma := false
			for part := range runsOf(t, size/textPerByte) {
				// The part's own bracket stands where the comma belongs.
				start := len(b)
				b = appendData(b, &part)
				if comma {
					b[start] = ','
				} else {
					b = slices.Delete(b, start, start+1)
				}
				b, comma = b[:len(b)-1], true
				if len(b) >= size/2 {
					if !yield(b) {
						return
					}
					b = b[:0]
				}
			}
			b = append(b, frame[cuts[i+1]:cuts[i+2]]...)
		}
		yield(b)
	}, raw
}

// textPerByte is about the most JSON that a byte of a tensor becomes.
const textPerByte = 12

// runsOf cuts a tensor's elements into flat tensors of about that many bytes. A string is never cut.
func runsOf(t *Tensor, size int) iter.Seq[Tensor] {
	return func(yield func(Tensor) bool) {
		for rest := t.Raw; len(rest) > 0; {
			part, count, end := Tensor{Datatype: t.Datatype, Raw: rest}, 0, 0
			if t.Datatype == tensor.Bytes {
				const lengthBytes = 4
				for s := range part.Strings() {
					count, end = count+1, end+lengthBytes+len(s)
					if end >= size {
						break
					}
				}
			} else {
				count = min(len(rest), max(size, t.Datatype.Size())) / t.Datatype.Size()
				end = count * t.Datatype.Size()
			}
			part.Shape, part.Raw, rest = []int64{int64(count)}, rest[:end], rest[end:]
			if count == 0 || !yield(part) {
				return
			}
		}
	}
}
