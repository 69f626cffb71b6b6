package oip

import (
	"bytes"
	"iter"
	"net/http"
	"slices"

	"larkspur/internal/base/tensor"
)

// Pieces is Append for a response that is too large to hold as JSON. The body is the text, and then the raw parts.
// The text comes in pieces of about that size, each valid until the next, and can be had any number of times.
// The caller must set LengthHeader to its length, if binary.
func (r *Response) Pieces(h http.Header, binary bool, size int) (text iter.Seq[[]byte], raw [][]byte) {
	bare, hollow := *r, slices.Clone(r.Outputs)
	var written []*Tensor
	for i := range hollow {
		if t := &r.Outputs[i]; goesRaw(t, binary, r.Plain) {
			raw = append(raw, t.Raw)
		} else {
			written, hollow[i].Raw = append(written, t), nil
		}
	}
	bare.Outputs = nil
	frame := appendTensors(bytes.TrimSuffix(bare.Append(nil, h, false), []byte("[]}")), 0, h, hollow, binary, r.Plain)
	// No string holds this, since its quotes would be escaped.
	between := bytes.SplitAfter(frame, []byte(`"data":[`))
	return func(yield func([]byte) bool) {
		b := slices.Clone(between[0])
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
			b = append(b, between[i+1]...)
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
