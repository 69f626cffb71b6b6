package oip

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"strconv"

	"larkspur/internal/base/tensor"
)

// JSON has no word for these values. Infinity is written as a number too large for any datatype, which a reader takes
// as infinite or refuses, but can't take for another value. RapidJSON, and so tritonclient, refuses an exponent over 308.
const (
	nan      = "null"
	infinity = "2e308"
	// usualInfinity is only read.
	usualInfinity = "1e999"
)

// pythonWords are what Python's json module, tritonclient and Triton write for those values. The spaces keep a word
// from becoming part of a number.
var pythonWords = [...]struct{ word, standard string }{{"NaN", nan}, {"Infinity", " " + infinity + " "}, {"-Infinity", " -" + infinity + " "}}

var errNaNParameter = errors.New("a parameter holds NaN, which JSON has no form for")

// standardJSON replaces those words outside strings. Only in a tensor's data does null stand for NaN, so a request may have no
// NaN in its parameters, and none of the words as another member's value.
func standardJSON(text []byte, isRequest bool) ([]byte, error) {
	if !bytes.Contains(text, []byte("NaN")) && !bytes.Contains(text, []byte("Infinity")) {
		return text, nil
	}
	standard, copied, isMember := make([]byte, 0, len(text)), 0, false
	inParameters := 0 // how many objects deep. The protocol has no other object that is a member's value.
	for i := 0; i < len(text); i++ {
		switch text[i] {
		case '"':
			i = endOfString(text, i)
		case ':', ',', '[':
			isMember = text[i] == ':'
		case '{':
			if isMember || inParameters > 0 {
				inParameters++
			}
		case '}':
			inParameters = max(0, inParameters-1)
		case 'N', 'I', '-':
			for _, p := range pythonWords {
				misplaced := isRequest && isMember && inParameters == 0
				if misplaced || !(&scanner{text[i:]}).word(p.word) {
					continue
				}
				if isRequest && inParameters > 0 && p.standard == nan {
					return nil, errNaNParameter
				}
				standard, copied = append(append(standard, text[copied:i]...), p.standard...), i+len(p.word)
				i = copied - 1
				break
			}
		}
	}
	return append(standard, text[copied:]...), nil
}

// parseNumbers converts a valid JSON array, flat or nested, to raw elements. Decoding it into []any would round large
// IDs and allocate for each one.
func parseNumbers(data []byte, d Datatype) ([]byte, error) {
	if !bytes.HasPrefix(data, []byte("[")) {
		return nil, fmt.Errorf("its data must be an array, and is %.32q", data)
	}
	size, float, signed := d.Size(), d.Float(), d.Signed()
	raw := make([]byte, 0, size*(bytes.Count(data, []byte(","))+1))
	whole := uint64(0) // numbers under it need no parser
	if !float && d != tensor.Bool {
		whole = 1 << (8*size - 1)
	}
	for i := 0; i < len(data); i++ {
		var bits uint64
		var plain bool
		start := i
		if float {
			bits, i, plain = readDecimal(data, i, size)
		} else {
			bits, i = readDigits(data, i)
			plain = i > start && i-start <= safeDigits && bits < whole
		}
		if plain && i < len(data) && separates(data[i]) {
			raw = tensor.AppendBits(raw, bits, size)
			continue
		}
		for i < len(data) && !separates(data[i]) {
			i++
		}
		if i == start {
			continue
		}
		var err error
		switch word := string(data[start:i]); {
		case float && size == 2:
			bits, err = halves[d].parse(word)
		case float:
			bits, err = parseFloat(word, size)
		case signed:
			var v int64
			v, err = strconv.ParseInt(word, 10, 8*size)
			bits = uint64(v)
		case d == tensor.Bool:
			var v bool
			v, err = strconv.ParseBool(word)
			bits = 0
			if v {
				bits = 1
			}
		default:
			bits, err = strconv.ParseUint(word, 10, 8*size)
		}
		if err != nil {
			return nil, fmt.Errorf("value %d, %.32q, is not a %s", len(raw)/size, data[start:i], d)
		}
		raw = tensor.AppendBits(raw, bits, size)
	}
	return raw, nil
}

