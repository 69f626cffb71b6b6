package oip

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

// parseNumbers converts a valid JSON array, flat or nested, to raw elements. Decoding it into []any would round large
// IDs and allocate for each one. A null in a floating-point tensor is NaN, which JSON can't spell.
func parseNumbers(data string, d Datatype) ([]byte, error) {
	if !strings.HasPrefix(data, "[") {
		return nil, fmt.Errorf("its data must be an array, and is %.32q", data)
	}
	size, float, signed := d.size(), d.float(), d.signed()
	raw := make([]byte, 0, size*(strings.Count(data, ",")+1))
	for i := 0; i < len(data); i++ {
		start := i
		for i < len(data) && !separates(data[i]) {
			i++
		}
		if i == start {
			continue
		}
		var bits uint64
		var err error
		switch word := data[start:i]; {
		case float:
			bits, err = parseFloat(word, size)
		case signed:
			var v int64
			v, err = strconv.ParseInt(word, 10, 8*size)
			bits = uint64(v)
		default:
			bits, err = strconv.ParseUint(word, 10, 8*size)
		}
		switch {
		case err != nil:
			return nil, fmt.Errorf("value %d, %.32q, is not a %s", len(raw)/size, data[start:i], d)
		case size == 4:
			raw = le.AppendUint32(raw, uint32(bits))
		default:
			raw = le.AppendUint64(raw, bits)
		}
	}
	return raw, nil
}

func separates(c byte) bool { return c == ',' || c <= ' ' || c == '[' || c == ']' }

func parseFloat(word string, size int) (bits uint64, err error) {
	v := math.NaN()
	if word != "null" {
		v, err = strconv.ParseFloat(word, 8*size)
	}
	if size == 4 {
		return uint64(math.Float32bits(float32(v))), err
	}
	return math.Float64bits(v), err
}

// appendNumbers appends the tensor's elements as a flat JSON array.
func appendNumbers(b []byte, t *Tensor) []byte {
	size, float, signed := t.Datatype.size(), t.Datatype.float(), t.Datatype.signed()
	b = append(slices.Grow(b, 16*t.Len()), '[')
	for i := range t.Len() {
		if i > 0 {
			b = append(b, ',')
		}
		switch bits, spare := t.bits(i, size), 64-8*size; {
		case signed:
			b = strconv.AppendInt(b, int64(bits<<spare)>>spare, 10)
		case !float:
			b = strconv.AppendUint(b, bits, 10)
		default:
			// All of a float32's digits are written, so that a reader which parses doubles gets the very same number.
			if v := toFloat(bits, size); math.IsNaN(v) || math.IsInf(v, 0) {
				b = append(b, "null"...)
			} else {
				b = strconv.AppendFloat(b, v, 'g', -1, 64)
			}
		}
	}
	return append(b, ']')
}
