package oip

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"larkspur/internal/base/tensor"
	pb "larkspur/internal/serve/oip/inference"
)

// contentsField returns the field of InferTensorContents that holds a datatype, or 0 if it can only be sent raw.
func contentsField(d Datatype) protowire.Number {
	switch d {
	case tensor.Bool:
		return 1
	case tensor.Int8, tensor.Int16, Int32:
		return 2
	case Int64:
		return 3
	case tensor.Uint8, tensor.Uint16, Uint32:
		return 4
	case Uint64:
		return 5
	case Float32:
		return 6
	case Float64:
		return 7
	case tensor.Bytes:
		return 8
	default:
		return 0
	}
}

// readContents returns the raw elements of a tensor's encoded InferTensorContents. They may point into those.
func readContents(encoded [][]byte, d Datatype) ([]byte, error) {
	if len(encoded) == 1 {
		if raw, usual := usualContents(encoded[0], d); usual {
			return raw, nil
		}
	}
	var contents *pb.InferTensorContents
	for _, part := range encoded {
		contents = cmp.Or(contents, new(pb.InferTensorContents))
		if err := (proto.UnmarshalOptions{Merge: true, DiscardUnknown: true}).Unmarshal(part, contents); err != nil {
			return nil, err
		}
	}
	return rawContents(contents, d)
}

// usualContents reads floats and strings as libraries write them, without the lists that the protobuf library would make.
func usualContents(encoded []byte, d Datatype) (raw []byte, usual bool) {
	var f field
	switch d {
	case Float32, Float64: // one packed run is their raw bytes
		isOneRun := f.cut(&encoded) && f.is(contentsField(d)) && len(encoded) == 0
		return f.bytes, isOneRun && len(f.bytes) > 0 && len(f.bytes)%d.Size() == 0
	case tensor.Bytes:
		raw = slices.Grow(raw, len(encoded))
		for len(encoded) > 0 {
			if !f.cut(&encoded) || !f.is(contentsField(d)) {
				return nil, false
			}
			raw = tensor.AppendString(raw, f.bytes)
		}
		return raw, true
	default:
		return nil, false
	}
}

// rawContents converts typed contents to raw elements.
func rawContents(c *pb.InferTensorContents, d Datatype) (raw []byte, err error) {
	switch d {
	case Uint32:
		return binary.Append(nil, le, c.GetUintContents())
	case Uint64:
		return binary.Append(nil, le, c.GetUint64Contents())
	case Int32:
		return binary.Append(nil, le, c.GetIntContents())
	case Int64:
		return binary.Append(nil, le, c.GetInt64Contents())
	case Float32:
		return binary.Append(nil, le, c.GetFp32Contents())
	case Float64:
		return binary.Append(nil, le, c.GetFp64Contents())
	case tensor.Bool:
		return binary.Append(nil, le, c.GetBoolContents())
	case tensor.Int8, tensor.Int16:
		return narrow(c.GetIntContents(), d)
	case tensor.Uint8, tensor.Uint16:
		return narrow(c.GetUintContents(), d)
	case tensor.Bytes:
		for _, s := range c.GetBytesContents() {
			raw = tensor.AppendString(raw, s)
		}
	case tensor.Float16, tensor.BFloat16:
		if c != nil {
			err = fmt.Errorf("%s has no typed contents, so it must be sent raw", d)
		}
	}
	return raw, err
}

// narrow converts 32-bit integers to the smaller datatype that they stand for.
func narrow[T int32 | uint32](values []T, d Datatype) ([]byte, error) {
	size := d.Size()
	raw, spare := make([]byte, 0, size*len(values)), 32-8*size
	for i, v := range values {
		if v<<spare>>spare != v {
			return nil, fmt.Errorf("value %d, %d, is not a %s", i, v, d)
		}
		raw = tensor.AppendBits(raw, uint64(v), size)
	}
	return raw, nil
}

// typedContents is a tensor as an InferTensorContents. Small negative integers take ten bytes each there, so it is measured
// first, and then written in place.
type typedContents struct {
	*Tensor
	length int // of its packed run, or of all its strings' fields
}

func contentsOf(t *Tensor) typedContents {
	c := typedContents{Tensor: t}
	switch {
	case t.Datatype.Float(): // a packed run of floating-point numbers is their raw bytes
		c.length = len(t.Raw)
	case t.Datatype == tensor.Bytes:
		for s := range t.Strings() {
			c.length += fieldSize(len(s))
		}
	default:
		for v := range c.integers {
			c.length += protowire.SizeVarint(v)
		}
	}
	return c
}

func (c typedContents) integers(yield func(uint64) bool) {
	size, signed := c.Datatype.Size(), c.Datatype.Signed()
	for i := range c.Len() {
		bits, spare := c.Bits(i, size), 64-8*size
		if signed {
			bits = uint64(int64(bits<<spare) >> spare)
		}
		if !yield(bits) {
			return
		}
	}
}

func (c typedContents) size() int {
	if c.Datatype == tensor.Bytes {
		return c.length
	}
	return fieldSize(c.length)
}

func (c typedContents) append(b []byte) []byte {
	switch field := contentsField(c.Datatype); {
	case c.Datatype.Float():
		b = appendField(b, field, c.Raw)
	case c.Datatype == tensor.Bytes:
		for s := range c.Strings() {
			b = appendField(b, field, s)
		}
	default:
		b = openField(b, field, c.length)
		for v := range c.integers {
			b = protowire.AppendVarint(b, v)
		}
	}
	return b
}
