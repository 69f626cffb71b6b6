// Package tensor holds a model's own inputs and outputs: it checks them against the model's signature, packs them into
// the columns that cross the cluster, and joins the pieces of an answer. No element is ever converted, and neither is
// a parameter.
package tensor

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"slices"
)

// Limits on a message.
const (
	MaxTensors   = 256 // inputs, and as many outputs. Some models have an input for each feature.
	MaxRank      = 8
	MaxNameBytes = 1024
	maxElements  = math.MaxInt32
)

var le = binary.LittleEndian

// Tensor is a named array. However it travelled, its elements are held little-endian, in row-major order.
type Tensor struct {
	Name     string
	Datatype Datatype
	Shape    []int64
	Raw      []byte
	// Parameters are those for the model, or from it.
	Parameters Parameters `json:",omitzero"`
}

// Len is the number of elements that Raw holds.
func (t *Tensor) Len() (n int) {
	if size := t.Datatype.Size(); size > 0 {
		return len(t.Raw) / size
	}
	for range t.Strings() {
		n++
	}
	return n
}

// Strings yields the elements of a Bytes tensor.
func (t *Tensor) Strings() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for b := t.Raw; len(b) >= 4 && uint64(le.Uint32(b)) <= uint64(len(b)-4); {
			end := 4 + int(le.Uint32(b))
			if !yield(b[4:end:end]) {
				return
			}
			b = b[end:]
		}
	}
}

// AppendString appends an element to the Raw of a Bytes tensor.
func AppendString[S ~string | ~[]byte](raw []byte, s S) []byte {
	return append(le.AppendUint32(raw, uint32(len(s))), s...)
}

// Check verifies that the datatype, the shape and the data agree.
func (t *Tensor) Check() error {
	switch {
	case !t.Datatype.Known():
		return fmt.Errorf("tensor %.64q has datatype %.64q; use one of %v", t.Name, t.Datatype, Datatypes)
	case len(t.Shape) > MaxRank:
		return fmt.Errorf("tensor %.64q has %d dimensions; the limit is %d", t.Name, len(t.Shape), MaxRank)
	case len(t.Name) > MaxNameBytes:
		return fmt.Errorf("tensor %.64q has a name of %d bytes; the limit is %d", t.Name, len(t.Name), MaxNameBytes)
	}
	// A dimension of 0 mustn't hide the size of the others, so span leaves it out.
	n, span := int64(1), int64(1)
	for _, d := range t.Shape {
		n, span = n*d, span*max(d, 1)
		if d < 0 || d > maxElements || span > maxElements {
			return fmt.Errorf("tensor %.64q has the impossible shape %v", t.Name, t.Shape)
		}
	}
	var holds float64
	if t.Datatype == Bytes {
		left := len(t.Raw)
		for s := range t.Strings() {
			holds, left = holds+1, left-4-len(s)
		}
		if left != 0 {
			return fmt.Errorf("tensor %.64q: BYTES element %v is cut short; each is its length in 4 bytes, and then that many bytes", t.Name, holds)
		}
	} else {
		holds = float64(len(t.Raw)) / float64(t.Datatype.Size())
	}
	if holds != float64(n) {
		return fmt.Errorf("tensor %.64q has shape %v, which needs %d %s values, and holds %v", t.Name, t.Shape, n, t.Datatype, holds)
	}
	return nil
}

// Bits returns element i, widened with zeros. size is the datatype's Size, which a loop looks up once.
func (t *Tensor) Bits(i, size int) uint64 {
	switch size {
	case 4:
		return uint64(le.Uint32(t.Raw[4*i:]))
	case 8:
		return le.Uint64(t.Raw[8*i:])
	case 2:
		return uint64(le.Uint16(t.Raw[2*i:]))
	}
	return uint64(t.Raw[i])
}

// AppendBits appends an element of that size.
func AppendBits(raw []byte, bits uint64, size int) []byte {
	switch size {
	case 4:
		return le.AppendUint32(raw, uint32(bits))
	case 8:
		return le.AppendUint64(raw, bits)
	case 2:
		return le.AppendUint16(raw, uint16(bits))
	}
	return append(raw, byte(bits))
}

// AppendUint64s appends the elements of an integer tensor, none of which may be negative.
func (t *Tensor) AppendUint64s(values []uint64) ([]uint64, error) {
	if !t.Datatype.Integer() {
		return nil, fmt.Errorf("tensor %q must hold integers, and its datatype is %s", t.Name, t.Datatype)
	}
	n, size, signed := t.Len(), t.Datatype.Size(), t.Datatype.Signed()
	values = slices.Grow(values, n)
	if t.Datatype == Uint64 { // the usual case, in a third of the time
		for raw := t.Raw; len(raw) >= 8; raw = raw[8:] {
			values = append(values, le.Uint64(raw))
		}
		return values, nil
	}
	for i := range n {
		v := t.Bits(i, size)
		if signed && v>>(8*size-1) != 0 {
			return nil, fmt.Errorf("tensor %q has a negative value at index %d", t.Name, i)
		}
		values = append(values, v)
	}
	return values, nil
}

// Rows is the first dimension, or -1 for a scalar.
func (t *Tensor) Rows() int {
	if len(t.Shape) == 0 {
		return -1
	}
	return int(t.Shape[0])
}

// Find returns the tensor with that name, or nil.
func Find(tensors []Tensor, name string) *Tensor {
	for i := range tensors {
		if tensors[i].Name == name {
			return &tensors[i]
		}
	}
	return nil
}