// readDecimal reads a number with no exponent as FP32 or FP64, and reports whether it could. It does so only where one division
// is sure to give the nearest value.
func readDecimal(text []byte, i, size int) (bits uint64, end int, ok bool) {
	negative := 0
	if text[i] == '-' {
		negative = 1
	}
	start := i + negative
	all, point := readDigits(text, start)
	if size < 4 || point == start || point == len(text) {
		return 0, i, false
	}
	var fraction uint64
	end, places := point, 0
	if text[point] == '.' {
		fraction, end = readDigits(text, point+1)
		places = end - point - 1
	}
	if end == point+1 || point-start+places > safeDigits {
		return 0, i, false
	}
	all = all*powersOfTen[places] + fraction
	v := float64(all) / float64(int64(powersOfTen[places]))
	bits = math.Float64bits(v)
	if size == 8 {
		return bits | uint64(negative)<<63, end, all <= 1<<53 // both operands are then exact
	}
	// The quotient is within two steps of the true value. Rounding it again errs only if the dropped bits are that near a half.
	const dropped, half, steps = 52 - 23, 1 << (52 - 23 - 1), 2
	low := bits % (1 << dropped)
	return uint64(math.Float32bits(float32(v))) | uint64(negative)<<31, end, low < half-steps || low > half+steps
}

func separates(c byte) bool { return c == ',' || c <= ' ' || c == '[' || c == ']' }

func parseFloat(word string, size int) (bits uint64, err error) {
	var v float64
	switch word {
	case nan:
		v = math.NaN()
	case infinity, usualInfinity:
		v = math.Inf(1)
	case "-" + infinity, "-" + usualInfinity:
		v = math.Inf(-1)
	default:
		// An FP32 value that is written out in full parses several times as quickly as FP64, and then needs no rounding.
		v, err = strconv.ParseFloat(word, 64)
		if size == 4 && float64(float32(v)) != v {
			v, err = strconv.ParseFloat(word, 32)
		}
	}
	if size == 4 {
		return uint64(math.Float32bits(float32(v))), err
	}
	return math.Float64bits(v), err
}

// appendData appends the tensor's elements as a flat JSON array.
func appendData(b []byte, t *Tensor) []byte {
	if t.Datatype == tensor.Bytes {
		return appendStrings(b, t)
	}
	size, float, signed := t.Datatype.Size(), t.Datatype.Float(), t.Datatype.Signed()
	b = append(slices.Grow(b, 16*t.Len()), '[')
	for i := range t.Len() {
		if i > 0 {
			b = append(b, ',')
		}
		switch bits, spare := t.Bits(i, size), 64-8*size; {
		case signed:
			b = strconv.AppendInt(b, int64(bits<<spare)>>spare, 10)
		case float && size == 4:
			b = appendFloat32(b, math.Float32frombits(uint32(bits)))
		case float && size == 8:
			b = AppendFloat(b, math.Float64frombits(bits))
		case float:
			b = AppendFloat(b, halves[t.Datatype].value(bits))
		case t.Datatype == tensor.Bool:
			b = strconv.AppendBool(b, bits != 0)
		default:
			b = appendWhole(b, bits)
		}
	}
	return append(b, ']')
}

// AppendFloat appends a value as JSON. All of an FP32 value's digits are written, so that a reader which parses doubles
// gets the very same number.
func AppendFloat(b []byte, v float64) []byte {
	switch {
	case math.IsNaN(v):
		return append(b, nan...)
	case math.IsInf(v, 1):
		return append(b, infinity...)
	case math.IsInf(v, -1):
		return append(b, "-"+infinity...)
	case v == 0 && math.Signbit(v):
		return append(b, "-0.0"...) // many readers take -0 for an integer, which has no sign
	}
	return strconv.AppendFloat(b, v, 'g', -1, 64)
}

// appendFloat32 is AppendFloat, several times as quick for the usual sizes. It writes 17 digits or more, which always give the
// same double, and drops their trailing zeros. The library would search for the fewest that do.
func appendFloat32(b []byte, v float32) []byte {
	const mantissaBits, bias, signBit = 23, 127, 31
	raw := uint64(math.Float32bits(v))
	negative := int(raw >> signBit)
	raw &^= 1 << signBit
	if size := math.Float32frombits(uint32(raw)); !(size >= 1e-3 && size < 1e6) {
		return AppendFloat(b, float64(v))
	}
	places := 16
	if raw < uint64(math.Float32bits(1)) {
		places = 17
	}
	if raw < uint64(math.Float32bits(0.1)) {
		places = safeDigits
	}
	b = append(b, '-')[:len(b)+negative]
	mantissa, shift := raw&(1<<mantissaBits-1)|1<<mantissaBits, bias+mantissaBits-raw>>mantissaBits // its size is mantissa / 2^shift
	if whole := mantissa >> shift; whole < 10 {
		b = append(b, '0'+byte(whole))
	} else {
		b = strconv.AppendUint(b, whole, 10)
	}
	fraction := mantissa << (64 - shift) // of 2^64
	if fraction == 0 {
		return b
	}
	scaled, rest := bits.Mul64(fraction, powersOfTen[places])
	return appendFraction(append(b, '.'), (scaled+rest>>63)*powersOfTen[safeDigits-places])
}
